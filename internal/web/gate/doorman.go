package gate

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"floodlight.example/floodlight/internal/support/socket"
)

const (
	// Grace is how long a client may keep the server waiting before it may be closed to make room.
	Grace = 250 * time.Millisecond
	// lastChance follows when that is noticed, since it may be the server that has been held up.
	lastChance = 100 * time.Millisecond
	queueCheck = 10 * time.Millisecond
	// sendBufferBytes bounds what is encoded for a client that does not read. The kernel would take megabytes
	// for each, and an SOS would wait for the CPU behind all of that.
	sendBufferBytes = 128 << 10
)

// doorman keeps one connection free, by closing the one whose client has kept the server waiting
// longest: for a request, for its body, or to take an answer. Otherwise such clients would keep an SOS
// waiting at the cap. If none has, it closes the newest request that queues for a room, so that the older
// ones get their answers. Requests in a room are never closed.
// Before any of those it closes, at once, a connection of the address that has most, if that is over its share and has
// had no answer lately. One that has may be a crowd behind a router, each of whose connections may carry an SOS.
// A few connections that rest between requests neither count nor are closed, since a request may be on its way down one.
type doorman struct {
	net.Listener
	doorLimits
	freed  chan struct{} // a place may have come free
	closed context.Context
	close  context.CancelFunc

	queued atomic.Int32 // how many visitors are

	mu sync.Mutex
	parking
	visitors map[*visitor]struct{}
	held     map[string]*holding // by address
	resting  int                 // how many are between two requests
	starved  bool                // the system has refused a connection for want of files, so this many is the cap for now
	newest   *visitor
	shedding bool // it will look at the queues again
	waking   bool // it will look again when the slowest has had its grace
}

// doorLimits are the most connections, one address's share of them, and how many more may rest.
type doorLimits struct {
	most, share, kept int
	// withParked is the most with those that are parked, or zero if none may be.
	withParked int
	// patience adds to the grace of a client in the middle of a request, and is how long a new connection may be
	// used again at the cap. Over Wi-Fi a handshake takes time, and a crowd that had to repeat them would never get in.
	patience time.Duration
}

// holding is what one address has.
type holding struct {
	connections int
	answered    time.Time // when it last had an answer
}

// visitor is a connection. The doorman's lock guards its fields.
type visitor struct {
	net.Conn
	door    *doorman
	address string
	opened  time.Time
	cancel  context.CancelFunc // ends its requests. The server does not notice a close behind pipelined ones.

	ownUser     atomic.Bool // see FromOtherUser
	hasDeadline atomic.Bool // for writes, set by the server
	// expected is whether reads have a deadline. One that has none only watches for the client to leave.
	expected atomic.Bool

	began   time.Time     // this stage
	rests   bool          // between two requests
	queued  bool          // for a room
	awaited bool          // this stage is a request's head or body, which is one of waits
	listens bool          // for bytes that are expected. Where the system allows, it takes none meanwhile.
	waits   int           // under way. Writes can overlap the wait for a body.
	since   time.Time     // when the first of them began
	waited  time.Duration // before that, in this stage, so that a trickle adds up
	closeAt time.Time     // zero until its grace is seen to be over
}

type visitorKey struct{}

// attend puts a doorman at a server, which must then serve the listener returned.
func attend(server *http.Server, listener net.Listener, limits doorLimits) net.Listener {
	d := &doorman{Listener: smallBuffers{listener}, doorLimits: limits, freed: make(chan struct{}, 1), visitors: map[*visitor]struct{}{}, held: map[string]*holding{}}
	d.closed, d.close = context.WithCancel(context.Background())
	d.parking = newParking(server, d)
	server.Handler = d.admit(server.Handler)
	server.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		d.mu.Lock()
		defer d.mu.Unlock()
		v := visitorOf(conn)
		ctx, v.cancel = context.WithCancel(ctx)
		return context.WithValue(ctx, visitorKey{}, v)
	}
	server.ConnState = func(conn net.Conn, state http.ConnState) {
		if state == http.StateIdle {
			visitorOf(conn).setResting(true)
			visitorOf(conn).beginStage(true)
		}
	}
	return d
}

// smallBuffers gives each TCP connection sendBufferBytes, and bounds how long they wait there.
type smallBuffers struct{ net.Listener }

func (l smallBuffers) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if tcp, ok := bare(conn).(*net.TCPConn); ok {
		_ = tcp.SetWriteBuffer(sendBufferBytes) // a connection that has failed does so again at its first use
		dropWhenSilent(tcp)
	}
	return conn, err
}

func bare(conn net.Conn) net.Conn {
	if stream, ok := conn.(socket.Stream); ok {
		return stream.Conn
	}
	return conn
}

func visitorOf(conn net.Conn) *visitor {
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn().(*sniffed).Conn
	}
	return conn.(*visitor)
}

func (d *doorman) Close() error {
	d.close()
	d.mu.Lock()
	d.shedParked(func() bool { return true })
	d.mu.Unlock()
	return d.Listener.Close()
}

func (d *doorman) Accept() (net.Conn, error) {
	if !d.awaitPlace() {
		return nil, net.ErrClosed
	}
	conn, err := d.Listener.Accept()
	if errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) { // the server tries again
		d.mu.Lock()
		defer d.mu.Unlock()
		d.starved = true
		d.makeRoom()
		d.shedQueued()
	}
	if err != nil {
		if !errors.Is(err, net.ErrClosed) {
			err = passingError{err}
		}
		return nil, err
	}
	v := &visitor{Conn: conn, door: d, cancel: func() {}, opened: time.Now(), address: AddressOf(conn.RemoteAddr().String())}
	d.mu.Lock()
	d.visitors[v], d.starved = struct{}{}, false
	d.held[v.address] = cmp.Or(d.held[v.address], new(holding))
	d.held[v.address].connections++
	d.newest = v
	d.shedHog()
	d.mu.Unlock()
	v.beginStage(true)
	d.mu.Lock()
	defer d.mu.Unlock()
	d.shedQueued()
	return v, nil
}

// awaitPlace reports false if the listener is closed first.
func (d *doorman) awaitPlace() bool {
	for {
		d.mu.Lock()
		atCap := d.atCap()
		d.mu.Unlock()
		if !atCap {
			return true
		}
		select {
		case <-d.freed:
		case <-d.closed.Done():
			return false
		}
	}
}

// passingError has the server pause and accept again. It would stop for good, and the node with it,
// when the system is short of buffers, or passes on the failure of one connection.
type passingError struct{ error }

func (passingError) Temporary() bool { return true }
func (passingError) Timeout() bool   { return false }

// admit ends each connection after its answer while the server is at the cap, so that busy clients take turns.
func (d *doorman) admit(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		v, hasBody := r.Context().Value(visitorKey{}).(*visitor), r.ContentLength != 0
		v.beginStage(hasBody)
		if v.setResting(false) && time.Since(v.opened) >= d.patience {
			w.Header().Set("Connection", "close")
		}
		if hasBody {
			body := r.Body
			r = r.WithContext(r.Context()) // the server looks at its own copy's body
			r.Body = &awaitedBody{ReadCloser: body, visitor: v}
		}
		next.ServeHTTP(w, r)
	})
}

// awaitedBody ends the wait for a request once all of it has been read.
type awaitedBody struct {
	io.ReadCloser
	visitor *visitor
}

func (b *awaitedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if err == io.EOF {
		b.visitor.beginStage(false)
	}
	return n, err
}

// beginStage starts the count afresh for a request's head, its body or its answer.
func (v *visitor) beginStage(waiting bool) {
	v.door.mu.Lock()
	defer v.door.mu.Unlock()
	v.began = time.Now()
	if v.awaited, v.waits, v.waited, v.closeAt = waiting, 0, 0, (time.Time{}); waiting {
		v.addWait()
	}
}

// NextRequest does that for a connection that has left HTTP, or all its waits would count against one grace.
func NextRequest(ctx context.Context) {
	if v, attended := ctx.Value(visitorKey{}).(*visitor); attended {
		v.beginStage(false)
	}
}

// setResting reports whether the server is full, before any room is made.
func (v *visitor) setResting(rests bool) (full bool) {
	d := v.door
	d.mu.Lock()
	defer d.mu.Unlock()
	if _, present := d.visitors[v]; !present || v.rests == rests {
		return d.full()
	}
	if d.count(v, rests); rests {
		d.held[v.address].answered = time.Now()
	}
	full = d.full()
	d.makeRoom()
	d.shedQueued()
	return full
}

// count notes whether a visitor rests, and has Accept look for a place again.
func (d *doorman) count(v *visitor, rests bool) {
	if v.rests {
		d.resting--
	}
	if v.rests = rests; rests {
		d.resting++
	}
	select {
	case d.freed <- struct{}{}:
	default:
	}
}

func (v *visitor) addWait() {
	if v.waits++; v.waits == 1 {
		v.since = time.Now()
	}
	v.door.makeRoom()
}

func (v *visitor) beginWait() {
	v.door.mu.Lock()
	defer v.door.mu.Unlock()
	v.addWait()
}

func (v *visitor) endWait() {
	v.door.mu.Lock()
	defer v.door.mu.Unlock()
	if v.waits--; v.waits == 0 {
		v.waited += time.Since(v.since)
	}
}

func (v *visitor) Read(p []byte) (int, error) {
	if v.expected.Load() {
		v.setListening(true)
		if awaitBytes(bare(v.Conn)) {
			v.setListening(false)
		} else {
			defer v.setListening(false)
		}
	}
	return v.Conn.Read(p)
}

func (v *visitor) setListening(listens bool) {
	v.door.mu.Lock()
	defer v.door.mu.Unlock()
	v.listens = listens
}

func (v *visitor) SetReadDeadline(t time.Time) error {
	v.expected.Store(!t.IsZero())
	return v.Conn.SetReadDeadline(t)
}

func (v *visitor) Write(p []byte) (written int, _ error) {
	v.beginWait()
	defer v.endWait()
	for step := range slices.Chunk(p, writeStep) {
		if !v.hasDeadline.Load() { // however long an answer takes, only a client that stops reading it is dropped
			_ = v.Conn.SetWriteDeadline(time.Now().Add(writeTimeout)) // if it fails, so does the write
		}
		n, err := v.Conn.Write(step)
		if written += n; err != nil {
			return written, err
		}
	}
	return written, nil
}

func (v *visitor) SetWriteDeadline(t time.Time) error {
	v.hasDeadline.Store(!t.IsZero())
	return v.Conn.SetWriteDeadline(t)
}

func (v *visitor) Close() error {
	v.door.mu.Lock()
	v.door.forget(v)
	v.cancel()
	v.door.mu.Unlock()
	return v.Conn.Close()
}

func (d *doorman) forget(v *visitor) {
	if _, ok := d.visitors[v]; !ok {
		return
	}
	delete(d.visitors, v)
	delete(d.parked, v)
	d.starved = false
	d.count(v, false)
	if d.held[v.address].connections--; d.held[v.address].connections == 0 {
		delete(d.held, v.address)
	}
}

func (d *doorman) atCap() bool {
	return len(d.visitors)-len(d.parked)-min(d.resting, d.kept) >= d.most || d.lacksFiles()
}

func (d *doorman) full() bool { return d.starved || d.atCap() }

// turnOut closes first, so that the request that it ends gives no answer.
func (d *doorman) turnOut(v *visitor) {
	d.forget(v)
	v.Conn.Close()
	v.cancel()
}

// shedHog closes, of the hog's connections, the one that has longest waited for its client, or else any.
func (d *doorman) shedHog() {
	if !d.full() {
		return
	}
	hog, most := "", d.share
	for address, held := range d.held {
		if held.connections > most && time.Since(held.answered) > d.patience {
			hog, most = address, held.connections
		}
	}
	if most == d.share {
		return
	}
	var victim *visitor
	for v := range d.visitors {
		if v.address == hog && (victim == nil || v.waits > 0 && (victim.waits == 0 || v.since.Before(victim.since))) {
			victim = v
		}
	}
	d.turnOut(victim)
}

func (d *doorman) makeRoom() {
	d.shedParked(func() bool { return d.starved || d.lacksFiles() })
	if !d.full() || d.waking {
		return
	}
	var due []*visitor
	now, anyWaits, again := time.Now(), false, Grace
	for v := range d.visitors {
		if v.waits == 0 || v.rests && d.resting <= d.kept && !d.starved {
			continue
		}
		anyWaits = true
		left := Grace - v.waitedBy(now)
		if !v.rests {
			left += d.patience
		}
		if left <= 0 {
			if v.closeAt.IsZero() {
				v.closeAt = now.Add(lastChance)
			}
			if left = v.closeAt.Sub(now); left <= 0 {
				due, left = append(due, v), lastChance
			}
		}
		again = min(again, left)
	}
	slices.SortFunc(due, func(a, b *visitor) int { return cmp.Compare(b.waitedBy(now), a.waitedBy(now)) })
	if i := slices.IndexFunc(due, (*visitor).stalled); i >= 0 {
		d.turnOut(due[i])
		d.makeRoom() // connections that have woken can take it over the cap
	} else if d.waking = anyWaits; d.waking {
		time.AfterFunc(again, func() {
			d.mu.Lock()
			defer d.mu.Unlock()
			d.waking = false
			d.makeRoom()
		})
	}
}

func (v *visitor) setQueued(queued bool) {
	v.door.mu.Lock()
	defer v.door.mu.Unlock()
	if v.queued = queued; queued {
		v.door.shedQueued()
	}
}

// shedQueued closes the newest request in the queues, once they are more than a passing burst. It first lets the
// latest connection say what it wants, or readers that try again at once would push out all the others.
func (d *doorman) shedQueued() {
	if !d.full() {
		return
	}
	var first, last *visitor
	for v := range d.visitors {
		if v.queued && (first == nil || v.began.Before(first.began)) {
			first = v
		}
		if v.queued && (last == nil || v.began.After(last.began)) {
			last = v
		}
	}
	_, present := d.visitors[d.newest]
	switch {
	case first == nil:
	case time.Since(first.began) >= Grace+lastChance && (!present || !d.newest.awaited || d.newest.stalled()):
		d.turnOut(last)
		d.shedQueued()
	case !d.shedding:
		d.shedding = true
		time.AfterFunc(queueCheck, func() {
			d.mu.Lock()
			defer d.mu.Unlock()
			d.shedding = false
			d.shedQueued()
		})
	}
}

func (v *visitor) waitedBy(now time.Time) time.Duration { return v.waited + now.Sub(v.since) }

// stalled is whether the socket shows that it is the client's turn. Time alone does not: the server may be what is held up.
func (v *visitor) stalled() bool {
	writes := v.waits > 1 || v.waits == 1 && !v.awaited
	return writes && !hasRoom(bare(v.Conn)) || v.awaited && v.listens && !hasUnread(bare(v.Conn))
}

// ArrivalOf is when the last of a request reached this machine, or now if the system does not say.
func ArrivalOf(r *http.Request) time.Time {
	var ago time.Duration
	if v, attended := r.Context().Value(visitorKey{}).(*visitor); attended {
		ago = sinceLastData(bare(v.Conn))
	}
	return time.Now().Add(-ago)
}
