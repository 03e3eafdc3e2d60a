package lan

import (
	"net/netip"
	"slices"
	"testing"
	"time"
)

var (
	deskAt   = netip.MustParseAddrPort("192.0.2.7:4747")
	routerAt = netip.MustParseAddrPort("192.168.1.1:4747")
)

// namingDesk is a radio that has not been started, and so sends nothing.
func namingDesk(dir string) (*Radio, *namedPeer) {
	r := must(New(Config{Dir: dir, Peers: []string{"desk.county.test"}}))
	return r, r.named[0]
}

func TestFalseAnswerDoesNotReplaceTheAddressThatAnswered(t *testing.T) {
	r, desk := namingDesk(t.TempDir())
	desk.setAddresses([]netip.Addr{deskAt.Addr()})
	r.heard(datagram{from: 1}, endpoint{AddrPort: deskAt})
	desk.setAddresses([]netip.Addr{routerAt.Addr()})
	if got := desk.addresses(); !slices.Equal(got, []netip.AddrPort{routerAt, deskAt}) {
		t.Errorf("it looks for the desk at %v", got)
	}
}

func TestAddressThatAnsweredOutlastsARestart(t *testing.T) {
	dir := t.TempDir()
	r, desk := namingDesk(dir)
	desk.setAddresses([]netip.Addr{routerAt.Addr(), deskAt.Addr()})
	r.heard(datagram{from: 1}, endpoint{AddrPort: deskAt})
	r.storeAddresses()
	if _, desk = namingDesk(dir); !slices.Equal(desk.addresses(), []netip.AddrPort{deskAt}) {
		t.Errorf("with no name server it looks for the desk at %v", desk.addresses())
	}
}

func TestPublicIPv6IsAdmittedOnlyIfAskedFor(t *testing.T) {
	named, stranger := netip.MustParseAddr("2001:db8::1"), netip.MustParseAddr("2001:db8::2")
	for listen, public := range map[string]bool{":0": false, "[::]:0": true} {
		r := must(New(Config{Dir: t.TempDir(), Peers: []string{named.String()}}))
		must(0, r.listen(listen)) // and it is never started
		if !r.admits(named) || r.admits(stranger) != public || !r.LocalAddr().Addr().Is4() {
			t.Errorf("on %s it listens at %v, and admits its peer: %v, and a stranger: %v", listen, r.LocalAddr(), r.admits(named), r.admits(stranger))
		}
		must(0, r.Stop())
	}
}

func TestPairOfBeaconsShowsAThinPath(t *testing.T) {
	host, began := netip.MustParseAddr("10.9.0.2"), time.Now()
	for apart, want := range map[time.Duration]path{5 * time.Millisecond: plain, 350 * time.Millisecond: thin, time.Minute: plain} {
		var whole, firstLost paths
		for i, which := range []pairing{firstOfPair, secondOfPair} {
			d := must(parseDatagram(datagram{from: 1, pairing: which}.encode()))
			whole.timePair(host, d.pairing, began.Add(time.Duration(i)*apart))
			firstLost.timePair(host, secondOfPair, began.Add(time.Duration(i)*apart))
		}
		if whole.to(host) != want || firstLost.to(host) != plain {
			t.Errorf("%v apart, the path is %d, and without the first %d", apart, whole.to(host), firstLost.to(host))
		}
	}
}
