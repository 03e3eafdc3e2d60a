package lan

import (
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"

	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"

	"floodlight.example/floodlight/internal/support/socket"
)

// No router passes beacons on: the first group has a TTL of 1, and the second is link-local. Every
// interface gives itself a link-local IPv6 address, so that one works whatever became of the router.
var (
	group4 = netip.MustParseAddrPort("239.255.70.76:4746")
	group6 = netip.MustParseAddrPort("[ff12::4746]:4746")
)

// refreshTicks is how often interfaces are listed again, which costs more than all the rest of a tick.
const refreshTicks = 3

// multicaster is what the two versions of IP have in common.
type multicaster interface {
	JoinGroup(ifi *net.Interface, group net.Addr) error
	LeaveGroup(ifi *net.Interface, group net.Addr) error
	SetMulticastInterface(ifi *net.Interface) error
}

type group struct {
	address  netip.AddrPort
	port     *port       // sends
	receiver multicaster // nil if another program has the group's port
	joined   map[int]net.Interface
}

// discovery keeps the radio in the multicast groups on each interface, as interfaces come and go.
type discovery struct {
	host  netip.Addr
	names []string
	list  func() ([]Network, error)
	log   *slog.Logger

	groups  []*group
	ticks   int
	lastErr string
	subnets atomic.Pointer[[]subnet]
	all     atomic.Pointer[[]Network] // also those that discovery leaves alone, since they have routes too
}

type subnet struct {
	netip.Prefix
	index int // of its interface
}

// addGroup returns the socket that hears the group, whose port it shares with other radios on this machine.
// If that fails, beacons are still sent to the group.
func (d *discovery) addGroup(p *port) (*net.UDPConn, error) {
	g := &group{address: group4, port: p}
	if p.local.Addr().Is6() {
		g.address = group6
	}
	conn, err := net.ListenUDP(network("udp", g.address.Addr()), net.UDPAddrFromAddrPort(g.address))
	if d.groups = append(d.groups, g); err == nil {
		g.receiver = g.wrap(conn)
	}
	return conn, err
}

func (g *group) wrap(conn *net.UDPConn) multicaster {
	if g.address.Addr().Is6() {
		return ipv6.NewPacketConn(conn)
	}
	return ipv4.NewPacketConn(conn)
}

// announce calls send once for each group and interface, with the sending socket pointed at that interface.
func (d *discovery) announce(send func(conn *net.UDPConn, to netip.AddrPort)) {
	if d.ticks++; d.ticks%refreshTicks == 0 {
		d.refresh()
	}
	for _, g := range d.groups {
		conn := g.port.Load().udp
		for _, ifi := range g.joined {
			if g.wrap(conn).SetMulticastInterface(&ifi) == nil {
				send(conn, g.address)
			}
		}
	}
}

// searched names the interfaces that beacons go out on.
func (d *discovery) searched() (names []string) {
	for _, g := range d.groups {
		for _, ifi := range g.joined {
			names = append(names, ifi.Name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// covers reports whether a beacon may be heeded. A socket hears its group on every interface that any
// program on this machine has joined it on, and only the source tells which. If no interface is ruled
// out, a source in a foreign subnet counts too: a dial to it either works or shows why it cannot.
func (d *discovery) covers(source netip.Addr) bool {
	if source.Is4() && len(d.names) == 0 && !d.bound() {
		return true
	}
	return d.inSubnets(source)
}

func (d *discovery) inSubnets(source netip.Addr) bool {
	subnets := d.subnets.Load()
	return subnets != nil && slices.ContainsFunc(*subnets, func(s subnet) bool {
		return s.Contains(source.WithZone("")) && (source.Is4() || s.index == socket.InterfaceIndex(source))
	})
}

// routed reports whether the routes surely lead to a source: it is in a subnet of discovery's, and of no second interface.
func (d *discovery) routed(source netip.Addr) bool {
	if !d.inSubnets(source) {
		return false
	}
	interfaces := 0
	for _, n := range *d.all.Load() {
		if source.Is4() && n.contains(source) {
			interfaces++
		}
	}
	return interfaces <= 1
}

func (d *discovery) isLoopback(index int) bool {
	return slices.ContainsFunc(*d.subnets.Load(), func(s subnet) bool { return s.index == index && s.Addr().IsLoopback() })
}

func (d *discovery) bound() bool { return d.host.IsValid() && !d.host.IsUnspecified() }

func (d *discovery) refresh() {
	networks, err := d.list()
	if err != nil {
		d.warn(err)
		return
	}
	var subnets []subnet
	for _, n := range networks {
		subnets = append(subnets, d.subnetsOf(n)...)
	}
	d.all.Store(&networks)
	d.subnets.Store(&subnets)
	for _, g := range d.groups {
		address, joined := net.UDPAddrFromAddrPort(g.address), map[int]net.Interface{}
		for _, n := range networks {
			ifi := net.Interface{Index: n.Index, Name: n.Name}
			at := slices.IndexFunc(subnets, func(s subnet) bool { return s.index == ifi.Index && s.Addr().Is4() == g.address.Addr().Is4() })
			if at < 0 {
				continue
			}
			if _, member := g.joined[ifi.Index]; !member && g.receiver != nil {
				if err := g.receiver.JoinGroup(&ifi, address); err != nil {
					d.warn(err)
					continue
				}
				d.log.Info("looking for neighbours", "interface", ifi.Name, "address", subnets[at].Addr())
			}
			delete(g.joined, ifi.Index)
			joined[ifi.Index] = ifi
		}
		for _, ifi := range g.joined {
			if g.receiver != nil {
				_ = g.receiver.LeaveGroup(&ifi, address) // the interface may be gone, and its membership with it
			}
		}
		g.joined = joined
	}
}

// subnetsOf returns nothing for an interface that discovery should leave alone.
func (d *discovery) subnetsOf(n Network) (subnets []subnet) {
	if len(d.names) > 0 && !slices.Contains(d.names, n.Name) {
		return nil
	}
	for _, prefix := range n.Addresses {
		usable := prefix.Addr().Is4() || prefix.Addr().IsLinkLocalUnicast()
		if usable && (!d.bound() || prefix.Addr() == d.host.WithZone("") || prefix.Addr().Is4() && prefix.Contains(d.host)) {
			subnets = append(subnets, subnet{prefix, n.Index})
		}
	}
	return subnets
}

func (d *discovery) warn(err error) {
	if err.Error() != d.lastErr {
		d.lastErr = err.Error()
		d.log.Warn("discovery is not working on every interface; name peers by hand if none is found", "error", err)
	}
}
