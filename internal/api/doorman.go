package api

import (
	"net"
	"net/http"
	"sync"
	"time"
)

// grace is how long a connection has to begin its next request before it may be closed to make room.
const grace = 250 * time.Millisecond

// doorman keeps one connection free, by closing the one that has gone longest without a request.
// Otherwise clients that only hold connections open would keep an SOS waiting at the cap.
type doorman struct {
	mu         sync.Mutex
	open       int
	quietSince map[net.Conn]time.Time
	waking     bool // it will look again when the oldest has had its grace
}

// admit ends each connection after its answer while the server is at the cap, so that busy clients take turns.
func (d *doorman) admit(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		d.mu.Lock()
		if d.open >= maxConnections {
			w.Header().Set("Connection", "close")
		}
		d.mu.Unlock()
		next.ServeHTTP(w, r)
	})
}

// note is an http.Server's ConnState.
func (d *doorman) note(conn net.Conn, state http.ConnState) {
	d.mu.Lock()
	defer d.mu.Unlock()
	switch state {
	case http.StateNew:
		d.open++
		fallthrough
	case http.StateIdle:
		d.quietSince[conn] = time.Now()
		d.makeRoom()
	case http.StateActive:
		delete(d.quietSince, conn)
	case http.StateClosed, http.StateHijacked:
		d.open--
		delete(d.quietSince, conn)
	}
}

func (d *doorman) makeRoom() {
	if d.open < maxConnections {
		return
	}
	var oldest net.Conn
	for conn, since := range d.quietSince {
		if oldest == nil || since.Before(d.quietSince[oldest]) {
			oldest = conn
		}
	}
	if oldest == nil {
		return
	}
	if left := grace - time.Since(d.quietSince[oldest]); left <= 0 {
		delete(d.quietSince, oldest)
		oldest.Close()
	} else if !d.waking {
		d.waking = true
		time.AfterFunc(left, func() {
			d.mu.Lock()
			defer d.mu.Unlock()
			d.waking = false
			d.makeRoom()
		})
	}
}
