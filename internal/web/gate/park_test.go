package gate

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"net/http"
	"testing"
	"time"
)

func TestParkedRequestsLeaveRoomAndGoOnDownTheSameConnection(t *testing.T) {
	const most, withParked, mayPark = 4, 12, 11
	listener, err := Listen("127.0.0.1:0", "")
	check(t, err)
	wakes := make(chan func(), withParked)
	server := newServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/news" {
			w.WriteHeader(http.StatusCreated)
		} else if wake, parked := Park(w, r); parked {
			wakes <- wake
		} else {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	}))
	ctx, stop := context.WithCancel(t.Context())
	stopped := make(chan error, 1)
	go func() {
		stopped <- run(ctx, server, attend(server, listener, doorLimits{most: most, withParked: withParked, share: withParked, kept: withParked, patience: time.Minute}))
	}()
	ask := func(conn net.Conn, path string) net.Conn {
		if conn == nil {
			conn, err = net.Dial("tcp", listener.Addr().String())
			check(t, err)
			t.Cleanup(func() { conn.Close() })
		}
		fmt.Fprintf(conn, "GET %s HTTP/1.1\r\nHost: shelter\r\n\r\n", path)
		return conn
	}
	statusOn := func(conn net.Conn) int {
		answer, err := http.ReadResponse(bufio.NewReader(conn), nil)
		if err != nil {
			return 0
		}
		answer.Body.Close()
		return answer.StatusCode
	}
	var pages []net.Conn
	var due []func()
	for range mayPark {
		pages = append(pages, ask(nil, "/news"))
		due = append(due, <-wakes)
	}
	if status := statusOn(ask(nil, "/sos")); status != http.StatusCreated {
		t.Errorf("an SOS beside all those got %d", status)
	}
	for _, wake := range due {
		wake()
	}
	closed := 0
	for _, page := range pages {
		if statusOn(page) != http.StatusNoContent {
			closed++
		} else if status := statusOn(ask(page, "/board")); status != http.StatusCreated {
			t.Errorf("the next request got %d", status)
		}
	}
	if closed != 1 {
		t.Errorf("%d were closed to make room for it", closed)
	}
	for _, page := range pages {
		page.Close()
	}
	last := ask(nil, "/news")
	<-wakes
	stop()
	if check(t, <-stopped); statusOn(last) != 0 {
		t.Error("a parked request outlasts its server")
	}
}
