package lan

import (
	"net"
	"net/netip"
	"slices"
	"syscall"
)

// Network is an interface that is up, and that beacons can be sent on.
type Network struct {
	Index int
	Name  string
	// Addresses are the interface's own, each with the length of its subnet's prefix.
	Addresses []netip.Prefix
	// Bind, if set, ties a socket to the network before it dials an IPv4 address there. Android sends any other
	// socket by mobile data, if the Wi-Fi has no internet.
	Bind func(fd uintptr) error
}

func (n Network) contains(ip netip.Addr) bool {
	return slices.ContainsFunc(n.Addresses, func(own netip.Prefix) bool { return own.Contains(ip) })
}

// SystemNetworks asks the system. Loopback counts, though it does not claim to do multicast, so that nodes on one
// machine meet with no network at all.
func SystemNetworks() (networks []Network, _ error) {
	interfaces, err := net.Interfaces()
	for _, ifi := range interfaces {
		if ifi.Flags&net.FlagUp == 0 || ifi.Flags&(net.FlagMulticast|net.FlagLoopback) == 0 {
			continue
		}
		n := Network{Index: ifi.Index, Name: ifi.Name}
		addrs, _ := ifi.Addrs() // it fails only if the interface has just gone
		for _, addr := range addrs {
			if prefix, err := netip.ParsePrefix(addr.String()); err == nil {
				n.Addresses = append(n.Addresses, prefix)
			}
		}
		networks = append(networks, n)
	}
	return networks, err
}

// prepare returns the Control function of a dial.
func (r *Radio) prepare(at endpoint, segment int) func(network, address string, raw syscall.RawConn) error {
	return func(network, address string, raw syscall.RawConn) error {
		if bind := r.binderFor(at); bind != nil {
			_ = raw.Control(func(fd uintptr) { // it fails only for a closed socket
				if err := bind(fd); err != nil {
					r.cfg.Logger.Info("a dial is not tied to its network, and may leave by another", "error", err)
				}
			})
		}
		if control := tune(at.Addr(), segment, at.via); control != nil {
			return control(network, address, raw)
		}
		return nil
	}
}

// binderFor returns nil for a link-local IPv6 address, which names its interface itself.
func (r *Radio) binderFor(at endpoint) func(fd uintptr) error {
	if !r.hosted || !at.Addr().Is4() {
		return nil
	}
	networks, _ := r.cfg.Networks() // discovery reports that
	for _, n := range networks {
		if n.contains(at.Addr()) {
			return n.Bind
		}
	}
	return nil
}
