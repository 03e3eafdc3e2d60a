package lan

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"net/netip"
	"strconv"
	"strings"
	"time"

	"floodlight.example/floodlight/internal/socket"
	"floodlight.example/floodlight/radio"
)

const (
	resolvePeriod  = 10 * time.Second
	resolveTimeout = 5 * time.Second
)

// SetBeacon implements radio.Port.
func (r *Radio) SetBeacon(beacon []byte) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.beacon = append([]byte{}, beacon...)
}

// SetFilter implements radio.Port.
func (r *Radio) SetFilter(filter radio.Filter) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.filter = radio.Filter{Value: bytes.Clone(filter.Value), Mask: bytes.Clone(filter.Mask), Differ: filter.Differ}
}

func (r *Radio) announce() {
	r.mu.Lock()
	own := datagram{from: r.limits.Addr, beacon: r.beacon}
	var direct []netip.AddrPort
	for _, peer := range r.named {
		direct = append(direct, peer.endpoints...)
	}
	r.mu.Unlock()
	if own.beacon == nil {
		return
	}
	if r.discovery != nil {
		r.discovery.announce(func(to netip.AddrPort) { r.sendDatagram(own, to) })
	}
	own.wantsAnswer = true
	for _, to := range direct {
		r.sendDatagram(own, to)
	}
}

// sendDatagram treats a failure as a lost beacon: another follows in a second.
func (r *Radio) sendDatagram(d datagram, to netip.AddrPort) {
	if err := socket.WriteDatagram(r.unicast, d.encode(), to); err != nil {
		r.cfg.Logger.Debug("beacon not sent", "to", to, "error", err)
	}
}

func (r *Radio) readBeacons(conn *net.UDPConn, wanted func(netip.Addr) bool) {
	buffer := make([]byte, datagramBytes+1) // one more, so that a longer datagram shows as such
	for r.ctx.Err() == nil {
		size, from, err := socket.ReadDatagram(conn, buffer)
		if err != nil { // Windows reports long datagrams here, so it must not end the loop
			r.pause(time.Millisecond)
			continue
		}
		if from.Addr().IsUnspecified() { // multicast on the loopback of a machine that has no other address
			from = netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), from.Port())
		}
		d, err := parseDatagram(buffer[:size])
		if err != nil || d.from == r.limits.Addr || !wanted(from.Addr()) {
			continue
		}
		r.mu.Lock()
		r.neighbours.heard(d, from)
		own := datagram{from: r.limits.Addr, beacon: r.beacon}
		r.mu.Unlock()
		if d.wantsAnswer && own.beacon != nil {
			r.sendDatagram(own, from)
		}
	}
}

// namedPeer is one of Config.Peers.
type namedPeer struct {
	host      string
	port      uint16
	literal   bool
	endpoints []netip.AddrPort // guarded by the radio's lock
}

func parsePeers(texts []string) ([]namedPeer, error) {
	peers := make([]namedPeer, len(texts))
	for i, text := range texts {
		host, portText, hasPort := strings.Cut(strings.TrimSpace(text), ":")
		if !hasPort {
			portText = strconv.Itoa(DefaultPort)
		}
		port, err := strconv.ParseUint(portText, 10, 16)
		if err != nil || port == 0 || host == "" {
			return nil, fmt.Errorf("a peer is an IPv4 address or a host name, perhaps with :port, not %.80q", text)
		}
		peers[i] = namedPeer{host: host, port: uint16(port)}
		if ip, err := netip.ParseAddr(host); err == nil {
			peers[i].literal, peers[i].endpoints = true, []netip.AddrPort{netip.AddrPortFrom(ip, uint16(port))}
		}
	}
	return peers, nil
}

// resolveLoop keeps the last good answer, since a name server is among the first things that a flood takes.
func (r *Radio) resolveLoop(peer *namedPeer) {
	for warned := false; r.ctx.Err() == nil; r.pause(resolvePeriod) {
		ctx, cancel := context.WithTimeout(r.ctx, resolveTimeout)
		ips, err := net.DefaultResolver.LookupNetIP(ctx, "ip4", peer.host)
		cancel()
		if err != nil {
			if !warned && r.ctx.Err() == nil {
				r.cfg.Logger.Warn("cannot find a peer's address, and will keep trying", "peer", peer.host, "error", err)
			}
			warned = true
			continue
		}
		r.mu.Lock()
		peer.endpoints = nil
		for _, ip := range ips[:min(len(ips), maxEndpoints)] {
			peer.endpoints = append(peer.endpoints, netip.AddrPortFrom(ip.Unmap(), peer.port))
		}
		r.mu.Unlock()
	}
}
