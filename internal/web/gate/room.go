package gate

import (
	"context"
	"net/http"
	"sync"
)

// These are the most connections, where the limit on open files allows.
const (
	MaxConnections = 1024
	// MaxKeptConnections may rest between requests, beyond those.
	MaxKeptConnections = 64
	// maxRoleConnections has room for a large shelter, where each open page keeps a connection or two.
	maxRoleConnections = 8192
	// maxWithParked counts those too whose requests are parked.
	maxWithParked = 32_768
	// usualConnections come before any that rest, and maxWaitingSends is their share for statuses.
	usualConnections, maxWaitingSends = 256, 96
	// SpareConnections are left by viewers and waiting statuses, for an SOS and for the small rooms.
	SpareConnections = 32
)

// Capacity is how many connections there may be, and how many of them each kind of long wait may hold.
type Capacity struct{ connections, kept, roleConnections, Waiters, WaitingSends int }

// OwnCapacity is that of this process.
func OwnCapacity() Capacity { return capacityFor(fileLimit()) }

// capacityFor leaves a quarter of the files that the process may open to the store and the radio.
func capacityFor(files int) Capacity {
	c := Capacity{kept: min(max(files/4-usualConnections, 0), MaxKeptConnections)}
	c.connections = min(max(files/4-c.kept, SpareConnections+7), MaxConnections)
	c.roleConnections = min(max(files/2, c.connections), maxRoleConnections)
	waits := c.connections - SpareConnections
	c.Waiters = max(waits*4/7, waits-maxWaitingSends)
	c.WaitingSends = waits - c.Waiters
	return c
}

// withParked is all the files that are left for the roles.
func (c Capacity) withParked(files int) int {
	return min(max(files-files/4-c.connections-c.kept, c.roleConnections), maxWithParked)
}

// Room bounds how many requests do one thing at a time.
type Room chan struct{}

// TryEnter takes a place if one is free.
func (r Room) TryEnter() bool {
	select {
	case r <- struct{}{}:
		return true
	default:
		return false
	}
}

// Enter queues for a place. The doorman may close a connection that queues, so any number can.
func (r Room) Enter(ctx context.Context) error {
	if r.TryEnter() {
		return nil
	}
	defer queueing(ctx)()
	select {
	case r <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// queueing lets the doorman close a request's connection, until done is called.
func queueing(ctx context.Context) (done func()) {
	v, attended := ctx.Value(visitorKey{}).(*visitor)
	if !attended {
		return func() {}
	}
	v.setQueued(true)
	v.door.queued.Add(1)
	return func() {
		v.door.queued.Add(-1)
		v.setQueued(false)
	}
}

// Leave frees a place.
func (r Room) Leave() { <-r }

// Serve has a handler make its answer in the room. It leaves to write, which goes at the client's pace.
func (r Room) Serve(next http.Handler, w http.ResponseWriter, request *http.Request) {
	if r.Enter(request.Context()) != nil {
		panic(http.ErrAbortHandler)
	}
	w, leave := UntilWrite(w, r.Leave)
	defer leave()
	next.ServeHTTP(w, request)
}

// UntilWrite returns a writer that calls release before its first write, and a release that does nothing after that.
func UntilWrite(w http.ResponseWriter, release func()) (http.ResponseWriter, func()) {
	release = sync.OnceFunc(release)
	return beforeWrite{w, release}, release
}

type beforeWrite struct {
	http.ResponseWriter
	do func()
}

func (w beforeWrite) Write(p []byte) (int, error) {
	w.do()
	return w.ResponseWriter.Write(p)
}

func (w beforeWrite) Unwrap() http.ResponseWriter { return w.ResponseWriter }
