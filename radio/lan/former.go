package lan

import (
	"net/netip"
	"slices"
	"sync"
	"time"
)

// A switch can stop passing multicast while links hold. So a radio that hears no group asks at the places where its
// last links were, once it has stopped hearing them.
const (
	mostFormer = 8
	// formerTicks spaces those questions, well within the scans that a node remembers a neighbour for.
	formerTicks = 4
	// formerSilence is longer than any gap between the beacons of a neighbour that is heard.
	formerSilence = 10 * time.Second
)

type former struct {
	mu     sync.Mutex
	places []place // the latest last
}

type place struct {
	at      netip.AddrPort
	heardAt time.Time // in any way but by asking
}

func (f *former) linked(at netip.AddrPort) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.places = slices.DeleteFunc(f.places, func(p place) bool { return p.at == at })
	f.places = append(f.places[max(len(f.places)+1-mostFormer, 0):], place{at, time.Now()})
}

// heard notes a beacon that came to a group, or asked for an answer.
func (f *former) heard(at netip.AddrPort) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for i := range f.places {
		if f.places[i].at == at {
			f.places[i].heardAt = time.Now()
		}
	}
}

func (f *former) silent() (places []netip.AddrPort) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, p := range f.places {
		if time.Since(p.heardAt) >= formerSilence {
			places = append(places, p.at)
		}
	}
	return places
}
