package lan

import (
	"net/netip"
	"sync"
)

// resting is the links that may stay silent. No beacon goes directly to their far ends. It would tell them nothing,
// and on an idle line it would be most of the bytes.
type resting struct {
	mu    sync.Mutex
	links map[*carrier]bool
}

func (r *resting) put(c *carrier, on bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.links == nil {
		r.links = map[*carrier]bool{}
	}
	if r.links[c] = true; !on {
		delete(r.links, c)
	}
}

func (r *resting) at(far netip.AddrPort) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	for c := range r.links {
		if sameEndpoint(c.far, far) {
			return true
		}
	}
	return false
}
