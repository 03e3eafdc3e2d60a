package client

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strings"

	"github.com/go-json-experiment/json"

	"floodlight.example/floodlight/internal/dispatch/act"
	"floodlight.example/floodlight/internal/web/api/schema"
)

// Notice is the latest that the keys trusted under one name have announced on one topic.
type Notice = schema.Notice

// Word is another notice, as it stands beside one that is in force.
type Word = schema.Word

// Notices returns the notices of the keys that the node trusts: first those in force, by priority and then the latest first.
func (c *Client) Notices(ctx context.Context) ([]Notice, error) { return c.notices(ctx, "") }

// NoticesOn returns all that the node knows on some topics, and on those that add a dot and more to one of them.
// That includes replaced notices, and withdrawals whose notice it does not have.
func (c *Client) NoticesOn(ctx context.Context, topics ...string) ([]Notice, error) {
	return c.notices(ctx, "?topics="+url.QueryEscape(strings.Join(topics, ",")))
}

// Order is a notice's Topic and Text, its end, Priority and Outlines.
type Order = act.Order

// SendNotice makes a notice, at a node that trusts its own key. A repeat within 5 minutes sends nothing.
func (c *Client) SendNotice(ctx context.Context, o Order) (Notice, error) {
	return c.announce(ctx, "", o)
}

// UpdateNotice replaces the text of the office's notice on the order's Topic.
func (c *Client) UpdateNotice(ctx context.Context, o Order) (Notice, error) {
	return c.announce(ctx, "/update", o)
}

// WithdrawNotice ends that notice, with the order's Text as the reason.
func (c *Client) WithdrawNotice(ctx context.Context, o Order) (Notice, error) {
	return c.announce(ctx, "/withdraw", o)
}

func (c *Client) announce(ctx context.Context, verb string, o Order) (n Notice, err error) {
	err = c.post(ctx, "/v1/notices"+verb, "", o, &n)
	return n, err
}

// SendParts saves every message of one long notice, in order. Once the first is saved, the node sends the rest, also
// after a restart. The same bodies again add nothing.
func (c *Client) SendParts(ctx context.Context, bodies [][]byte) error {
	return c.post(ctx, "/v1/notices/parts", "", schema.Parts{Bodies: bodies}, new(struct{}))
}

// ImpliedEnds returns the notices that a later alert has ended, and whose withdrawal no desk has sent yet.
func (c *Client) ImpliedEnds(ctx context.Context) ([]Notice, error) {
	return c.notices(ctx, "?only=implied")
}

// EndNotice answers a notice's Question: it has ended. It fails if the question has changed since the notice was read.
func (c *Client) EndNotice(ctx context.Context, n Notice) error {
	return c.answerQuestion(ctx, n, schema.EndNotice)
}

// KeepNotice is like EndNotice, but leaves the notice in force, with the other words beside it.
func (c *Client) KeepNotice(ctx context.Context, n Notice) error {
	return c.answerQuestion(ctx, n, schema.KeepNotice)
}

func (c *Client) answerQuestion(ctx context.Context, n Notice, verdict schema.Verdict) error {
	if n.Question == nil {
		return fmt.Errorf("there is no question about the notice %q", n.Topic)
	}
	doc := schema.Answer{Topic: n.Topic, Question: n.Question.ID, Answer: verdict}
	body, err := json.Marshal(doc)
	if err != nil {
		return err
	}
	return c.call(ctx, http.MethodPost, "/v1/notices/answers", nil, body, &doc)
}

func (c *Client) notices(ctx context.Context, query string) ([]Notice, error) {
	var doc schema.Notices
	err := c.call(ctx, http.MethodGet, "/v1/notices"+query, nil, nil, &doc)
	return doc.Notices, err
}
