package api

import (
	"net"
	"net/http"
	"sync"
	"time"
)

// doorman keeps one connection free, by closing the one that has gone longest without a request.
// Otherwise clients that only hold connections open would keep an SOS waiting at the cap.
type doorman struct {
	mu         sync.Mutex
	open       int
	quietSince map[net.Conn]time.Time
}

// note is an http.Server's ConnState.
func (d *doorman) note(conn net.Conn, state http.ConnState) {
	d.mu.Lock()
	defer d.mu.Unlock()
	switch state {
	case http.StateNew:
		d.open++
		d.makeRoom() // first, so that the newcomer gets its turn
		d.quietSince[conn] = time.Now()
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
	if oldest != nil {
		delete(d.quietSince, oldest)
		oldest.Close()
	}
}
