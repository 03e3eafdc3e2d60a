package gatewayhost

import (
	"context"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/carry"
	"floodlight.example/floodlight/internal/gateway"
	"floodlight.example/floodlight/internal/mesh/message"
)

// mostFresh is how many of the messages that have waited for the modem go as news. Neighbours find the rest in history.
const mostFresh = 32

// owed is what has come to the node since its start or a fault, until the modem hears something.
type owed struct {
	settled bool
	count   int // with the packets that waited when the fault began
	newest  []message.Key
}

func (h *Host) watchOwed(ctx context.Context, from floodlight.Cursor) {
	for e, err := range h.Node.Follow(ctx, from) {
		if err != nil {
			return // so does each session
		}
		h.mu.Lock()
		settled := h.owed.settled
		if h.mu.Unlock(); settled {
			continue
		}
		if r := h.readEntry(e.Message); r.class < carry.Receipt && h.rank(r).Urgency < gateway.StayHome {
			h.mu.Lock()
			if o := &h.owed; !o.settled {
				o.count, o.newest = o.count+1, append(o.newest[max(0, len(o.newest)+1-mostFresh):], r.key)
			}
			h.mu.Unlock()
		}
	}
}

// offerOwed goes before offerHistory, since a gateway hails its neighbours only for news.
func (s *session) offerOwed() {
	s.mu.Lock()
	keys := s.owed.newest
	s.mu.Unlock()
	for _, key := range keys {
		if m := s.signed.Get(key); m != nil {
			s.arrived(s.read(m), 0)
		}
	}
}
