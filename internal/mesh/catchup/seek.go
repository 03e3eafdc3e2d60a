package catchup

import (
	"time"

	"floodlight.example/floodlight/internal/mesh/gossip"
	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/part"
	"floodlight.example/floodlight/internal/mesh/reconcile"
	"floodlight.example/floodlight/internal/mesh/wire"
)

// A search compares the keys that two nodes know of, so it cannot find a message that both know of
// and one has missed. A node that lacks some follows it with a seek: the same search, over only the
// keys that each has had, and only where it lacks any. Keys that nobody has then cost nothing.

// Answers that bring nothing take their part.VainShare of a link, and may run seekAhead of that.
const seekAhead = 10 * time.Second

// sought is one link's part.
type sought struct {
	seek   reconcile.Session
	seekAt time.Duration // when that share has paid for those so far
}

// workOnSeek begins a link's seek if one is due, and asks its next round.
func (c *CatchUp) workOnSeek(s link.Slot, mostKeys int) {
	l := &c.slots[s]
	if c.Now < l.seekAt-seekAhead {
		return
	}
	if c.seeking.Has(s) && l.seek.Idle() && !c.Puller.Behind(s) {
		if c.seeking.Put(s, false); c.Unavailable() > 0 {
			l.seek.Seek(func(r wire.Range) wire.Range { return reconcile.Around(c.Lacks(), r) })
		}
	}
	if l.seek.Idle() {
		return
	}
	if mostKeys = min(mostKeys, 8*wire.MaxKeys); !c.HasRoom() {
		mostKeys = min(mostKeys, wire.MaxKeys)
	}
	room := func(kind message.Kind) bool { return c.Puller.Room(s, kind) && c.MayFetch(kind) }
	l.seek.Ask(c.holdings.Stored(), room, mostKeys, func(ask wire.Part) { c.ask(s, ask) })
}

// takeSought takes an answer of so many bytes.
func (c *CatchUp) takeSought(s link.Slot, answer wire.Answer, bytes int) error {
	l := &c.slots[s]
	c.chargeSeek(s, bytes)
	for _, key := range answer.Keys {
		if !c.holdings.Had(key) && c.HasUseFor(key) {
			c.found(s, key)
			l.seekAt = c.Now
		}
	}
	return l.seek.Answered(c.holdings.Stored(), answer)
}

func (c *CatchUp) chargeSeek(s link.Slot, bytes int) {
	l := &c.slots[s]
	l.seekAt = max(l.seekAt, c.Now) + max(part.VainShare*c.Queue.LinkAirtime(s, bytes), part.LeastAnswerCost)
}

// found has a message fetched from a link, as if its search had found it.
func (c *CatchUp) found(s link.Slot, key message.Key) {
	c.Puller.Offer(c.Now, s, key, gossip.Found)
	c.lacking.Put(s, true)
	c.unfinished.Put(s, true)
}
