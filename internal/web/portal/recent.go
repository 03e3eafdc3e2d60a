package portal

import (
	"slices"
	"sync"
)

// mostRecent is about how many callers are remembered.
const mostRecent = 10000

// recent has each caller's latest calls, as the full page has in her browser. The node itself lists only the open ones,
// and she must still read why one was closed.
type recent struct {
	mu           sync.Mutex
	newer, older map[string][]string // by pass
}

func (r *recent) of(pass string) []string {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.find(pass)
}

func (r *recent) find(pass string) []string {
	if ids, has := r.newer[pass]; has {
		return ids
	}
	return r.older[pass]
}

func (r *recent) add(pass, id string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	ids := r.find(pass)
	if r.newer == nil || len(r.newer) >= mostRecent {
		r.newer, r.older = map[string][]string{}, r.newer
	}
	if !slices.Contains(ids, id) {
		ids = slices.Concat([]string{id}, ids[:min(len(ids), mostWatched-1)])
	}
	r.newer[pass] = ids
}
