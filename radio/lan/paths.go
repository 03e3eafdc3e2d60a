package lan

import (
	"context"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"

	"floodlight.example/floodlight/radio"
	"floodlight.example/floodlight/radio/internal/streams"
)

// A dial's probe can time out for three reasons: large packets are dropped, the path is too thin to carry it in time,
// or something on the way has answered the connection itself, and so hidden a long round trip. What one dial has
// found out decides how the next goes.

// path is what is known of the way to a host.
type path uint8

const (
	plain path = iota
	// hidden has answered no probe, though it took the connection at once. Its probes get the longest wait.
	hidden
	// thin has drawn a pair of beacons apart, or was slow to connect and then too slow for a probe. It gets none, and few beacons and keepalives.
	thin
)

const (
	// thinConnect is what two bare packets take at 8 kbit/s, which carries a probe in time.
	thinConnect = 150 * time.Millisecond
	// Two beacons that were sent together come thinSpread apart at about 6 kbit/s.
	thinSpread = 110 * time.Millisecond
	// thinTicks spaces the beacons on a thin path.
	thinTicks = 4
	// Two dials at once fill a thin path with TCP's repeats. So one waits for up to thinPause, which also lets the last
	// one's drain, and an end that has not named the other waits for secondsTurn more.
	thinPause, secondsTurn = 3 * time.Second, 15 * time.Second
	// pathMemory runs from the dial that found it out.
	pathMemory = 10 * time.Minute
	mostPaths  = 256
)

// The node is told that a thin path is a medium of its own, so that it goes gently until it has measured that.
const (
	thinMedium        radio.MediumID = 1
	thinBitsPerSecond int            = 4000
)

type paths struct {
	mu     sync.Mutex
	known  map[netip.Addr]knownPath
	dials  []netip.Addr             // under way
	firsts map[netip.Addr]time.Time // when the first of a pair of beacons came
}

type knownPath struct {
	path
	at time.Time
}

func (p *paths) to(host netip.Addr) path {
	p.mu.Lock()
	defer p.mu.Unlock()
	if known := p.known[host]; time.Since(known.at) < pathMemory {
		return known.path
	}
	return plain
}

func (p *paths) note(host netip.Addr, found path) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.known == nil {
		p.known = map[netip.Addr]knownPath{}
	}
	maps.DeleteFunc(p.known, func(at netip.Addr, known knownPath) bool { return at == host || time.Since(known.at) >= pathMemory })
	for other := range p.known {
		if len(p.known) < mostPaths {
			break
		}
		delete(p.known, other)
	}
	p.known[host] = knownPath{found, time.Now()}
}

// dialling notes a dial until done is called.
func (p *paths) dialling(host netip.Addr) (done func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.dials = append(p.dials, host)
	return func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		at := slices.Index(p.dials, host)
		p.dials = slices.Delete(p.dials, at, at+1)
	}
}

// scarce reports whether beacons to a host should be few: its path is thin, or a dial is finding that out.
func (p *paths) scarce(host netip.Addr) bool {
	thin := p.to(host) == thin
	p.mu.Lock()
	defer p.mu.Unlock()
	return thin || slices.Contains(p.dials, host)
}

// timePair takes a beacon. A probe would tell a thin path from a long one only by jamming it.
func (p *paths) timePair(host netip.Addr, which pairing, now time.Time) {
	p.mu.Lock()
	first, paired := p.firsts[host]
	if delete(p.firsts, host); which == firstOfPair {
		if p.firsts == nil || len(p.firsts) == mostPaths {
			p.firsts = map[netip.Addr]time.Time{}
		}
		p.firsts[host] = now
	}
	p.mu.Unlock()
	if apart := now.Sub(first); which == secondOfPair && paired && apart >= thinSpread && apart < streams.DozePeriod/2 {
		p.note(host, thin)
	}
}

// awaitTurn holds back a dial over a thin path.
func (r *Radio) awaitTurn(ctx context.Context, host netip.Addr, renew func()) {
	pause := rand.N(thinPause)
	if !r.names(host) {
		pause += secondsTurn
	}
	for ; pause > 0 && ctx.Err() == nil; pause -= streams.TickPeriod {
		streams.Pause(ctx, min(pause, streams.TickPeriod))
		renew()
	}
}
