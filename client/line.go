package client

import (
	"context"
	"errors"
	"io"
	"net/http"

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

// ask is Poll with the longest wait, on a line if it can have one.
func (c *Client) ask(ctx context.Context, ask schema.Ask) (floodlight.Batch, error) {
	if ctx.Value(runKey{}) != nil || ctx.Err() != nil || c.noLines.Load() { // a line may be to another run
		return c.Poll(ctx, ask.Shown, ask.Most, schema.MaxWait)
	}
	if l := c.idleLine.Swap(nil); l != nil {
		_, _ = l.Write(ask.Encode()) // if it fails, so does the read
		// The node may have closed the line while it was idle. Asking again is safe, since a lost batch shows as a gap.
		if batch, err := c.await(ctx, l); !errors.Is(err, ErrBroken) {
			return batch, err
		}
	}
	var answer upgrade
	header := http.Header{"Accept": {schema.BinaryType}, "Connection": {"Upgrade"}, "Upgrade": {schema.InboxLine}}
	err := c.call(ctx, http.MethodPost, inboxPath(ask.Shown, ask.Most, schema.MaxWait), header, nil, &answer)
	if answer.line != nil {
		return c.await(ctx, answer.line)
	}
	if errors.Is(err, ErrBroken) { // some proxies refuse an upgrade that they do not know
		answer.batch, err = c.Poll(ctx, ask.Shown, ask.Most, schema.MaxWait)
		c.noLines.Store(err == nil)
	}
	return answer.batch, err
}

// await reads an answer, and then keeps the line for the next request or closes it.
func (c *Client) await(ctx context.Context, l *line) (floodlight.Batch, error) {
	spare := context.AfterFunc(ctx, l.close)
	batch, err := schema.ReadAnswer(l)
	if spare() && err == nil {
		l = c.idleLine.Swap(l)
	}
	l.close()
	return batch, c.explain(ctx, err)
}

func (l *line) close() {
	if l != nil {
		_ = l.Close() // nothing waits to be written
	}
}
