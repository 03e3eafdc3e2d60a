package gossip

import (
	"time"

	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/message"
)

// Searched reports whether a missing message is one that catch-up found.
func (p *Puller) Searched(key message.Key) bool { return p.absent[key].word.Searched() }

// Backlog is the most old or found messages of one kind that any link has offered and not yet sent.
func (p *Puller) Backlog(kind message.Kind) (most int) {
	for s := range p.active.All() {
		most = max(most, p.sources[s].backlog(kind))
	}
	return most
}

// Gone takes a neighbour's word that it has no body for a message. That is an answer, so the link keeps its
// standing. It reports whether another link has offered the message.
func (p *Puller) Gone(now time.Duration, s link.Slot, key message.Key) (elsewhere bool) {
	a, known := p.absent[key]
	if !known || !a.holders.Has(s) {
		return known
	}
	others := a.holders &^ link.Only(s)
	if a.askedOn == s {
		q := p.queues(s, a.lane)
		q.outstanding, q.servedAt, a.askedOn, p.due = q.outstanding-1, now, link.None, now
		for other := range others.All() {
			p.queues(other, a.lane).offered.PushFront(offer{key: key})
		}
	}
	p.disown(s, key, a)
	return others != 0
}
