package lan

import (
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"sync"

	"golang.org/x/net/ipv4"
)

// group is in the block for private use. Beacons go to it with the default TTL of 1, so no router passes them on.
var group = netip.MustParseAddrPort("239.255.70.76:4746")

// refreshTicks is how often interfaces are listed again, which costs more than all the rest of a tick.
const refreshTicks = 3

// discovery keeps the radio in the multicast group on each interface, as interfaces come and go.
type discovery struct {
	socket   *net.UDPConn // shares the group's port with other radios on this machine
	receiver *ipv4.PacketConn
	sender   *ipv4.PacketConn
	bound    netip.Addr
	names    []string
	log      *slog.Logger

	ticks   int
	joined  map[int]net.Interface
	lastErr string

	mu      sync.Mutex
	subnets []*net.IPNet
}

func newDiscovery(unicast *net.UDPConn, bound netip.Addr, names []string, log *slog.Logger) (*discovery, error) {
	socket, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(group))
	if err != nil {
		return nil, err
	}
	d := &discovery{
		socket: socket, receiver: ipv4.NewPacketConn(socket), sender: ipv4.NewPacketConn(unicast),
		bound: bound, names: names, log: log,
	}
	d.refresh()
	return d, nil
}

// announce calls send once for each interface, with the sending socket pointed at that interface.
func (d *discovery) announce(send func(to netip.AddrPort)) {
	if d.ticks++; d.ticks%refreshTicks == 0 {
		d.refresh()
	}
	for _, ifi := range d.joined {
		if d.sender.SetMulticastInterface(&ifi) == nil {
			send(group)
		}
	}
}

// covers reports whether a beacon came from a chosen interface's subnet. The socket hears the group on
// every interface that any program on this machine has joined it on.
func (d *discovery) covers(source netip.Addr) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.ContainsFunc(d.subnets, func(subnet *net.IPNet) bool { return subnet.Contains(source.AsSlice()) })
}

func (d *discovery) refresh() {
	interfaces, err := net.Interfaces()
	if err != nil {
		d.warn(err)
		return
	}
	address := net.UDPAddrFromAddrPort(group)
	joined := map[int]net.Interface{}
	var subnets []*net.IPNet
	for _, ifi := range interfaces {
		own := d.subnetsOf(ifi)
		if len(own) == 0 {
			continue
		}
		if _, member := d.joined[ifi.Index]; !member {
			if err := d.receiver.JoinGroup(&ifi, address); err != nil {
				d.warn(err)
				continue
			}
			d.log.Info("looking for neighbours", "interface", ifi.Name, "address", own[0].IP)
		}
		delete(d.joined, ifi.Index)
		joined[ifi.Index], subnets = ifi, append(subnets, own...)
	}
	for _, ifi := range d.joined {
		_ = d.receiver.LeaveGroup(&ifi, address) // the interface may be gone, and its membership with it
	}
	d.joined = joined
	d.mu.Lock()
	d.subnets = subnets
	d.mu.Unlock()
}

// subnetsOf returns nothing for an interface that discovery should leave alone. Loopback counts, though
// it does not claim to do multicast, so that nodes on one machine meet with no network at all.
func (d *discovery) subnetsOf(ifi net.Interface) (subnets []*net.IPNet) {
	if ifi.Flags&net.FlagUp == 0 || ifi.Flags&(net.FlagMulticast|net.FlagLoopback) == 0 ||
		len(d.names) > 0 && !slices.Contains(d.names, ifi.Name) {
		return nil
	}
	addrs, _ := ifi.Addrs() // it fails only if the interface has just gone
	for _, addr := range addrs {
		subnet, ok := addr.(*net.IPNet)
		if ok && subnet.IP.To4() != nil && (d.bound.IsUnspecified() || subnet.Contains(d.bound.AsSlice())) {
			subnets = append(subnets, subnet)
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
