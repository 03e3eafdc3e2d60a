package catchup

import (
	"math"
	"time"

	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/message"
)

// What a node had before an absence may have been overtaken since. It cannot tell until it has the SOS that it missed,
// or all that a neighbour names as mattering. That is far sooner than it is current. This changes nothing that it does.

// secondHandFor is how long an old SOS from a neighbour that is still fetching suggests that more will follow.
const secondHandFor = 5 * time.Second

type checks struct {
	unchecked       link.Set // whose first search has yet to bring those
	mayHaveNews     link.Set // of those: the node was away, or has found old SOS there
	cutShort        bool     // a link that had some has ended
	secondHandUntil time.Duration
}

// Checking reports whether SOS that the node has missed may be on their way. It is false for a node with no Ranker.
func (c *CatchUp) Checking() bool {
	return c.mayHaveNews != 0 || c.cutShort || c.Now < c.secondHandUntil
}

func (c *CatchUp) beginCheck(s link.Slot) {
	c.unchecked.Put(s, c.ranker != nil)
	c.mayHaveNews.Put(s, c.ranker != nil && c.slots[s].returned)
}

// noteNews takes a key that a link's search has found, of a message that is not fresh.
func (c *CatchUp) noteNews(s link.Slot, key message.Key) {
	if c.unchecked.Has(s) && key.Kind() == message.SOS {
		c.mayHaveNews.Put(s, true)
	}
}

// noteSecondHand takes an old message that a link has brought.
func (c *CatchUp) noteSecondHand(from link.Slot, m *message.Message) {
	if c.ranker != nil && from != link.None && c.fetchingPeers.Has(from) && m.Kind() == message.SOS {
		c.secondHandUntil = c.Now + secondHandFor
	}
}

// reviewCheck follows each change in a link's search or fetches.
func (c *CatchUp) reviewCheck(s link.Slot) {
	if !c.unchecked.Has(s) || c.holdings.Spilling() {
		return
	}
	l := &c.slots[s]
	if l.heed.told && l.heed.waiting.Len()+len(c.named) == 0 ||
		!c.Puller.BehindOn(s, message.SOS) && l.session.Earliest(message.SOS) == math.MaxUint32 {
		c.unchecked.Put(s, false)
		c.mayHaveNews.Put(s, false)
		c.cutShort = false
	}
}

// dropCheck comes before a link's state is forgotten.
func (c *CatchUp) dropCheck(s link.Slot) {
	c.cutShort = c.cutShort || c.mayHaveNews.Has(s) && c.lacking.Has(s)
}
