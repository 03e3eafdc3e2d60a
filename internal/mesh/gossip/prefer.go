package gossip

import (
	"slices"
	"sort"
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

// Advance has old messages fetched from a link in this order, ahead of all that a search has found there. They go
// behind those that were advanced before, unless they are to be foremost.
func (p *Puller) Advance(s link.Slot, keys []message.Key, foremost bool) {
	for kind := range message.SOS + 1 {
		var front []offer
		for _, key := range keys {
			if key.Kind() == kind {
				p.noteHolder(s, key, Found)
				front = append(front, offer{key: key})
			}
		}
		if len(front) == 0 {
			continue
		}
		q := p.queues(s, laneOf(kind, Found))
		if !foremost {
			earlier := make([]offer, q.advanced())
			for i := range earlier {
				earlier[i] = q.offered.Pop()
			}
			front = slices.Concat(earlier, front)
		}
		for _, o := range slices.Backward(front) {
			q.offered.PushFront(o)
		}
		q.filling, p.due = true, 0
	}
}

// advanced counts the offers at the front that wait for nothing.
func (q *queues) advanced() int {
	return sort.Search(q.offered.Len(), func(i int) bool { return q.offered.At(i).at > 0 })
}

// Advanced is how many of those a link has yet to be asked for.
func (p *Puller) Advanced(s link.Slot) int {
	if !p.active.Has(s) {
		return 0
	}
	q := p.sources[s].lanes
	return q[laneOf(message.SOS, Found)].advanced() + q[laneOf(message.Status, Found)].advanced()
}

// Awaits reports whether some link has offered a message that has not come.
func (p *Puller) Awaits(key message.Key) bool {
	_, absent := p.absent[key]
	return absent
}
