package app

import (
	"net/netip"
	"slices"
	"strconv"
	"strings"

	"floodlight.example/floodlight/android/internal/say"
	"floodlight.example/floodlight/internal/support/power"
	"floodlight.example/floodlight/radio/lan"
)

// Levels of Android's API.
const android11, android12, android13 = 30, 31, 33

const permission = "android.permission."

var (
	nearbyPermissions = []string{"BLUETOOTH_SCAN", "BLUETOOTH_ADVERTISE", "BLUETOOTH_CONNECT"}
	// From Android 12, a request for the first alone is ignored.
	locationPermissions = []string{"ACCESS_FINE_LOCATION", "ACCESS_COARSE_LOCATION"}
)

// facts are what Java has read from Android. One that it could not read is left out, and is not held against the phone.
type facts struct {
	sdk        int
	language   say.Language
	model      string
	webView    string   // its version
	death      string   // how the node before this one ended
	awakeS     string   // for how long the service has held its wake lock
	refused    []string // permissions
	batteryLow bool
	supply     power.Supply
	// lacks has those of "bluetoothLE", "bluetooth", "location", "notifications", "background" and "opened" that are false.
	lacks    map[string]bool
	networks []network // that other phones may be on
}

type network struct {
	lan.Network
	handle string // Android's name for it; a hotspot has none
}

func parseFacts(words []string) *facts {
	f := &facts{supply: power.Of(-1, false), lacks: map[string]bool{}}
	for _, word := range words {
		switch name, value, _ := strings.Cut(word, "="); name {
		case "sdk":
			f.sdk, _ = strconv.Atoi(value) // Java prints a number
		case "language":
			f.language = say.Language(value)
		case "model":
			f.model = value
		case "webView":
			f.webView = value
		case "death":
			f.death = value
		case "awakeS":
			f.awakeS = value
		case "battery": // its percent, and whether it is charging
			level, charging, _ := strings.Cut(value, " ")
			percent, err := strconv.Atoi(level)
			f.batteryLow = err == nil && power.LowAt(percent, charging == "true")
			if err == nil {
				f.supply = power.Of(percent, charging == "true")
			}
		case "refused":
			f.refused = append(f.refused, strings.TrimPrefix(value, permission))
		case "interface":
			if n, local := parseInterface(strings.Fields(value)); local {
				f.networks = append(f.networks, n)
			}
		default:
			f.lacks[name] = value == "false"
		}
	}
	return f
}

// parseInterface reads "INDEX NAME KIND HANDLE ADDRESS/BITS...". The kind is "local" for Wi-Fi and Ethernet, "other"
// for the rest of Android's networks, and "unlisted" for an interface that is none of them, as a hotspot's is.
func parseInterface(words []string) (n network, local bool) {
	if len(words) < 5 {
		return n, false
	}
	n.Index, _ = strconv.Atoi(words[0]) // zero is refused below
	n.Name = words[1]
	for _, word := range words[4:] {
		if prefix, err := netip.ParsePrefix(word); err == nil {
			n.Addresses = append(n.Addresses, prefix)
		}
	}
	if words[2] == "local" {
		n.handle = words[3]
	}
	return n, n.Index > 0 && (words[2] == "local" || words[2] == "unlisted" && n.likeAHotspot())
}

// likeAHotspot goes by the subnet that Android gives one, since makers name the interface as they please.
func (n network) likeAHotspot() bool {
	modemsAndTunnels := []string{"rmnet", "ccmni", "seth", "pdp", "tun", "ppp", "ipsec"}
	return !slices.ContainsFunc(modemsAndTunnels, func(name string) bool { return strings.Contains(n.Name, name) }) &&
		slices.ContainsFunc(n.Addresses, func(p netip.Prefix) bool { return p.Addr().Is4() && p.Addr().IsPrivate() && p.Bits() == 24 })
}

// addresses are the phone's own of IPv4, on its networks.
func (f *facts) addresses() (all []netip.Addr) {
	for _, n := range f.networks {
		for _, prefix := range n.Addresses {
			if prefix.Addr().Is4() {
				all = append(all, prefix.Addr())
			}
		}
	}
	return all
}

func (f *facts) refuses(permissions []string) bool {
	return slices.ContainsFunc(permissions, func(p string) bool { return slices.Contains(f.refused, p) })
}

// toAsk leaves out the permissions that this Android does not have, and so reports as refused.
func (f *facts) toAsk() (names []any) {
	for _, group := range []struct {
		since int
		names []string
	}{{android12, nearbyPermissions}, {android13, []string{"POST_NOTIFICATIONS"}}, {0, locationPermissions}} {
		if f.sdk >= group.since && f.refuses(group.names) {
			for _, name := range group.names {
				names = append(names, permission+name)
			}
		}
	}
	return names
}
