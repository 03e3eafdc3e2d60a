package lan

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"floodlight.example/floodlight/radio/internal/streams"
)

const (
	resolvePeriod = 10 * time.Second
	// resolveTimeout lets the system try three name servers twice.
	resolveTimeout = 35 * time.Second
	maxAddresses   = 4
	// udpPatience is how long a named peer may leave datagrams unanswered before TCP is tried.
	udpPatience = 3 * time.Second
)

// namedPeer is one of Config.Peers.
type namedPeer struct {
	host    string
	port    uint16
	literal bool
	thin    bool // it is one of Config.ThinPeers

	mu         sync.Mutex
	endpoints  []netip.AddrPort // replaced, never changed
	answeredAt time.Time        // by UDP
	answered   netip.Addr       // where it last did, in any way

	stored netip.Addr // see storeAddresses
}

// namedPeers has each once, however many of the lists name it.
func namedPeers(cfg Config) (peers []*namedPeer, _ error) {
	all, err := parsePeers(slices.Concat(cfg.ThinPeers, cfg.Meet, cfg.Peers))
	for i, peer := range all {
		if peer.thin = i < len(cfg.ThinPeers); !slices.ContainsFunc(peers, func(p *namedPeer) bool { return p.host == peer.host && p.port == peer.port }) {
			peers = append(peers, peer)
		}
	}
	return peers, err
}

func parsePeers(texts []string) (peers []*namedPeer, _ error) {
	for _, text := range texts {
		host, portText, err := net.SplitHostPort(strings.TrimSpace(text))
		if err != nil {
			host, portText = strings.Trim(text, " \t[]"), strconv.Itoa(DefaultPort)
		}
		ip, err := netip.ParseAddr(host)
		literal := err == nil
		port, err := strconv.ParseUint(portText, 10, 16)
		if err != nil || port == 0 || host == "" || !literal && strings.Contains(host, ":") {
			return nil, fmt.Errorf("a peer is an IP address or a host name, perhaps with :port, not %.80q", text)
		}
		if ip.Is6() && ip.IsLinkLocalUnicast() && ip.Zone() == "" {
			return nil, fmt.Errorf("the link-local peer %s needs its interface, as in %s%%wlan0", ip, ip)
		}
		peer := &namedPeer{host: host, port: uint16(port), literal: literal}
		if literal {
			peer.setAddresses([]netip.Addr{ip})
		}
		peers = append(peers, peer)
	}
	return peers, nil
}

// setAddresses keeps the one that last answered beside the new ones. A router that has lost its uplink gives its own for every name.
func (p *namedPeer) setAddresses(ips []netip.Addr) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.endpoints = nil
	for _, ip := range ips[:min(len(ips), maxAddresses)] {
		p.endpoints = append(p.endpoints, netip.AddrPortFrom(byName(ip.Unmap()), p.port))
	}
	if last := netip.AddrPortFrom(p.answered, p.port); p.answered.IsValid() && !slices.Contains(p.endpoints, last) {
		p.endpoints = append(p.endpoints, last)
	}
}

func (p *namedPeer) addresses() []netip.AddrPort {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.endpoints
}

func sameEndpoint(a, b netip.AddrPort) bool {
	return a.Addr().WithZone("") == b.Addr().WithZone("") && byIndex(a) == byIndex(b)
}

// hasHost reports whether any of the peer's endpoints is on a host.
func (p *namedPeer) hasHost(host netip.Addr) bool {
	return slices.ContainsFunc(p.addresses(), func(at netip.AddrPort) bool { return at.Addr().WithZone("") == host.WithZone("") })
}

// find returns the endpoint that a packet has come from, if it is one of the peer's.
func (p *namedPeer) find(from netip.AddrPort) (at netip.AddrPort, found bool) {
	for _, at := range p.addresses() {
		if sameEndpoint(at, from) {
			return at, true
		}
	}
	return at, false
}

// heard takes any beacon, and reports whether it is the peer's.
func (p *namedPeer) heard(from netip.AddrPort, byUDP bool) bool {
	at, found := p.find(from)
	if found {
		p.mu.Lock()
		defer p.mu.Unlock()
		if p.answered = at.Addr(); byUDP {
			p.answeredAt = time.Now()
		}
	}
	return found
}

func (p *namedPeer) lastAnswered() netip.Addr {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.answered
}

func (r *Radio) answersUDP(p *namedPeer) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	patience := udpPatience + streams.DozePeriod // a peer that dozes answers at its next scan
	if r.paths.scarce(p.answered) {
		patience *= thinTicks
	}
	return time.Since(p.answeredAt) < patience
}

// resolveLoop keeps the last good answer, since a name server is among the first things that a flood takes.
func (r *Radio) resolveLoop(ctx context.Context, peer *namedPeer) {
	for warned := false; ctx.Err() == nil; r.core.Nap(ctx, resolvePeriod) {
		lookup, cancel := context.WithTimeout(ctx, resolveTimeout)
		ips, err := net.DefaultResolver.LookupNetIP(lookup, "ip", peer.host)
		cancel()
		if err == nil {
			peer.setAddresses(ips)
		} else if !warned && ctx.Err() == nil {
			r.cfg.Logger.Warn("cannot find a peer's address, and will keep trying", "peer", peer.host, "error", err)
			warned = true
		}
	}
}

// callLoop carries beacons over TCP while a peer answers none by UDP, and says so if that fails too.
func (r *Radio) callLoop(ctx context.Context, peer *namedPeer) {
	const warnRounds = 2 // so that nodes which start together cause no warning
	for silentRounds := 0; ctx.Err() == nil; silentRounds++ {
		r.core.Nap(ctx, udpPatience)
		r.storeAddresses()
		var err error
		for _, at := range peer.addresses() {
			var answered bool
			if answered, err = r.callForBeacons(ctx, peer, at); answered || err == nil {
				silentRounds = 0
				break
			}
		}
		if silentRounds == warnRounds && err != nil && ctx.Err() == nil {
			r.cfg.Logger.Warn("a peer answers neither UDP nor TCP; the radio will keep trying", "peer", peer.host, "error", err)
		}
	}
}

// callForBeacons trades a beacon each tick on one connection, until that fails or is no longer needed.
func (r *Radio) callForBeacons(ctx context.Context, peer *namedPeer, at netip.AddrPort) (answered bool, _ error) {
	needless := func() bool { return r.answersUDP(peer) || r.resting.at(at) }
	if needless() {
		return false, nil
	}
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	conn, _, err := r.call(ctx, endpoint{AddrPort: at}, fullSegment)
	if err != nil {
		return false, err
	}
	request := hello{purpose: forBeacons, port: r.LocalAddr().Port()}.encode()
	for ; !needless(); request, answered = nil, true {
		if err := r.tradeBeacons(conn, append(request, r.ownDatagram(true).encode()...), at); err != nil {
			return answered, err
		}
		r.storeAddresses()
		r.core.Nap(ctx, streams.TickPeriod)
	}
	return answered, nil
}

// answerBeacons is the other end of callForBeacons. It ends only with an error.
func (r *Radio) answerBeacons(conn streams.Conn, caller netip.AddrPort) error {
	err := r.tradeBeacons(conn, nil, caller)
	for err == nil {
		err = r.tradeBeacons(conn, r.ownDatagram(false).encode(), caller)
	}
	return err
}

func (r *Radio) tradeBeacons(conn streams.Conn, own []byte, other netip.AddrPort) error {
	raw := make([]byte, datagramBytes)
	if err := exchange(conn, own, raw, answerTimeout); err != nil {
		return err
	}
	d, err := parseDatagram(raw)
	if err == nil && !r.heardBy(d, endpoint{AddrPort: other}, false) {
		return errNotAdmitted
	}
	return err
}
