package api

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/web/gate"
)

var maxWaiters, maxWaitingSends = gate.OwnCapacity().Waiters, gate.OwnCapacity().WaitingSends

// crowd opens connections that each say one thing and read nothing.
func (r *rig) crowd(count int, says string) {
	for range count {
		conn, err := net.Dial("tcp", strings.TrimPrefix(r.url, "http://"))
		check(r.t, err)
		r.t.Cleanup(func() { conn.Close() })
		fmt.Fprint(conn, says)
	}
}

// sendBeforeAnyTimeout fails if an SOS gets in only when the server's time limits have cleared the way.
func (r *rig) sendBeforeAnyTimeout() {
	r.t.Helper()
	ctx, cancel := context.WithTimeout(r.t.Context(), gate.ReadTimeout*3/4)
	defer cancel()
	response, err := http.DefaultTransport.RoundTrip(r.request(post, sos("help")).WithContext(ctx))
	check(r.t, err)
	if response.Body.Close(); response.StatusCode != http.StatusCreated {
		r.t.Fatal(response.Status)
	}
}

func TestReadersThatWaitForTheNodeCannotCrowdOutASend(t *testing.T) {
	for _, path := range []string{"/page/board", "/v1/calls", "/v1/calls/0123456789", "/v1/notices", "/v1/exercise"} {
		t.Run(path, func(t *testing.T) {
			r := startRig(t, floodlight.Config{Dir: t.TempDir()}, Config{
				Trust:  func() call.Trust { <-t.Context().Done(); return nil }, // as long as a large history takes to read
				Mounts: map[string]http.Handler{"/": http.NotFoundHandler()},
			})
			r.crowd(gate.MaxConnections+10, "GET "+path+" HTTP/1.1\r\nHost: localhost\r\n\r\n")
			r.sendBeforeAnyTimeout()
		})
	}
}
