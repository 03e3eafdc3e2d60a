package catchup

import (
	"time"

	"floodlight.example/floodlight/internal/mesh/holdings"
	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/retention"
	"floodlight.example/floodlight/internal/mesh/wire"
)

// Keep stores a relayed message of some age, on the disk if it can, and reports whether it is news to forward.
// One that the node may have handed over before, or that only passes through it, is carried instead.
func (c *CatchUp) Keep(from link.Slot, m *message.Message, age time.Duration) (news bool) {
	c.holdings.NoteCameBy()
	if c.board(m) && (c.holdings.Had(m.Key) || age >= wire.FreshFor && c.Puller.Asked(m.Key) == 0) {
		return false
	}
	called := c.pipes.Arrived(m.Key, age)
	searched := called || c.Puller.Searched(m.Key)
	if c.working.Put(from, c.working.Has(from) || called); !searched {
		c.noteStale(age)
	}
	late, outlook := searched || age >= wire.FreshFor, c.store.Outlook()
	// The store shows one that it doubts, and does not hand it over.
	mayRepeat := outlook.MayRepeat(m) && (late || !outlook.Senders.Doubts(retention.SentOf(m)))
	// One that it has carried may have become worth its room since.
	if news = !c.holdings.Carries(m.Key) || searched && c.HasUseFor(m.Key); c.pipes.Pass(from, m, age) {
		news = !mayRepeat && (searched || !late || c.HasUseFor(m.Key) && c.MayFetch(m.Kind())) && !c.holdings.Had(m.Key)
	}
	owed, order := c.owed.Remove(m.Key), c.orders.Remove(m.Key) // even if it is only carried
	order = c.wasNamed(m.Key) || order
	if !news || mayRepeat {
		c.holdings.Carry(m)
	} else {
		if c.noteFetched(m, late); age >= wire.FreshFor {
			c.noteSecondHand(from, m)
		}
		late = late || age+c.presence.Unread() >= wire.FreshFor // or its arrival would date it
		c.holdings.Put(m, holdings.Arrival{Fresh: age < wire.FreshFor, Late: late, Owed: owed, Order: order})
	}
	if !news {
		c.Puller.Arrived(c.Now, from, m)
	} else if age >= wire.FreshFor {
		c.pipes.Stir()
	}
	return news
}

// Repeats reports whether the node has no need of a message of this age. Where it has forgotten its keys,
// that is any that it may have had, unless it is live or the node has asked for it.
func (c *CatchUp) Repeats(m *message.Message, age time.Duration) bool {
	if c.pipes.Awaits(m.Key) || c.ferry.awaits(m.Key) {
		return false
	}
	return c.holdings.Had(m.Key) || age%wire.FloodAge >= wire.FreshFor && c.Puller.Asked(m.Key) == 0 &&
		(c.store.Outlook().MayRepeat(m) || c.holdings.SpillForgotten().Has(m.Key))
}
