package client

import (
	"context"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/go-json-experiment/json"

	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/talk"
	"floodlight.example/floodlight/internal/web/api/schema"
)

type (
	// Thread is what the desks and one station or crew have said to each other.
	Thread = talk.Thread
	// ThreadID is the ID of a Thread, and the Thread of a Station or a Crew. Zero stands for the node's own.
	ThreadID = call.Crew
	// ThreadLine is one text in a thread, with its receipts.
	ThreadLine = talk.Line
	// LineID is the ID of one.
	LineID = talk.LineID
	// Saying is a new line's Text, and whether it goes Open.
	Saying = talk.Draft
	// Log is the lines of a node's threads, the earliest first.
	Log = schema.Log
	// Network is the Stations, with the Links and Cuts of their Network.
	Network = schema.Stations
)

// ErrCannotSeal says that nothing was sent, and that the line can be sent Open.
var ErrCannotSeal = talk.ErrCannotSeal

// Threads lists all of them at a desk, and elsewhere the node's own. Each has only its latest unread lines.
func (c *Client) Threads(ctx context.Context) ([]Thread, error) {
	doc, err := get[schema.Threads](ctx, c, "/v1/threads")
	return doc.Threads, err
}

// Thread returns one with up to most lines, the latest first.
func (c *Client) Thread(ctx context.Context, id ThreadID, most int) (Thread, error) {
	return get[Thread](ctx, c, "/v1/threads/"+id.String()+"?limit="+strconv.Itoa(most))
}

// Say adds a line to a thread. The key is as for Send.
func (c *Client) Say(ctx context.Context, id ThreadID, s Saying, idempotencyKey string) (LineID, error) {
	var sent talk.Sent
	err := c.post(ctx, "/v1/threads/"+id.String(), idempotencyKey, s, &sent)
	return sent.ID, err
}

// MarkRead tells the other side that a person has seen some lines. It is safe to repeat.
func (c *Client) MarkRead(ctx context.Context, id ThreadID, lines ...LineID) error {
	return c.post(ctx, "/v1/threads/"+id.String()+"/read", "", schema.Reading{Lines: lines}, &struct{}{})
}

// Log returns the lines of a period. A zero time sets no limit.
func (c *Client) Log(ctx context.Context, since, until time.Time) (Log, error) {
	query := url.Values{"format": {"json"}}
	for name, t := range map[string]time.Time{"since": since, "until": until} {
		if !t.IsZero() {
			query.Set(name, t.Format(time.RFC3339))
		}
	}
	return get[Log](ctx, c, "/v1/log?"+query.Encode())
}

// Network is like Stations, and also says who hears whom.
func (c *Client) Network(ctx context.Context) (Network, error) {
	return get[Network](ctx, c, "/v1/stations")
}

// SetOccupancy says how many people the station has inside, or with nil that nobody knows.
func (c *Client) SetOccupancy(ctx context.Context, people *int) error {
	body, err := json.Marshal(schema.Headcount{People: people})
	if err != nil {
		return err
	}
	return c.call(ctx, http.MethodPut, "/v1/station/occupancy", nil, body, new(schema.Headcount))
}
