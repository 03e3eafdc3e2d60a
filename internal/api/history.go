package api

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/go-json-experiment/json"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/api/schema"
)

const (
	usualPage = 100
	// An answer is made a step at a time, which bounds its memory however slowly its client reads.
	// A step of a page ends with the message that passes stepBytes.
	streamStep, pageStep = 4, 64
	stepBytes            = 32 << 10
	// maxWaiters leaves most connections free for sends, however many viewers there are.
	maxWaiters = maxConnections / 2
	// keepAlive is the longest silence on a stream. Writing is how a vanished client is noticed.
	keepAlive  = 15 * time.Second
	streamType = "text/event-stream"
)

func (s *server) history(w http.ResponseWriter, r *http.Request) error {
	q := parseQuery(r, "cursor", "limit", "order", "wait", "follow")
	newest := q.is("order", "newest", "oldest")
	follow := q.is("follow", "true", "false") || strings.Contains(r.Header.Get("Accept"), streamType)
	if last := r.Header.Get("Last-Event-ID"); follow && last != "" {
		q.values.Set("cursor", last)
	}
	at := q.cursor(floodlight.Start)
	if newest {
		at = q.cursor(floodlight.End)
	}
	most, wait := q.limit(usualPage, floodlight.MaxPage), q.wait()
	switch {
	case newest && (follow || wait > 0):
		q.fail("order=newest cannot wait for new messages or follow them")
	case follow && (q.values.Has("limit") || q.values.Has("wait")):
		q.fail("a stream has no limit and no wait")
	}
	if q.err != nil {
		return q.err
	}
	at = min(at, s.node.Status().End)
	if follow || wait > 0 {
		select {
		case s.waiters <- struct{}{}:
			defer func() { <-s.waiters }()
		default:
			p := problem(http.StatusServiceUnavailable, "too_many_viewers", "%d requests are already following history", maxWaiters)
			p.RetryAfterSeconds = 5
			return p
		}
	}
	if follow {
		return s.stream(r.Context(), w, at)
	}
	if wait > 0 {
		if err := s.await(r.Context(), at, wait); err != nil {
			return err
		}
	}
	return s.writePage(w, at, most, newest)
}

// await returns nil once history goes on past the cursor, or the time is up.
func (s *server) await(ctx context.Context, after floodlight.Cursor, wait time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	if err := s.node.Wait(ctx, after); !errors.Is(err, context.DeadlineExceeded) {
		return err
	}
	return nil
}

// writePage writes a schema.Page, a step at a time.
func (s *server) writePage(w http.ResponseWriter, at floodlight.Cursor, most int, newest bool) error {
	read := s.node.History
	if newest {
		read = s.node.Newest
	}
	w.Header().Set("Content-Type", jsonType)
	out := bytes.NewBufferString(`{"messages":[`)
	for written, step := 0, pageStep; ; out.Reset() {
		want := min(step, most-written)
		page, err := read(at, want)
		if err != nil && written == 0 {
			return err
		}
		abortOn(err)
		taken := 0
		for ; taken < len(page.Entries) && out.Len() < stepBytes; taken++ {
			if written++; written > 1 {
				out.WriteByte(',')
			}
			abortOn(json.MarshalWrite(out, schema.FromEntry(page.Entries[taken])))
		}
		last := written == most || taken == len(page.Entries) && taken < want
		switch {
		case taken == len(page.Entries):
			at = page.Next
		case newest:
			at = page.Entries[taken-1].At
		default:
			at = page.Entries[taken-1].Next
		}
		if last {
			fmt.Fprintf(out, "],\"next\":\"%d\"}\n", at)
		}
		_, err = w.Write(out.Bytes())
		if last || err != nil {
			return nil
		}
		step = min(taken*stepBytes/out.Len()+1, pageStep) // what does not fit is read for nothing
	}
}

// abortOn breaks the connection, which is the only way to fail an answer that has begun.
func abortOn(err error) {
	if err != nil {
		panic(http.ErrAbortHandler)
	}
}

// stream writes history as server-sent events, whose ids are the cursors to resume from.
func (s *server) stream(ctx context.Context, w http.ResponseWriter, at floodlight.Cursor) error {
	page, err := s.node.History(at, streamStep)
	if err != nil {
		return err
	}
	w.Header().Set("Content-Type", streamType)
	control := http.NewResponseController(w)
	// The first id lets a stream that began at "end" resume, even if it breaks before any message.
	out := bytes.NewBufferString(fmt.Sprintf("retry: 1000\nid: %d\n\n", at))
	for err == nil {
		for _, entry := range page.Entries {
			fmt.Fprintf(out, "id: %d\ndata: ", entry.Next)
			abortOn(json.MarshalWrite(out, schema.FromEntry(entry)))
			out.WriteString("\n\n")
		}
		if out.Len() == 0 {
			out.WriteString(":\n\n")
		}
		abortOn(control.SetWriteDeadline(time.Now().Add(writeTimeout)))
		_, err = out.WriteTo(w)
		abortOn(errors.Join(err, control.Flush()))
		if err = errors.Join(ctx.Err(), s.await(ctx, page.Next, keepAlive)); err == nil {
			page, err = s.node.History(page.Next, streamStep)
		}
	}
	return nil // the client has gone, or the node is stopping
}
