package gossip

import (
	"time"

	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/message"
)

// Prefer has a message fetched from a link at once, ahead of all its backlog, even if a search has put it in line there.
// It does not wait for the tree, since the backlog would fill the link meanwhile.
func (p *Puller) Prefer(now time.Duration, s link.Slot, key message.Key) {
	p.Offer(now, s, key, FoundFresh)
	if q := p.queues(s, laneOf(key.Kind(), FoundFresh)); q.offered.Len() < maxOffers {
		q.offered.PushFront(offer{key: key})
		p.due = 0
	}
}
