package api

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/web/api/schema"
	"floodlight.example/floodlight/internal/web/gate"
)

const (
	// maxLines bounds the connections that the gate cannot take back. Any more are answered in HTTP.
	maxLines = 2
	// lastAnswerWithin is how long a line that is ending may take over its answer.
	lastAnswerWithin = 3 * time.Second
)

// upgrade serves a request, and all that follow it, on a schema.InboxLine. If it reports false, it has done nothing.
func (s *server) upgrade(w http.ResponseWriter, r *http.Request, first schema.Ask, wait time.Duration) bool {
	if !strings.EqualFold(r.Header.Get("Upgrade"), schema.InboxLine) || !r.ProtoAtLeast(1, 1) || !s.lines.TryEnter() {
		return false
	}
	defer s.lines.Leave()
	defer gate.HoldStop(r.Context())()
	conn, buffered, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return false
	}
	defer conn.Close()
	switched := http.Response{StatusCode: http.StatusSwitchingProtocols, ProtoMajor: 1, ProtoMinor: 1, Header: w.Header()}
	switched.Header.Set("Connection", "Upgrade")
	switched.Header.Set("Upgrade", schema.InboxLine)
	if switched.Write(buffered) == nil && buffered.Flush() == nil {
		s.serveLine(r.Context(), conn, buffered, first, wait)
	}
	return true
}

func (s *server) serveLine(ctx context.Context, conn net.Conn, requests io.Reader, ask schema.Ask, wait time.Duration) {
	ctx, end := context.WithCancel(ctx)
	defer end()
	context.AfterFunc(ctx, func() { _ = conn.SetWriteDeadline(time.Now().Add(lastAnswerWithin)) }) // it may be closed
	// Reading goes on during a wait, so that no batch is handed to an application that has left.
	// It has no deadline, which a pause of the node would outlast.
	asks := make(chan schema.Ask, 1)
	go func() {
		defer end()
		for {
			next, err := schema.ReadAsk(requests)
			if err != nil || len(asks) > 0 {
				return
			}
			asks <- next
		}
	}()
	idle := time.NewTimer(gate.ReadTimeout)
	defer idle.Stop()
	for s.answerAsk(ctx, conn, ask, wait) == nil {
		idle.Reset(gate.ReadTimeout)
		select {
		case ask = <-asks:
			gate.NextRequest(ctx)
		case <-idle.C:
			return
		case <-ctx.Done():
			return
		}
	}
}

func (s *server) answerAsk(ctx context.Context, to io.Writer, ask schema.Ask, wait time.Duration) (err error) {
	var batch floodlight.Batch
	if ask.Most < 1 || ask.Most > floodlight.MaxBatch {
		err = malformed("limit must be from 1 to %d, not %d", floodlight.MaxBatch, ask.Most)
	} else if batch, err = s.poll(ctx, ask.Shown, ask.Most, wait); errors.Is(err, context.Canceled) {
		err = floodlight.ErrClosed
	}
	packed := batchBuffers.Get().(*[]byte)
	defer batchBuffers.Put(packed)
	if *packed, err = schema.EncodeAnswer(*packed, s.withBookmarks(batch), err); err == nil {
		_, err = to.Write(*packed)
	}
	return err
}
