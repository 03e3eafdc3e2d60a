//go:build unix

package live

import (
	"errors"
	"os"
	"slices"
	"syscall"
	"time"

	json "github.com/go-json-experiment/json/v1"

	"floodlight.example/floodlight/internal/lab/air"
	"floodlight.example/floodlight/internal/lab/drill/tether"
	"floodlight.example/floodlight/radio"
)

// phone joins one air.Phone to its node's pipes. It is that Phone's air.Host.
type phone struct {
	air      *Air
	number   int
	radio    *air.Phone
	audience []int // the other machines that need its beacon
	beacon   []byte

	pipe       *pipe // nil while it is switched off
	paused     bool
	owed       bool      // see Air.owed
	fullAt     time.Time // when its pipe last would not take all
	clockError time.Duration

	// A node numbers its own dials oddly, and knows other links as twice the radio's number.
	dialled map[radio.Link]radio.Link // the radio's number for each of the node's dials
	known   map[radio.Link]radio.Link // the reverse
}

// Plug switches a phone on, and returns the pipes that its node is to inherit, for events and for calls.
func (a *Air) Plug(number int) ([]*os.File, error) {
	hello, err := json.Marshal(a.model.Limits(number))
	if err != nil {
		return nil, err
	}
	events, eventsFD, err := newPipe(writeEnd)
	if err != nil {
		return nil, err
	}
	widen(eventsFD)
	calls, callsFD, err := newPipe(readEnd)
	if err != nil {
		return nil, errors.Join(err, events.Close(), syscall.Close(eventsFD))
	}
	a.change(number, func(p *phone) {
		p.pipe = a.open(callsFD, eventsFD, p.obey)
		p.tellClock()
		p.pipe.out = tether.Record{Kind: tether.Hello, Data: hello}.Append(p.pipe.out)
		p.pipe.write()
		p.radio.Start(a.now)
	})
	return []*os.File{events, calls}, nil
}

const readEnd, writeEnd = 0, 1

// newPipe keeps one end, which never blocks, out of Go's poller.
func newPipe(keep int) (other *os.File, kept int, err error) {
	var ends [2]int
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	if err := syscall.Pipe(ends[:]); err != nil {
		return nil, 0, os.NewSyscallError("pipe", err)
	}
	syscall.CloseOnExec(ends[readEnd])
	syscall.CloseOnExec(ends[writeEnd])
	other = os.NewFile(uintptr(ends[1-keep]), "drill radio")
	if err := syscall.SetNonblock(ends[keep], true); err != nil {
		return nil, 0, errors.Join(err, other.Close(), syscall.Close(ends[keep]))
	}
	return other, ends[keep], nil
}

// Unplug cuts the power of a phone that is plugged in.
func (a *Air) Unplug(number int) {
	a.change(number, func(p *phone) {
		p.radio.Crash(a.now)
		a.close(p.pipe)
		p.pipe, p.paused = nil, false
		clear(p.dialled)
		clear(p.known)
	})
}

// SetPaused freezes a phone's radio, or lets it go on.
func (a *Air) SetPaused(number int, paused bool) {
	a.change(number, func(p *phone) {
		a.poller.watch(p.pipe, !paused)
		if p.paused = paused; paused {
			p.radio.Pause(a.now)
		} else {
			p.radio.Resume(a.now)
		}
	})
}

// SetRadio puts a phone out of everybody's range, or back.
func (a *Air) SetRadio(number int, on bool) {
	a.change(number, func(p *phone) { p.radio.SetRadio(a.now, on) })
}

// SetClock makes a phone's wall clock wrong by this much, across restarts too.
func (a *Air) SetClock(number int, by time.Duration) {
	a.change(number, func(p *phone) {
		if p.clockError = by; p.pipe != nil {
			p.tellClock()
			p.pipe.write()
		}
	})
}

func (p *phone) tellClock() {
	p.pipe.out = tether.Record{Kind: tether.Clock, Number: uint64(p.clockError)}.Append(p.pipe.out)
	p.owe()
}

// obey makes a call for the node.
func (p *phone) obey(call tether.Record) {
	p.radio.Advance(p.air.now)
	link := call.Link / 2
	if call.Link%2 == 1 {
		link = p.dialled[call.Link]
	}
	switch call.Kind {
	case tether.Send:
		p.radio.Send(link, call.Data)
	case tether.SetBeacon:
		p.radio.SetBeacon(call.Data)
	case tether.SetFilter:
		p.radio.SetFilter(call.Filter())
	case tether.Dial:
		link = p.radio.Dial(radio.Addr(call.Number))
		p.dialled[call.Link], p.known[link] = link, call.Link
	case tether.Accept:
		p.radio.Accept(link)
	case tether.Close:
		p.radio.Close(link)
		p.forget(link)
	default:
	}
}

func (p *phone) forget(link radio.Link) {
	delete(p.dialled, p.known[link])
	delete(p.known, link)
}

func (p *phone) owe() {
	if !p.owed {
		p.owed, p.air.owed = true, append(p.air.owed, p)
	}
}

// flush writes to the node, and reports whether it is owed nothing more.
func (p *phone) flush() (done bool) {
	const fullWait = 8 * tick // a node has more than that much work in a pipe that is full
	if p.pipe != nil && p.air.stepped.Sub(p.fullAt) >= fullWait {
		if p.pipe.write(); len(p.pipe.out) > 0 {
			p.fullAt = p.air.stepped
		}
		if len(p.pipe.out) > mostUnsentBytes {
			p.radio.Lose(p.air.now, func(int) bool { return true })
		}
	}
	p.owed = p.pipe != nil && len(p.pipe.out) > 0
	return !p.owed
}

func (p *phone) Deliver(event *radio.Event) {
	if p.pipe == nil || event.Kind == radio.Scanned && len(p.pipe.out) > mostUnsentBytes {
		return
	}
	e := *event
	if e.Link = p.known[event.Link]; e.Link == 0 {
		e.Link = 2 * event.Link
	}
	if e.Kind == radio.Down {
		p.forget(event.Link)
	}
	p.pipe.out = tether.AppendEvent(p.pipe.out, &e)
	p.owe()
}

func (p *phone) Post(s *air.Signal) {
	if a := p.air; a.phones[s.To] != nil {
		a.queue.Push(s)
	} else if to := a.peers[a.Homes[s.To]]; to != nil {
		to.sendSignal(s)
	}
}

func (p *phone) Announce(beacon []byte) {
	p.beacon = append(p.beacon[:0], beacon...)
	p.air.model.SetBeacon(p.number, beacon)
	for _, machine := range p.audience {
		if to := p.air.peers[machine]; to != nil {
			to.sendBeacon(p)
		}
	}
}

func (p *phone) LinkChanged(at time.Duration, peer int, link radio.Link, event air.LinkEvent) {
	p.air.LinkChanged(at, p.number, peer, link, event)
}

func (p *phone) Misused(_ time.Duration, err error) { p.air.Misused(p.number, err) }
func (p *phone) Keep(frame []byte) []byte           { return slices.Clone(frame) }
func (p *phone) Release([]byte)                     {}
