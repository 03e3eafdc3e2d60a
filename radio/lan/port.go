package lan

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"strconv"
	"sync/atomic"
	"syscall"

	"floodlight.example/floodlight/internal/support/socket"
)

// port is TCP and UDP on one number, so that a beacon's source is where to dial.
type port struct {
	local netip.AddrPort
	atomic.Pointer[sockets]
	failures int // in a row, to bind it again
}

type sockets struct {
	tcp   *net.TCPListener
	udp   *net.UDPConn
	index int // of the interface that a link-local address ties them to
}

func (s *sockets) Close() error { return errors.Join(s.tcp.Close(), s.udp.Close()) }

func (r *Radio) openPort(host netip.Addr, number uint16) error {
	for triesLeft := 16; ; triesLeft-- { // a number that is free for TCP may be taken for UDP
		s, err := bind(netip.AddrPortFrom(host, number), 0)
		if err == nil {
			p := &port{local: netip.AddrPortFrom(host, uint16(s.tcp.Addr().(*net.TCPAddr).Port))}
			p.Store(s)
			r.ports = append(r.ports, p)
			r.core.CloseAtStop(s)
		}
		if err == nil || number != 0 || triesLeft == 0 {
			return err
		}
	}
}

// bind opens a port. With an interface as via, it goes straight to the phones on that.
func bind(at netip.AddrPort, via int) (*sockets, error) {
	at = byIndex(at)
	host := at.Addr()
	config := net.ListenConfig{KeepAlive: -1, Control: tune(host, fullSegment, via)}
	config.SetMultipathTCP(false) // its sockets lack the options that are set here
	tcp, err := config.Listen(context.Background(), network("tcp", host), at.String())
	if err != nil {
		return nil, err
	}
	udp, err := listenUDP(netip.AddrPortFrom(host, uint16(tcp.Addr().(*net.TCPAddr).Port)), via)
	if err != nil {
		tcp.Close()
		return nil, err
	}
	return &sockets{tcp.(*net.TCPListener), udp, socket.InterfaceIndex(host)}, nil
}

func listenUDP(at netip.AddrPort, via int) (*net.UDPConn, error) {
	var config net.ListenConfig
	if via != 0 {
		config.Control = func(_, _ string, raw syscall.RawConn) error { return bypassRoutes(raw, via) }
	}
	conn, err := config.ListenPacket(context.Background(), network("udp", at.Addr()), at.String())
	if err != nil {
		return nil, err
	}
	return conn.(*net.UDPConn), nil
}

// followAdapter binds a link-local port again if its adapter has come back, since that gives it a new index.
func (r *Radio) followAdapter(p *port) {
	old := p.Load()
	if index := socket.InterfaceIndex(p.local.Addr()); index == 0 || index == old.index {
		return
	}
	fresh, err := bind(p.local, 0)
	if err != nil { // as it does for the first seconds, until the system has checked the address
		if p.failures++; p.failures == warnTicks {
			r.cfg.Logger.Warn("the adapter is back, but the radio cannot listen on its address yet", "error", err)
		}
		return
	}
	p.failures = 0
	p.Store(fresh)
	r.core.CloseAtStop(fresh)
	old.Close()
}

// byName gives an address that is to be kept its interface's name, which outlasts its index.
func byName(ip netip.Addr) netip.Addr {
	if index, err := strconv.Atoi(ip.Zone()); err == nil {
		if ifi, err := net.InterfaceByIndex(index); err == nil {
			return ip.WithZone(ifi.Name)
		}
	}
	return ip
}

// byIndex gives an address its interface's present index. Package net would go by a list that is up to a minute old.
func byIndex(at netip.AddrPort) netip.AddrPort {
	if index := socket.InterfaceIndex(at.Addr()); index != 0 {
		return netip.AddrPortFrom(at.Addr().WithZone(strconv.Itoa(index)), at.Port())
	}
	return at
}

func network(protocol string, ip netip.Addr) string {
	if ip.Is4() {
		return protocol + "4"
	}
	return protocol + "6"
}
