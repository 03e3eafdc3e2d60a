package lan

import (
	"net/netip"
	"sync"

	"floodlight.example/floodlight/radio"
)

// A neighbour is stranded if this machine's routes may miss it wherever it is heard, and it offers no second port. It may see
// nothing amiss: its subnet is the wider one, or this machine has that subnet twice. So it never hears strayGroup.
const (
	// strandedBeacons in a row are more than a neighbour sends before one by IPv6, or from a second port.
	strandedBeacons = 4
	mostStranded    = 1024
	// mostHails in a tick keep the datagrams that wait for an address on the wrong segment from filling a socket.
	mostHails = 16
)

// stranded finds such neighbours.
type stranded struct {
	mu       sync.Mutex
	suspects map[radio.Addr]*suspect
}

type suspect struct {
	at                   netip.AddrPort
	beacons, silentTicks int
}

// doubt notes a beacon from where the routes may not lead.
func (s *stranded) doubt(peer radio.Addr, at netip.AddrPort) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if p := s.suspects[peer]; p != nil {
		*p = suspect{at: at, beacons: min(p.beacons+1, strandedBeacons)}
	} else if len(s.suspects) < mostStranded {
		s.suspects[peer] = &suspect{at: at, beacons: 1}
	}
}

// clear notes a beacon from where a dial can go.
func (s *stranded) clear(peer radio.Addr) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.suspects, peer)
}

// tick returns where stranded neighbours have been heard since the last. In a crowd, the map's order makes it a random draw.
func (s *stranded) tick() (hail []netip.AddrPort) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for peer, p := range s.suspects {
		if p.silentTicks == 0 && p.beacons == strandedBeacons && len(hail) < mostHails {
			hail = append(hail, p.at)
		}
		if p.silentTicks++; p.silentTicks > strayTicks {
			delete(s.suspects, peer)
		}
	}
	return hail
}
