//go:build full

package lan

import (
	"errors"
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"floodlight.example/floodlight/internal/support/knownbug"
)

// Commands for a machine of TestBrokenNetworks.
const (
	noIPv6 = "echo 1 >/proc/sys/net/ipv6/conf/eth0/disable_ipv6; "
	// oldLease still routes through the router that gave it.
	oldLease     = "ip address add 192.168.1.20/24 dev eth0; ip route add default via 192.168.1.1; "
	otherLease   = "ip address add 192.168.8.30/24 dev eth0; ip route add default via 192.168.8.1; "
	selfAssigned = "ip address add 169.254.7.9/16 dev eth0; "
	first        = "ip address add 10.1.0.1/24 dev eth0; "
	second       = "ip address add 10.1.0.2/24 dev eth0; "
	noUDP        = "ip rule add ipproto udp blackhole; ip -6 rule add ipproto udp blackhole; "
	noTCP        = "ip rule add ipproto tcp blackhole; ip -6 rule add ipproto tcp blackhole; "
	public       = "ip address add 2001:db8::%d/64 dev eth0 nodad; "
	wide         = "ip address add 192.168.0.7/16 dev eth0; " // it holds oldLease, which does not hold it
	// otherSegment comes before eth0 in the routes.
	otherSegment = "ip link add eth1 up type veth peer name end; ip link set end up; ip address add 10.1.0.%d/24 dev eth1; "
	makesNoCalls = "ip rule add ipproto tcp sport 4747 pref 1 lookup main; ip rule add ipproto tcp pref 2 blackhole; "
	takesNoCalls = "ip rule add ipproto tcp sport 4747 blackhole; "
)

func reversePathFilter(mode int) string {
	return fmt.Sprintf("for f in /proc/sys/net/ipv4/conf/*/rp_filter; do echo %d >$f; done; ", mode)
}

// Two machines on one switch either trade long and short messages both ways, or the first says why not.
func TestBrokenNetworks(t *testing.T) {
	t.Parallel()
	for i, c := range []struct {
		name    string
		setup   [2]string
		config  [2]string
		mtu     int // of the switch, which drops anything larger without a word
		warning string
		bug     bool // they should link
	}{
		{name: "link-local IPv6 alone"},
		{name: "link-local IPv6 on a chosen interface", config: [2]string{`"Interfaces": ["eth0"]`, `"Interfaces": ["eth0"]`}},
		{name: "an old lease beside no address", setup: [2]string{oldLease}},
		{name: "an old lease beside a self-assigned address", setup: [2]string{oldLease + reversePathFilter(0), selfAssigned + reversePathFilter(0)}},
		{name: "the same, with foreign sources dropped", setup: [2]string{oldLease + reversePathFilter(1), selfAssigned + reversePathFilter(1)}},
		{
			name: "the same, with no IPv6", setup: [2]string{noIPv6 + selfAssigned + reversePathFilter(0), noIPv6 + oldLease},
		},
		{name: "old leases of two routers, with no IPv6", setup: [2]string{noIPv6 + oldLease + reversePathFilter(1), noIPv6 + otherLease + reversePathFilter(2)}},
		{
			name: "the same, on a chosen interface", setup: [2]string{noIPv6 + oldLease, noIPv6 + otherLease},
			config: [2]string{`"Interfaces": ["eth0"]`, `"Interfaces": ["eth0"]`},
		},
		{
			name: "no IPv6, and one drops sources that it has no route to", setup: [2]string{noIPv6 + oldLease, noIPv6 + selfAssigned + reversePathFilter(2)},
			warning: "cannot be linked to", bug: true,
		},
		{
			name:  "no IPv6, and only one has the other in its subnet",
			setup: [2]string{noIPv6 + "ip address add 192.168.0.7/16 dev eth0", noIPv6 + reversePathFilter(0) + "ip address add 192.168.1.5/24 dev eth0"},
		},
		{
			name:  "no IPv6, and one has that subnet on another segment first",
			setup: [2]string{second + noIPv6, noIPv6 + reversePathFilter(0) + "ip link add eth1 up type veth peer name end; ip link set end up; ip address add 10.1.0.9/24 dev eth1; " + first},
		},
		{name: "unequal masks, and the wider makes no calls", setup: [2]string{noIPv6 + wide + makesNoCalls, noIPv6 + oldLease}},
		{name: "unequal masks, and the wider takes no calls", setup: [2]string{noIPv6 + wide + takesNoCalls, noIPv6 + oldLease}},
		{
			name:  "one address on two segments, and the neighbour makes no calls",
			setup: [2]string{noIPv6 + second + makesNoCalls, noIPv6 + reversePathFilter(2) + fmt.Sprintf(otherSegment, 1) + first},
		},
		{
			name: "one subnet on two segments, of which one is chosen, and the neighbour takes no calls", config: [2]string{1: `"Interfaces": ["eth0"]`},
			setup: [2]string{noIPv6 + second + takesNoCalls, noIPv6 + reversePathFilter(2) + fmt.Sprintf(otherSegment, 9) + first},
		},
		{
			name: "both have that subnet on another segment first",
			setup: [2]string{
				noIPv6 + reversePathFilter(2) + fmt.Sprintf(otherSegment, 8) + second, noIPv6 + reversePathFilter(2) + fmt.Sprintf(otherSegment, 9) + first,
			},
		},
		{
			name: "one subnet on two segments, and sources are dropped that its route does not lead to", warning: "cannot be linked to", bug: true,
			setup: [2]string{noIPv6 + second, noIPv6 + reversePathFilter(1) + fmt.Sprintf(otherSegment, 9) + first},
		},
		{name: "no address of any kind", setup: [2]string{noIPv6, noIPv6}, warning: "no other node is heard"},
		{name: "only TCP, with one side named", setup: [2]string{first + noUDP, second + noUDP}, config: [2]string{`"Peers": ["10.1.0.2"]`}},
		{
			name: "only TCP, and only outwards", config: [2]string{`"Peers": ["10.1.0.2"]`},
			setup: [2]string{first + noUDP, second + noUDP + "ip rule add iif lo dport 4747 blackhole"},
		},
		{name: "only TCP, with nobody named", setup: [2]string{first + noUDP, second + noUDP}, warning: "name it with --peer"},
		{name: "only UDP", setup: [2]string{first, second + noTCP}, warning: "cannot be linked to"},
		{
			name: "nothing passes", setup: [2]string{first, second + noUDP + noTCP}, config: [2]string{`"Peers": ["10.1.0.2"]`},
			warning: "answers neither UDP nor TCP",
		},
		{name: "packets over 1400 bytes vanish", setup: [2]string{first + noIPv6, second + noIPv6}, mtu: 1400},
		{name: "packets over 1280 bytes vanish, in IPv6", mtu: 1280},
		{name: "packets over 576 bytes vanish", setup: [2]string{first + noIPv6, second + noIPv6}, mtu: 576},
		{
			name: "the same, where neither can make its segments smaller", setup: [2]string{first + noIPv6, second + noIPv6}, mtu: 576,
			config: [2]string{`"FixedSegments": true`, `"FixedSegments": true`},
		},
		{name: "packets over 400 bytes vanish", setup: [2]string{first + noIPv6, second + noIPv6}, mtu: 400, warning: "dropping even small packets"},
		{
			name: "a public IPv6 address is shut out", setup: [2]string{fmt.Sprintf(public, 1), fmt.Sprintf(public, 2)},
			config: [2]string{`"NoDiscovery": true, "Peers": ["2001:db8::2"]`, `"NoDiscovery": true`}, warning: "answers neither UDP nor TCP",
		},
		{
			name: "unless it is asked for", setup: [2]string{fmt.Sprintf(public, 1), fmt.Sprintf(public, 2)},
			config: [2]string{`"NoDiscovery": true, "Peers": ["2001:db8::2"]`, `"NoDiscovery": true, "Listen": "[::]:4747"`},
		},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			hub := newNamespace(t, fmt.Sprint("switch", i))
			ip(t, "-n %s link add br0 up type bridge mcast_snooping 0", hub)
			var nodes [2]*laptop
			for side := range nodes {
				machine := newNamespace(t, fmt.Sprint("side", side, "-", i))
				ip(t, "-n %s link add port%d up master br0 type veth peer name eth0 netns %s", hub, side, machine)
				if strings.Contains(c.setup[1-side], noUDP) { // no rule stops its multicast
					ip(t, "-n %s link set port%d type bridge_slave mcast_flood off", hub, side)
				}
				if c.mtu != 0 {
					ip(t, "-n %s link set port%d mtu %d", hub, side, c.mtu)
				}
				ip(t, "-n %s link set eth0 up gso_max_segs 1", machine) // or large packets would cross in one piece
				if out, err := exec.Command("ip", "netns", "exec", machine, "sh", "-ec", c.setup[side]).CombinedOutput(); err != nil {
					t.Fatalf("%v: %s", err, out)
				}
				nodes[side] = startLaptop(t, machine, c.config[side])
			}
			if c.warning != "" {
				if nodes[0].awaitText(c.warning); c.bug { // the wait would fail if they linked
					knownbug.Shows(t, errors.New("they do not link: "+c.warning))
				}
				return
			}
			for _, text := range []string{strings.Repeat("long", 500), "short"} {
				for side, node := range nodes {
					fmt.Fprintln(node.input, text, side)
					nodes[1-side].await(fmt.Sprintf("got %s %d", text, side))
				}
			}
		})
	}
}
