//go:build unix

package tether

import (
	"errors"
	"fmt"
	"math"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	json "github.com/go-json-experiment/json/v1"
	"golang.org/x/sys/unix"

	"floodlight.example/floodlight/internal/support/socket"
	"floodlight.example/floodlight/radio"
)

// Where a node finds its two pipes. With one socket, Go's poller would wake the node again after each
// of its writes, to say that there was room for more.
const (
	EventsFD = 3
	CallsFD  = 4
)

// shortReadEmpties saves the read that would only say EAGAIN. The end of the stream can hide behind the
// last bytes, but Linux kills a node whose drill has died.
const shortReadEmpties = runtime.GOOS == "linux"

// Radio is the node's end. It implements radio.Radio.
type Radio struct {
	eventsFD   int
	callsFD    int
	limits     radio.Limits
	clockError atomic.Int64
	lost       func()

	deliver   func([]radio.Event)
	gathering atomic.Bool
	resume    chan struct{} // gathering has ended, or the radio has stopped

	reading   sync.Mutex
	in        []byte // read and not yet delivered
	events    []radio.Event
	sightings []radio.Sighting // of the scan that is arriving
	reader    sync.WaitGroup
	stopped   atomic.Bool

	dials uint64
	calls []byte // since the last Flush

	writer  sync.WaitGroup
	mu      sync.Mutex
	watched *os.File // a copy of eventsFD, which Go's poller has unless the node is gathering
	backlog []byte   // what a full pipe would not take; radio.QueueBytes a link bounds it
}

// Open takes over the pipes, and waits for the drill's greeting. It calls lost if the drill goes away.
func Open(eventsFD, callsFD int, lost func()) (*Radio, error) {
	for _, fd := range []int{eventsFD, callsFD} {
		var stat syscall.Stat_t
		if syscall.Fstat(fd, &stat) != nil || stat.Mode&syscall.S_IFMT != syscall.S_IFIFO {
			return nil, errors.New("the drill radio is only for nodes that 'floodlight drill' or 'floodlight demo' starts")
		}
		if err := syscall.SetNonblock(fd, true); err != nil {
			return nil, err
		}
	}
	r := &Radio{eventsFD: eventsFD, callsFD: callsFD, lost: lost, in: make([]byte, 0, BufferBytes), resume: make(chan struct{}, 1)}
	if err := r.watch(); err != nil {
		return nil, err
	}
	if err := r.greet(); err != nil {
		return nil, errors.Join(fmt.Errorf("reading the drill's greeting: %w", err), r.Stop())
	}
	return r, nil
}

// greet reads up to the Hello, which follows the first Clock.
func (r *Radio) greet() error {
	for {
		record, rest, ok := Cut(r.in)
		if !ok {
			n, err := r.watched.Read(r.in[len(r.in):cap(r.in)])
			if err != nil {
				return err
			}
			r.in = r.in[:len(r.in)+n]
			continue
		}
		if record.Kind == Hello {
			err := json.Unmarshal(record.Data, &r.limits)
			r.in = append(r.in[:0], rest...)
			return err
		}
		r.take(record)
		r.in = append(r.in[:0], rest...)
	}
}

// Now is the phone's wall clock, which a scenario may set wrong.
func (r *Radio) Now() time.Time { return time.Now().Add(time.Duration(r.clockError.Load())) }

// Limits implements radio.Radio.
func (r *Radio) Limits() radio.Limits { return r.limits }

// Start implements radio.Radio.
func (r *Radio) Start(deliver func([]radio.Event)) error {
	r.deliver = deliver
	r.reader.Go(func() {
		for r.follow() {
			for r.gathering.Load() && !r.stopped.Load() {
				<-r.resume
			}
			if r.watch() != nil {
				break
			}
		}
		if !r.stopped.Load() {
			r.lost()
		}
	})
	return nil
}

// watch has the system wake the node whenever bytes arrive.
func (r *Radio) watch() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.stopped.Load() {
		return os.ErrClosed
	}
	fd, err := unix.FcntlInt(uintptr(r.eventsFD), unix.F_DUPFD_CLOEXEC, 0)
	if err == nil {
		r.watched = os.NewFile(uintptr(fd), "drill radio")
	}
	return err
}

// follow delivers events as they come, until the node begins to gather them. It reports whether the pipe is still open.
func (r *Radio) follow() (open bool) {
	defer r.watched.Close()
	raw, err := r.watched.SyscallConn()
	// All of that time is one Read, whose callback runs each time that bytes arrive.
	return err == nil && raw.Read(func(uintptr) (done bool) {
		open = r.readAll()
		return !open || r.gathering.Load()
	}) == nil && open
}

// Gather implements radio.Gatherer.
func (r *Radio) Gather(on bool) {
	if r.gathering.Store(on); !on {
		select {
		case r.resume <- struct{}{}:
		default:
		}
	}
}

// Collect implements radio.Gatherer.
func (r *Radio) Collect() {
	if !r.readAll() {
		r.Gather(false) // so that the reader finds the end
	}
}

// readAll empties the pipe, and reports whether it is still open.
func (r *Radio) readAll() bool {
	r.reading.Lock()
	defer r.reading.Unlock()
	if r.stopped.Load() {
		return false
	}
	r.deliverAll() // what came with the greeting
	for !r.stopped.Load() {
		room := r.in[len(r.in):cap(r.in)]
		n, err := socket.ReadNow(r.eventsFD, room)
		if n <= 0 {
			return errors.Is(err, syscall.EAGAIN)
		}
		r.in = r.in[:len(r.in)+n]
		r.deliverAll()
		if n < len(room) && shortReadEmpties {
			return true
		}
	}
	return false
}

func (r *Radio) deliverAll() {
	record, rest, ok := Cut(r.in)
	for ; ok; record, rest, ok = Cut(rest) {
		r.take(record)
	}
	if len(r.events) > 0 {
		r.deliver(r.events)
		r.events = r.events[:0]
	}
	r.in = append(r.in[:0], rest...)
}

func (r *Radio) take(record Record) {
	event := radio.Event{Kind: radio.EventKind(record.Kind), Medium: record.Medium, Link: record.Link}
	switch record.Kind {
	case Clock:
		r.clockError.Store(int64(record.Number))
		return
	case Sighting:
		r.sightings = append(r.sightings, radio.Sighting{
			Peer:      radio.Addr(record.Link),
			SignalDBm: math.Float32frombits(uint32(record.Number)),
			Medium:    record.Medium,
			Beacon:    slices.Clone(record.Data), // the scan may end in a later read
		})
		return
	case Kind(radio.Scanned):
		event.Sightings, r.sightings = r.sightings, nil
	case Kind(radio.Received):
		event.Frame = record.Data
	case Kind(radio.Asked):
		if event.Peer = radio.Addr(record.Number); len(record.Data) > 0 {
			event.Beacon = record.Data
		}
	case Kind(radio.Drained):
		event.Bytes = int(record.Number)
	default:
		event.Peer = radio.Addr(record.Number)
	}
	r.events = append(r.events, event)
}

// SetBeacon implements radio.Port.
func (r *Radio) SetBeacon(beacon []byte) { r.call(Record{Kind: SetBeacon, Data: beacon}) }

// SetFilter implements radio.Port.
func (r *Radio) SetFilter(filter radio.Filter) {
	record := Record{Kind: SetFilter, Data: slices.Concat(filter.Value, filter.Mask)}
	if filter.Differ {
		record.Number = 1
	}
	r.call(record)
}

// Dial implements radio.Port. The node numbers its own dials, oddly, and so need not wait for an answer.
func (r *Radio) Dial(peer radio.Addr) radio.Link {
	r.dials++
	link := radio.Link(2*r.dials - 1)
	r.call(Record{Kind: Dial, Link: link, Number: uint64(peer)})
	return link
}

// Accept implements radio.Port.
func (r *Radio) Accept(link radio.Link) { r.call(Record{Kind: Accept, Link: link}) }

// Close implements radio.Port.
func (r *Radio) Close(link radio.Link) { r.call(Record{Kind: Close, Link: link}) }

// Send implements radio.Port.
func (r *Radio) Send(link radio.Link, frame []byte) {
	r.call(Record{Kind: Send, Link: link, Data: frame})
}

func (r *Radio) call(record Record) { r.calls = record.Append(r.calls) }

// Flush implements radio.Radio, in one system call.
func (r *Radio) Flush() {
	if len(r.calls) == 0 {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case r.stopped.Load():
	case len(r.backlog) > 0:
		r.backlog = append(r.backlog, r.calls...)
	default:
		if n, _ := socket.WriteNow(r.callsFD, r.calls); n < len(r.calls) {
			r.backlog = append(r.backlog, r.calls[max(n, 0):]...)
			r.writer.Go(r.writeBacklog)
		}
	}
	r.calls = r.calls[:0]
}

// writeBacklog waits for room in the pipe. If the drill has gone, the reader reports that.
func (r *Radio) writeBacklog() {
	const stopWithinMs = 100
	for more := true; more && !r.stopped.Load(); {
		_, _ = unix.Poll([]unix.PollFd{{Fd: int32(r.callsFD), Events: unix.POLLOUT}}, stopWithinMs) // the write tells
		r.mu.Lock()
		n, err := socket.WriteNow(r.callsFD, r.backlog)
		if err != nil && !errors.Is(err, syscall.EAGAIN) {
			n = len(r.backlog)
		}
		r.backlog = r.backlog[max(n, 0):]
		more = len(r.backlog) > 0
		r.mu.Unlock()
	}
}

// Stop implements radio.Radio.
func (r *Radio) Stop() error {
	r.mu.Lock()
	r.stopped.Store(true)
	watched := r.watched
	r.mu.Unlock()
	_ = watched.Close() // the reader may have done so
	r.Gather(false)
	r.reader.Wait()
	r.writer.Wait()
	r.reading.Lock()
	defer r.reading.Unlock()
	return errors.Join(syscall.Close(r.eventsFD), syscall.Close(r.callsFD))
}
