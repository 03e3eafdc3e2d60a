//go:build unix

// Package live runs the simulated radio in real time, for the node processes of one machine.
//
// One loop serves every pipe to a node and socket to another machine, so a frame is never handed from one
// goroutine to another, and each costs at most one read and one write in each tick.
package live

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"floodlight.example/floodlight/internal/lab/air"
	"floodlight.example/floodlight/internal/lab/drill/tether"
	"floodlight.example/floodlight/internal/lab/scenario"
	"floodlight.example/floodlight/radio"
)

const (
	// tick is the loop's period. A hop waits half of it on the way in and half on the way out.
	tick = 500 * time.Microsecond
	// FreezeGap is how long a machine must stand still for that to count as a pause of all its phones.
	FreezeGap = 2 * time.Second
)

// Config is one machine's part of the radio. The functions are called under a lock, and must not block.
type Config struct {
	World *scenario.Scenario
	Homes []int // from Split
	Self  int

	LinkChanged func(at time.Duration, phone, peer int, link radio.Link, event air.LinkEvent)
	// Misused hears of a node that broke the radio's limits.
	Misused func(phone int, err error)
}

// Air is the radio. Its methods may be called from any goroutine, and take only this machine's phones.
type Air struct {
	Config
	latency time.Duration

	mu       sync.Mutex
	model    *air.Model
	queue    air.Queue
	phones   []*phone // by number; nil if it is on another machine
	local    []*phone
	owed     []*phone      // those of them with records that their nodes have yet to be sent
	peers    map[int]*peer // the machines that can be heard now
	zero     time.Time
	now      time.Duration
	lateness Lateness

	poller     *poller
	stepped    time.Time // when this tick began; now stands still until time 0
	nextExport time.Time
}

// New returns a radio whose phones are all switched off.
func New(cfg Config) (*Air, error) {
	poller, err := newPoller()
	if err != nil {
		return nil, err
	}
	a := &Air{
		Config: cfg, poller: poller, latency: scenario.Seconds(cfg.World.Radio.LatencyMS / 1000),
		model: air.NewModel(cfg.World, cfg.World.Seed), phones: make([]*phone, len(cfg.Homes)), peers: map[int]*peer{},
	}
	var audiences map[int][]int
	if slices.Max(cfg.Homes) > 0 {
		audiences = Audiences(cfg.World, cfg.Homes, cfg.Self, scenario.Span{To: cfg.World.Duration()})
	}
	for number, home := range cfg.Homes {
		if home != cfg.Self {
			continue
		}
		p := &phone{air: a, number: number, audience: audiences[number], dialled: map[radio.Link]radio.Link{}, known: map[radio.Link]radio.Link{}}
		p.radio = a.model.NewPhone(number, p)
		a.phones[number], a.local = p, append(a.local, p)
	}
	return a, nil
}

// Start runs the radio until ctx ends, with zero as the scenario's time 0. It returns a function that waits for that.
func (a *Air) Start(ctx context.Context, zero time.Time) (wait func()) {
	a.mu.Lock()
	a.zero, a.now = zero, max(time.Since(zero), 0)
	a.skipAhead()
	a.mu.Unlock()
	var loop sync.WaitGroup
	loop.Go(func() {
		for ctx.Err() == nil {
			began := time.Now()
			a.step()
			rest(max(tick-time.Since(began), 0))
		}
		a.mu.Lock()
		defer a.mu.Unlock()
		for _, p := range a.peers {
			a.drop(p)
		}
	})
	return loop.Wait
}

func (a *Air) step() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.stepped = time.Now()
	a.advance()
	a.readAll()
	a.handleDue()
	a.owed = slices.DeleteFunc(a.owed, (*phone).flush)
	a.tendPeers()
}

// advance brings the radio up to the present, which must be done before anything else happens to it.
func (a *Air) advance() {
	if a.zero.IsZero() {
		return
	}
	last := a.now
	if a.now = max(time.Since(a.zero), 0); a.now-last < FreezeGap {
		a.handleDue()
		return
	}
	for _, p := range a.local {
		p.radio.Pause(last)
	}
	a.skipAhead()
	for _, p := range a.local {
		if !p.paused {
			p.radio.Resume(a.now)
		}
	}
}

// skipAhead handles what fell due while the machine was away, which is on the record as that and not as lateness.
func (a *Air) skipAhead() {
	for _, p := range a.local {
		p.radio.Advance(a.now)
	}
	for s := a.queue.First(); s != nil && s.At <= a.now; s = a.queue.First() {
		a.handleFirst()
	}
}

func (a *Air) handleDue() {
	for s := a.queue.First(); s != nil && s.At <= a.now; s = a.queue.First() {
		// The way from one phone to another is part of the hop's latency, so only the excess is late.
		if late := a.now - s.At; s.From == s.To {
			a.lateness.Add(late)
		} else if late > a.latency {
			a.lateness.Add(late - a.latency)
		}
		a.handleFirst()
	}
}

func (a *Air) handleFirst() {
	s := a.queue.Pop()
	a.phones[s.To].radio.Handle(&s)
}

func (a *Air) readAll() {
	a.poller.ready(func(p *pipe) {
		if p.read(); p.broken {
			a.poller.watch(p, false)
		}
	})
}

func (a *Air) open(fd, outFD int, take func(tether.Record)) *pipe {
	p := &pipe{fd: fd, outFD: outFD, in: make([]byte, 0, 2*tether.BufferBytes), take: take}
	a.poller.watch(p, true)
	return p
}

func (a *Air) close(p *pipe) {
	a.poller.watch(p, false)
	_ = unix.Close(p.fd) // the other end hears of it even if this fails
	if p.outFD != p.fd {
		_ = unix.Close(p.outFD)
	}
}

// Close frees the radio, once it has stopped and every phone is unplugged.
func (a *Air) Close() { a.poller.close() }

// change runs a change to one phone at the present time.
func (a *Air) change(number int, change func(p *phone)) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.advance()
	change(a.phones[number])
}

// Airtime returns the bytes that a phone has sent and received by radio, and then on lines.
func (a *Air) Airtime(number int) (bytes [4]int64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	bytes[0], bytes[1] = a.phones[number].radio.Airtime()
	bytes[2], bytes[3] = a.phones[number].radio.LineBytes()
	return bytes
}

// Lateness says how far the radio has been behind real time.
func (a *Air) Lateness() (p99, worst time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.lateness.Quantile(0.99), a.lateness.Worst
}
