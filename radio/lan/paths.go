package lan

import (
	"maps"
	"net/netip"
	"sync"
	"time"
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
	// thin was slow to connect, and then too slow for a probe. It gets none, and few beacons and keepalives.
	thin
)

const (
	// thinConnect is what two bare packets take at 8 kbit/s, which carries a probe in time.
	thinConnect = 150 * time.Millisecond
	// thinTicks spaces the beacons on a thin path.
	thinTicks = 4
	// pathMemory runs from the dial that found it out.
	pathMemory = 10 * time.Minute
	mostPaths  = 256
)

type paths struct {
	mu    sync.Mutex
	known map[netip.Addr]knownPath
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
	if len(p.known) < mostPaths {
		p.known[host] = knownPath{found, time.Now()}
	}
}
