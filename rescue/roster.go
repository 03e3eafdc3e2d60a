package rescue

import (
	"context"

	"floodlight.example/floodlight/internal/dispatch/act"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/desk"
	"floodlight.example/floodlight/internal/dispatch/index"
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

// ErrRevoked says that a Grant is for a revoked node, and does not say Again.
var ErrRevoked = act.ErrRevoked

// ParseNodeCode reads one as it was scanned or typed.
func ParseNodeCode(text string) (NodeCode, error) { return call.ParseHolder(text) }

// Code is what a desk needs to enrol the node.
func (n *Node) Code() NodeCode { return call.HolderOf(n.Status().Identity) }

// Enrolment returns the node's own.
func (n *Node) Enrolment(ctx context.Context) (own Enrolment, err error) {
	err = n.station.Index.ReadAll(ctx, func(v *index.View) { own = desk.Enrolment(v) })
	return own, err
}

// Roster returns those who are enrolled, by name, and then those who are revoked.
func (n *Node) Roster(ctx context.Context) (members []Member, err error) {
	err = n.station.Index.ReadAll(ctx, func(v *index.View) { members = desk.Roster(v).Members })
	return members, err
}

// Enrol gives another node a role, at a desk or at a station that may. It is safe to repeat.
func (n *Node) Enrol(ctx context.Context, g Grant) error { return n.station.Writer.Enrol(ctx, g) }

// Revoke ends that role, and the node's open jobs. The rescues that it has reported stand, unless they are doubted.
func (n *Node) Revoke(ctx context.Context, code NodeCode, doubt bool) error {
	return n.station.Writer.Revoke(ctx, code, doubt)
}

// SealedFor names the offices to which a call would be sealed now. With none, all of it is public.
func (n *Node) SealedFor() []string { return n.station.Index.County().Offices() }
