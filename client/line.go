package client

import (
	"context"
	"errors"
	"io"
	"net/http"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/web/api/schema"
)

// line is a connection that the node has switched to schema.InboxLine.
type line struct{ io.ReadWriteCloser }

// upgrade is the answer to a request for a line. A node or a proxy that gives none answers with the batch.
type upgrade struct {
	line  *line
	batch floodlight.Batch
}

func (u *upgrade) unpack(packed []byte) (err error) {
	u.batch, err = schema.Unpack(packed)
	return err
}

// ask is a follower's Poll, on a line if it can have one.
func (c *Client) ask(ctx context.Context, ask schema.Ask) (batch floodlight.Batch, err error) {
	defer func() { c.broke(ctx, err) }()
	if ctx.Value(runKey{}) != nil || ctx.Err() != nil || c.noLines.Load() { // a line may be to another run
		return c.Poll(ctx, ask.Shown, ask.Most, schema.FollowWait)
	}
	if l := c.idleLine.Swap(nil); l != nil {
		_, _ = l.Write(ask.Encode()) // if it fails, so does the read
		// The node may have closed the line while it was idle. Asking again is safe, since a lost batch shows as a gap.
		if batch, err = c.await(ctx, l); !c.broke(ctx, err) {
			return batch, err
		}
	}
	var answer upgrade
	header := http.Header{"Accept": {schema.BinaryType}, "Connection": {"Upgrade"}, "Upgrade": {schema.InboxLine}}
	err = c.call(ctx, http.MethodPost, inboxPath(ask.Shown, ask.Most, schema.FollowWait), header, nil, &answer)
	if answer.line != nil {
		answer.batch, err = c.await(ctx, answer.line)
	}
	// Some proxies refuse an upgrade that they do not know, and some pass it on and then close.
	if c.broke(ctx, err) && !errors.Is(err, errSilent) {
		answer.batch, err = c.Poll(ctx, ask.Shown, ask.Most, schema.FollowWait)
		c.noLines.Store(!Lost(err))
	}
	return answer.batch, err
}

// broke reports whether a request's connection failed. It notes any request that the node may still hold.
func (c *Client) broke(ctx context.Context, err error) bool {
	broken := errors.Is(err, ErrBroken)
	if broken || err != nil && ctx.Err() != nil {
		c.leftAt.Store(new(time.Now()))
	}
	return broken
}

// await reads an answer, and then keeps the line for the next request or closes it.
func (c *Client) await(ctx context.Context, l *line) (floodlight.Batch, error) {
	waiting, stop := context.WithTimeout(ctx, schema.FollowWait+longestSilence)
	defer stop()
	spare := context.AfterFunc(waiting, l.close)
	batch, err := schema.ReadAnswer(l)
	if open := spare(); open && err == nil {
		l = c.idleLine.Swap(l)
	} else if !open && err != nil {
		err = errSilent
	}
	l.close()
	return batch, c.explain(ctx, err)
}

func (l *line) close() {
	if l != nil {
		_ = l.Close() // nothing waits to be written
	}
}
