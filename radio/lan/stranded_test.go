package lan

import (
	"net/netip"
	"testing"

	"floodlight.example/floodlight/radio"
)

var doubtful = netip.MustParseAddrPort("192.168.0.7:4747")

func TestANeighbourIsHailedOnlyWhileItIsHeardAndInNoBetterWay(t *testing.T) {
	s := stranded{suspects: map[radio.Addr]*suspect{}}
	hails := func(ticks int, hear func()) (sum int) {
		for range ticks {
			hear()
			sum += len(s.tick())
		}
		return sum
	}
	if sum := hails(20, func() { s.clear(1); s.doubt(1, doubtful) }); sum != 0 {
		t.Errorf("one that is also heard by IPv6 got %d hails", sum)
	}
	if sum := hails(20, func() { s.doubt(2, doubtful) }); sum != 20-strandedBeacons+1 {
		t.Errorf("a stranded one got %d hails", sum)
	}
	if sum := hails(strayTicks, func() {}); sum != 0 || len(s.suspects) != 0 {
		t.Errorf("those that have gone got %d hails, and %d are remembered", sum, len(s.suspects))
	}
}

func TestForgedBeaconsCostFewHailsAndLittleMemory(t *testing.T) {
	s := stranded{suspects: map[radio.Addr]*suspect{}}
	for peer := range radio.Addr(4 * mostStranded) {
		for range strandedBeacons {
			s.doubt(peer, doubtful)
		}
	}
	if hail := s.tick(); len(hail) != mostHails || len(s.suspects) != mostStranded {
		t.Errorf("%d are hailed, and %d remembered", len(hail), len(s.suspects))
	}
}
