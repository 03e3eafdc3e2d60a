package lan

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"

	"golang.org/x/net/ipv4"

	"floodlight.example/floodlight/internal/support/socket"
	"floodlight.example/floodlight/radio"
	"floodlight.example/floodlight/radio/internal/streams"
)

// A stray is a radio on the same segment whose IPv4 address is in none of this machine's subnets, as when a router has died.
// Each end's routes then lead nowhere, or to that router. So while a radio hears one, it has a second port on each interface
// that bypasses the routes. Beacons from that port go to strayGroup, where each interface has its own socket to hear them,
// so that a dial knows which to take. The port also hails each stranded neighbour at its usual port, and the answer shows
// which interface reaches that.
var strayGroup = netip.AddrPortFrom(group4.Addr(), 4745)

// strayTicks is how long those ports outlast the last stray. Their links last longer.
const strayTicks = 30

type strays struct {
	strayTicksLeft atomic.Int32
	strayPorts     map[int]*strayPort // by interface
	strayCalls     chan streams.Conn
	strayWarning   sync.Once
	stranded       stranded
}

type strayPort struct {
	*sockets
	group           *net.UDPConn
	shut            context.CancelFunc
	mail, groupMail mail
}

func (p *strayPort) close() {
	p.mail.close()
	p.groupMail.close()
	p.shut()
}

// heeds reports whether a beacon to a group may be heeded, and notes a stray.
func (r *Radio) heeds(source netip.Addr) bool {
	if canBypassRoutes && source.Is4() && !r.discovery.bound() && !r.discovery.inSubnets(source) {
		r.strayTicksLeft.Store(strayTicks)
	}
	return r.discovery.covers(source)
}

// noteRoute takes another radio's beacon to a group, whether or not it is heeded.
func (r *Radio) noteRoute(peer radio.Addr, from netip.AddrPort) {
	switch {
	case !canBypassRoutes || r.discovery.bound() || peer == r.Limits().Addr:
	case r.discovery.routed(from.Addr()):
		r.stranded.clear(peer)
	case from.Addr().Is4() && !from.Addr().IsLoopback():
		r.stranded.doubt(peer, from)
	}
}

// serveStrays takes the calls to all such ports.
func (r *Radio) serveStrays() {
	r.strayPorts, r.strayCalls = map[int]*strayPort{}, make(chan streams.Conn)
	r.core.Go(func(ctx context.Context) {
		r.core.Serve(func() (streams.Conn, error) {
			select {
			case conn := <-r.strayCalls:
				return conn, nil
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		}, r.readHello)
	})
}

// announceToStrays opens and closes those ports, and sends a beacon from each.
func (r *Radio) announceToStrays() {
	hail := r.stranded.tick()
	if len(hail) > 0 {
		r.strayTicksLeft.Store(strayTicks)
	}
	var wanted map[int]net.Interface
	if r.strayTicksLeft.Load() > 0 {
		r.strayTicksLeft.Add(-1)
		wanted = r.discovery.groups[0].joined
	}
	for index, p := range r.strayPorts {
		if _, ok := wanted[index]; !ok {
			p.close()
			delete(r.strayPorts, index)
		}
	}
	for index, ifi := range wanted {
		if p := r.strayPorts[index]; p != nil {
			r.sendBeacon(p.udp, strayGroup, false)
			for _, to := range hail {
				if !r.discovery.isLoopback(index) { // which would take any address for this machine's
					r.sendBeacon(p.udp, to, true)
				}
			}
		} else if err := r.openStrayPort(ifi); err != nil {
			r.strayWarning.Do(func() {
				r.cfg.Logger.Warn("a node of another subnet can be reached only by IPv6; IPv4 needs Linux 5.7", "interface", ifi.Name, "error", err)
			})
		}
	}
}

func (r *Radio) openStrayPort(ifi net.Interface) error {
	s, err := bind(netip.AddrPortFrom(netip.IPv4Unspecified(), 0), ifi.Index)
	if err != nil {
		return err
	}
	group, err := listenUDP(strayGroup, ifi.Index)
	if err != nil {
		return errors.Join(err, s.Close())
	}
	err = errors.Join(ipv4.NewPacketConn(group).JoinGroup(&ifi, net.UDPAddrFromAddrPort(strayGroup)),
		ipv4.NewPacketConn(s.udp).SetMulticastInterface(&ifi), ipv4.NewPacketConn(s.udp).SetTTL(1))
	if err != nil {
		return errors.Join(err, s.Close(), group.Close())
	}
	open, shut := context.WithCancel(context.Background())
	r.strayPorts[ifi.Index] = &strayPort{sockets: s, group: group, shut: shut}
	r.core.Go(func(ctx context.Context) {
		defer context.AfterFunc(ctx, shut)()
		<-open.Done()
		s.Close()
		group.Close()
	})
	r.core.Go(func(context.Context) { readDatagrams(group, hearVia(ifi.Index, r.heardStray)) })
	r.core.Go(func(context.Context) { readDatagrams(s.udp, hearVia(ifi.Index, r.heard)) })
	r.core.Go(func(context.Context) { r.acceptStrays(open, s.tcp) })
	return nil
}

// heardStray takes a beacon from another's second port.
func (r *Radio) heardStray(d datagram, from endpoint) {
	if !r.discovery.routed(from.Addr()) {
		r.heard(d, from)
	}
	if !r.discovery.inSubnets(from.Addr()) { // one in a subnet that is here twice must go on holding the ports open
		r.stranded.clear(d.from)
	}
}

// hearVia takes what comes to a socket that is tied to an interface.
func hearVia(via int, heard func(datagram, endpoint)) func([]byte, netip.AddrPort) {
	return func(raw []byte, from netip.AddrPort) {
		if d, err := parseDatagram(raw); err == nil && !from.Addr().IsUnspecified() {
			heard(d, endpoint{from, via})
		}
	}
}

// readDatagrams reads a socket until it is closed.
func readDatagrams(conn *net.UDPConn, hear func([]byte, netip.AddrPort)) {
	buffer := make([]byte, datagramBytes+1)
	for {
		size, from, err := socket.ReadDatagram(conn, buffer)
		if err != nil {
			return
		}
		hear(buffer[:size], from)
	}
}

func (r *Radio) acceptStrays(open context.Context, listener *net.TCPListener) {
	for open.Err() == nil {
		conn, err := accept(listener)
		if err != nil {
			streams.Pause(open, streams.TickPeriod)
			continue
		}
		select {
		case r.strayCalls <- conn:
		case <-open.Done():
			conn.Close()
		}
	}
}
