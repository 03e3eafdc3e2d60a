package gate

import (
	"io"
	"net"
	"net/http"
	"sync"
	"time"
)

// Parked requests are answered wokenAtOnce in each wakePause, so that an SOS never waits behind a whole crowd. While over
// mostQueued requests queue for a room, a pause is up to longestWakePause.
const (
	wokenAtOnce, mostQueued     = 40, 100
	wakePause, longestWakePause = 10 * time.Millisecond, 100 * time.Millisecond
)

// parking has the connections whose requests wait for news. The doorman's lock guards it.
type parking struct {
	parked map[*visitor]struct{}
	due    []func() // each answers one
	back   chan net.Conn
	// serveBack has the server take connections from back, once.
	serveBack func()
}

// Park takes a request out of the server until wake is called, once, which answers it with no content. Meanwhile it
// has no goroutine and no buffers, which are most of a connection's memory.
//
// Such requests do not count against the cap on connections. They are the first to be closed when files run short.
// If this one may not, Park reports false and leaves the answer to its caller.
func Park(w http.ResponseWriter, r *http.Request) (wake func(), parked bool) {
	v, attended := r.Context().Value(visitorKey{}).(*visitor)
	if attended && !v.door.mayPark() {
		return nil, false
	}
	conn, buffers, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return nil, false
	}
	again := attended && !r.Close && r.ContentLength == 0 && buffers.Reader.Buffered() == 0
	answer := func() {
		head := "HTTP/1.1 204 No Content\r\nCache-Control: no-store\r\n"
		if !again {
			head += "Connection: close\r\n"
		}
		if _, err := io.WriteString(conn, head+"\r\n"); err != nil || !again || !v.door.takeBack(v, conn) {
			conn.Close()
		}
	}
	if !attended {
		return func() { go answer() }, true
	}
	v.door.park(v)
	return func() { v.door.wake(answer) }, true
}

func (d *doorman) mayPark() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return !d.starved && !d.lacksFiles() && len(d.parked) < d.withParked-d.most/4
}

func (d *doorman) lacksFiles() bool { return len(d.parked) > 0 && len(d.visitors) >= d.withParked }

func (d *doorman) park(v *visitor) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if _, present := d.visitors[v]; present && d.closed.Err() == nil {
		d.parked[v] = struct{}{}
	} else {
		d.turnOut(v)
	}
}

func (d *doorman) wake(answer func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.due = append(d.due, answer); len(d.due) == 1 {
		go d.answerDue()
	}
}

// answerDue leaves those that it is at in due, which so is empty only when it has ended.
func (d *doorman) answerDue() {
	d.serveBack()
	for more := true; more; {
		d.mu.Lock()
		some := d.due[:min(len(d.due), wokenAtOnce)]
		d.mu.Unlock()
		for _, answer := range some {
			go answer()
		}
		for began, busy := time.Now(), true; busy && time.Since(began) < longestWakePause; {
			time.Sleep(wakePause)
			busy = d.queued.Load() > mostQueued
		}
		d.mu.Lock()
		clear(d.due[:len(some)])
		d.due = d.due[len(some):]
		more = len(d.due) > 0
		d.mu.Unlock()
	}
}

// takeBack gives the server a connection again, for its next request.
func (d *doorman) takeBack(v *visitor, conn net.Conn) bool {
	d.mu.Lock()
	delete(d.parked, v)
	d.mu.Unlock()
	v.setResting(true)
	v.beginStage(true)
	select {
	case d.back <- conn:
		return true
	case <-d.closed.Done():
		return false
	}
}

// shedParked closes some while a condition holds.
func (d *doorman) shedParked(while func() bool) {
	if !while() {
		return
	}
	for v := range d.parked {
		if d.turnOut(v); !while() {
			return
		}
	}
}

// backDoor is a listener of the connections that were parked.
type backDoor struct{ *doorman }

func (b backDoor) Accept() (net.Conn, error) {
	select {
	case conn := <-b.back:
		return conn, nil
	case <-b.closed.Done():
		return nil, net.ErrClosed
	}
}

// Close leaves it to the doorman's.
func (backDoor) Close() error { return nil }

func newParking(server *http.Server, d *doorman) parking {
	return parking{parked: map[*visitor]struct{}{}, back: make(chan net.Conn), serveBack: sync.OnceFunc(func() {
		go func() { _ = server.Serve(backDoor{d}) }() // it ends with the doorman
	})}
}
