package client

import (
	"context"

	"floodlight.example/floodlight/internal/dispatch/act"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/web/api/schema"
)

type (
	// NodeCode names a node to the desk that enrols it. It is no secret.
	NodeCode = call.Holder
	// Enrolment is a node's own Code, and its Role if it has one.
	Enrolment = schema.Enrolment
	// Grant is another node's Code and Name, with the Role "crew", "volunteer" or "station".
	Grant = act.Enrolment
	// Member is a node that has been enrolled or revoked.
	Member = schema.Member
)

// ParseNodeCode reads one as it was scanned or typed.
func ParseNodeCode(text string) (NodeCode, error) { return call.ParseHolder(text) }

// Enrolment returns the node's own.
func (c *Client) Enrolment(ctx context.Context) (Enrolment, error) {
	return get[Enrolment](ctx, c, "/v1/enrolment")
}

// Roster returns those who are enrolled, by name, and then those who are revoked.
func (c *Client) Roster(ctx context.Context) ([]Member, error) {
	doc, err := get[schema.Roster](ctx, c, "/v1/roster")
	return doc.Members, err
}

// Enrol gives another node a role, at a desk or at a station that may. It is safe to repeat.
func (c *Client) Enrol(ctx context.Context, g Grant) (m Member, err error) {
	err = c.post(ctx, "/v1/roster", "", g, &m)
	return m, err
}

// Revoke ends that role, and the node's open jobs. The rescues that it has reported stand, unless they are doubted.
func (c *Client) Revoke(ctx context.Context, code NodeCode, doubt bool) (m Member, err error) {
	err = c.post(ctx, "/v1/roster/"+code.String()+"/revoke", "", schema.Revocation{Doubt: doubt}, &m)
	return m, err
}
