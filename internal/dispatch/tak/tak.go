// Package tak sends a node's calls to a TAK server, as Cursor-on-Target.
//
// That has no acknowledgements, so nothing shows what a server got before a connection broke. Each event therefore
// has the whole of its call, and each new connection is sent every call again.
package tak

import (
	"bufio"
	"bytes"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"net"
	"time"

	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
	"floodlight.example/floodlight/internal/web/api/schema"
)

const (
	// Open calls are sent again after repeatTime, for those who join later. So one goes stale only if this has stopped.
	repeatTime, staleTime = 5 * time.Minute, 30 * time.Minute
	pingTime, deadTime    = 15 * time.Second, time.Minute
	retryTime             = 2 * time.Second
)

// Sender copies calls from a node's feed to a server.
type Sender struct {
	// Feed returns the calls that changed from a cursor on, and waits for a time if there are none.
	Feed func(ctx context.Context, cursor string, filter index.Filter, wait time.Duration) (schema.Calls, error)
	Dial func(context.Context) (net.Conn, error)
	// Note tells the user of each connection, and of each loss.
	Note func(...any)

	news string // the cursor of the changes
}

// Run goes on until ctx ends or the feed fails. It may then be called again.
func (s *Sender) Run(ctx context.Context) error {
	for noted := false; ; {
		conn, err := s.Dial(ctx)
		if err == nil {
			s.Note("Connected to the TAK server. Sending every call.")
			if err, noted = s.serve(ctx, conn), false; !errors.Is(err, errLost) {
				return err
			}
		}
		if !noted && ctx.Err() == nil {
			s.Note(fmt.Sprintf("No TAK server: %v. Trying again.", err))
			noted = true
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(retryTime):
		}
	}
}

var errLost = errors.New("the connection is lost")

// sweep is a pass over the calls in some states.
type sweep struct {
	states []call.State
	cursor string
}

var (
	openCalls  = sweep{[]call.State{call.StateOpen}, "start"}
	endedCalls = sweep{[]call.State{call.StateCancelled, call.StateResolved, call.StateClosed}, "start"}
)

func (s *Sender) serve(ctx context.Context, conn net.Conn) error {
	ctx, lose := context.WithCancelCause(ctx)
	defer lose(nil)
	context.AfterFunc(ctx, func() { conn.Close() })
	go func() { lose(fmt.Errorf("%w: %w", errLost, listen(conn))) }()
	err := s.send(ctx, func(events ...event) {
		var lines []byte
		for _, e := range events {
			encoded, _ := xml.Marshal(e) // it has only texts
			lines = append(append(lines, encoded...), '\n')
		}
		_ = conn.SetWriteDeadline(time.Now().Add(deadTime))
		if _, err := conn.Write(lines); err != nil {
			lose(fmt.Errorf("%w: %w", errLost, err))
		}
	})
	lose(err)
	return context.Cause(ctx)
}

// send asks for the changes before each page of a sweep, so that no new call waits behind the old ones.
func (s *Sender) send(ctx context.Context, write func(...event)) error {
	var pinged time.Time
	shown := newShown()
	ping := func() {
		if time.Since(pinged) >= pingTime {
			pinged = time.Now()
			write(newEvent("floodlight-ping", pingType, pinged))
		}
	}
	pass := func(cursor *string, states []call.State, wait time.Duration) (more bool, err error) {
		ping()
		page, err := s.Feed(ctx, *cursor, index.Filter{States: states}, wait)
		if err != nil {
			return false, err
		}
		for i := range page.Calls {
			write(shown.eventsFor(&page.Calls[i], time.Now())...)
			ping()
		}
		for _, e := range shown.repeats(time.Now()) {
			write(e)
			ping()
		}
		if ctx.Err() == nil {
			*cursor = page.Next
		}
		return page.More, ctx.Err()
	}
	if s.news == "" {
		s.news = "end"
	}
	for sweeps, swept := []sweep{openCalls, endedCalls}, time.Now(); ; {
		var wait time.Duration
		if time.Since(swept) >= repeatTime && (len(sweeps) == 0 || sweeps[0].states[0] != call.StateOpen) {
			sweeps = append([]sweep{openCalls}, sweeps...)
		} else if len(sweeps) == 0 {
			wait = pingTime
		}
		if len(shown.unsettled) > 0 {
			wait = min(wait, settleTime)
		}
		if _, err := pass(&s.news, nil, wait); err != nil {
			return err
		} else if len(sweeps) == 0 {
			continue
		}
		if more, err := pass(&sweeps[0].cursor, sweeps[0].states, 0); err != nil {
			return err
		} else if !more {
			sweeps, swept = sweeps[1:], time.Now()
		}
	}
}

// listen discards what a server sends. One that has ever answered a ping is taken for dead once it falls silent.
func listen(conn net.Conn) error {
	for in, answers := bufio.NewReader(conn), false; ; {
		tag, err := in.ReadSlice('>')
		if err != nil && !errors.Is(err, bufio.ErrBufferFull) {
			return err
		}
		if answers = answers || bytes.Contains(tag, []byte(`type="`+pongType)) || bytes.Contains(tag, []byte(`type='`+pongType)); answers {
			_ = conn.SetReadDeadline(time.Now().Add(deadTime)) // or the next read fails
		}
	}
}
