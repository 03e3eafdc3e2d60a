//go:build unix

package live

import (
	"context"
	"maps"
	"net"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"floodlight.example/floodlight/internal/lab/air"
	"floodlight.example/floodlight/internal/lab/drill/tether"
)

const (
	// exportInterval is the time between writes to another machine. A frame spends it inside its latency.
	exportInterval = 2 * time.Millisecond
	// SilenceLimit is how long a machine may go unheard before it is cut off. Less than that is only delay.
	SilenceLimit = 3 * time.Second
	pingInterval = 200 * time.Millisecond
)

// Records between machines.
const (
	kindPing   tether.Kind = iota + 128
	kindBeacon             // of the phone in Number
	kindSignal
)

// peer is a connection to another machine. When it ends, so do all links across it, since frames may be lost.
type peer struct {
	*pipe
	air         *Air
	machine     int
	heard, sent time.Time
	ended       chan struct{}
	scratch     []byte
}

// Neighbours lists the machines that this one exchanges radio traffic with.
func (a *Air) Neighbours() []int {
	machines := map[int]bool{}
	for _, p := range a.local {
		for _, machine := range p.audience {
			machines[machine] = true
		}
	}
	return slices.Sorted(maps.Keys(machines))
}

// Carry takes over a connection to a neighbour, in place of any earlier one. It returns when ctx ends or
// the connection breaks or falls silent, with the time that the neighbour was last heard.
func (a *Air) Carry(ctx context.Context, machine int, conn *net.TCPConn) (heard time.Time, err error) {
	p := &peer{air: a, machine: machine, heard: time.Now(), ended: make(chan struct{})}
	fd, err := detach(conn)
	if err != nil {
		return p.heard, err
	}
	a.mu.Lock()
	if ctx.Err() != nil {
		a.mu.Unlock()
		return p.heard, unix.Close(fd)
	}
	p.pipe = a.open(fd, fd, p.take)
	a.drop(a.peers[machine])
	a.peers[machine] = p
	for _, local := range a.local {
		if slices.Contains(local.audience, machine) {
			p.sendBeacon(local)
		}
	}
	a.mu.Unlock()
	select {
	case <-p.ended:
	case <-ctx.Done():
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.drop(p)
	return p.heard, nil
}

// detach takes a socket away from Go's poller.
func detach(conn *net.TCPConn) (fd int, err error) {
	defer conn.Close()
	raw, err := conn.SyscallConn()
	if err != nil {
		return 0, err
	}
	if gone := raw.Control(func(old uintptr) { fd, err = unix.FcntlInt(old, unix.F_DUPFD_CLOEXEC, 0) }); gone != nil {
		return 0, gone
	}
	return fd, err
}

func (a *Air) drop(p *peer) {
	if p == nil || a.peers[p.machine] != p {
		return
	}
	delete(a.peers, p.machine)
	a.close(p.pipe)
	close(p.ended)
	there := func(phone int) bool { return a.Homes[phone] == p.machine }
	for phone := range a.Homes {
		if there(phone) {
			a.model.SetBeacon(phone, nil)
		}
	}
	for _, local := range a.local {
		local.radio.Lose(a.now, there)
	}
}

func (a *Air) tendPeers() {
	now := a.stepped
	if now.Before(a.nextExport) {
		return
	}
	a.nextExport = now.Add(exportInterval - tick/2)
	for _, p := range a.peers {
		if len(p.out) == 0 && now.Sub(p.sent) > pingInterval {
			p.out = tether.Record{Kind: kindPing}.Append(p.out)
		}
		if len(p.out) > 0 {
			p.write()
			p.sent = now
		}
		if p.broken || now.Sub(p.heard) > SilenceLimit || len(p.out) > mostUnsentBytes {
			a.drop(p)
		}
	}
}

func (p *peer) sendBeacon(of *phone) {
	p.out = tether.Record{Kind: kindBeacon, Number: uint64(of.number), Data: of.beacon}.Append(p.out)
}

func (p *peer) sendSignal(s *air.Signal) {
	p.scratch, _ = s.AppendBinary(p.scratch[:0]) // it cannot fail
	p.out = tether.Record{Kind: kindSignal, Data: p.scratch}.Append(p.out)
}

// take lets a machine speak only for its own phones, and only to this machine's.
func (p *peer) take(r tether.Record) {
	a := p.air
	lives := func(phone uint64, home int) bool { return phone < uint64(len(a.Homes)) && a.Homes[phone] == home }
	var s air.Signal
	switch {
	case r.Kind == kindPing:
	case r.Kind == kindBeacon && lives(r.Number, p.machine):
		a.model.SetBeacon(int(r.Number), r.Data)
	case r.Kind == kindSignal && s.UnmarshalBinary(r.Data) == nil && lives(uint64(s.From), p.machine) && lives(uint64(s.To), a.Self):
		a.queue.Push(&s)
	default:
		p.broken = true
	}
	p.heard = a.stepped
}
