package catchup

import (
	"maps"
	"math"
	"slices"
	"time"

	"floodlight.example/floodlight/internal/mesh/gossip"
	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/part"
	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/internal/support/fifo"
	"floodlight.example/floodlight/internal/support/mark"
)

// A node that finds itself far behind asks the neighbour what matters most, and fetches that first. The search goes on
// as ever, so a neighbour that lies changes only the order, and what a full node does with a share of its room.

const (
	// farBehind is the SOS that a link must list for that. Fewer come within seconds on any radio.
	farBehind = 128
	// Keys that bring nothing get one part in vainNames of the link.
	vainNames = 4
	// Matters may take one part in mattersShare of a disk that has no room for more history.
	mattersShare = 4
)

// heeding is what all links share of that.
type heeding struct {
	ranker  Ranker // nil if the node neither names matters nor asks for them
	tickets uint64
	heeded  int // messages that the present catch-up has fetched for that reason
	// named is those that are on their way. Like orders, they are fetched again if a busy disk has let them go.
	named map[message.Key]bool
	// No list has been had whole since the node lacked SOS from unheededFrom on. A full node notes their keys as missed,
	// so its next search would not show that.
	unheeded     bool
	unheededFrom uint32
}

// heed is the list that one link is giving.
type heed struct {
	lack      wire.Lack
	lacked    int // SOS that the link has listed, since the last list ended
	listing   bool
	listed    bool // one has been asked of the link
	told      bool // and it has given one, with some matters, as far as the node had room
	given     int  // matters
	pagesOwed int
	askAt     time.Duration
	gap       message.Key             // see noteGap
	waiting   fifo.Queue[wire.Matter] // for their replies
}

func (c *CatchUp) beginHeeding(s link.Slot) {
	if c.ranker == nil {
		return
	}
	if latest := c.holdings.Latest(message.SOS, 1); len(latest) > 0 && latest[0].Kind() == message.SOS {
		c.slots[s].heed.lack.Until = latest[0].UnixSeconds()
	}
}

// noteLacked takes a key that a link's search has found, and the node has not had.
func (c *CatchUp) noteLacked(s link.Slot, key message.Key) {
	if s == link.None || c.ranker == nil || key.Kind() != message.SOS {
		return
	}
	if h := &c.slots[s].heed; !h.listing {
		if h.lacked++; h.lacked == 1 || key.UnixSeconds() < h.lack.Since {
			h.lack.Since = key.UnixSeconds()
		}
	}
}

// noteGap takes a key that the node has passed over for now. If the rest of a search cannot all be kept, no older SOS is
// fetched ahead of it. The room might run out first, and calls whose ends were in the gap would be kept for good as open.
func (c *CatchUp) noteGap(s link.Slot, key message.Key, word gossip.Word) {
	l := &c.slots[s]
	if c.ranker != nil && word.Searched() && key.Kind() == message.SOS && l.heed.gap == (message.Key{}) &&
		int64(l.session.Expected()) > c.roomLeft(c.holdings.Outlook().Keeps) {
		l.heed.gap = key
	}
}

// KeepsCalls reports whether the node keeps for good those that seem open.
func (c *CatchUp) KeepsCalls() bool { return c.ranker != nil }

func (c *CatchUp) pastGap(s link.Slot, key message.Key) bool {
	return key.Kind() == message.SOS && key.Compare(c.slots[s].heed.gap) < 0 && mark.On("no-calls-past-a-gap")
}

// heeds reports whether a link is due to be asked for pages.
func (c *CatchUp) heeds(s link.Slot) bool {
	h := &c.slots[s].heed
	return (h.listing || h.lacked >= farBehind || c.unheeded && !h.listed && !c.HasRoom()) && h.pagesOwed == 0 && c.Now >= h.askAt
}

// heedMatters follows each change in a link's search or fetches.
func (c *CatchUp) heedMatters(s link.Slot) {
	h := &c.slots[s].heed
	c.advanceWaiting(s)
	if !c.heeds(s) || mark.Off("matters-first") {
		return
	}
	ask := wire.MattersAsk{Afresh: !h.listing}
	ask.Pages = min(1+int(answersTime/max(c.Queue.LinkAirtime(s, wire.MaxKeys*part.KeyBytes), time.Microsecond)), wire.MaxMatterPages)
	switch {
	case c.HasRoom() && !c.unfinished.Has(s): // it has everything
		h.listing, h.lacked, c.unheeded = false, 0, c.unheeded && !h.listing
		return
	case c.Puller.Advanced(s)+h.waiting.Len() >= ask.Pages*wire.MaxKeys, c.holdings.Spilling() && !c.holdings.SpillHasRoom():
		return
	case ask.Afresh:
		c.beginList(s)
	}
	ask.Lack, h.pagesOwed = h.lack, ask.Pages
	c.Queue.Control(s, wire.TypeFlow, wire.AppendMattersAsk(nil, ask))
}

func (c *CatchUp) beginList(s link.Slot) {
	h, since := &c.slots[s].heed, uint32(math.MaxUint32)
	if h.lacked > 0 {
		since = min(h.lack.Since, c.slots[s].session.Earliest(message.SOS))
	}
	if c.unheeded && !c.HasRoom() {
		since = min(since, c.unheededFrom)
	}
	if !c.unheeded || since < c.unheededFrom {
		c.unheeded, c.unheededFrom = true, since
	}
	h.lack.Since, h.lacked, h.listing, h.listed = since, 0, true, true
}

// OnMatters takes a page of a neighbour's list.
func (c *CatchUp) OnMatters(s link.Slot, payload []byte) error {
	page, err := wire.ParseMatters(payload)
	h := &c.slots[s].heed
	if err != nil || h.pagesOwed == 0 {
		return err
	}
	var first []message.Key
	vain := 0
	for _, m := range page.List {
		named := m.Len()
		if m.Over && !slices.ContainsFunc(m.Pleas, c.holdings.Had) {
			m = wire.Matter{}
		} else if m.Over {
			m.Pleas = nil
		}
		m.Replies, m.Pleas = c.lackedOf(m.Replies), c.lackedOf(m.Pleas)
		if c.heeded, vain = c.heeded+m.Len(), vain+named-m.Len(); len(m.Replies) == 0 {
			first = append(first, m.Pleas...)
		} else if first = append(first, m.Replies...); len(m.Pleas) > 0 {
			h.waiting.Push(m)
		}
	}
	c.advance(s, first, false)
	h.askAt = max(h.askAt, c.Now) + vainNames*c.Queue.LinkAirtime(s, vain*part.KeyBytes)
	h.given += len(page.List)
	if h.pagesOwed--; page.Last || !c.hasRoomForMatters() {
		h.told = h.given > 0 // a neighbour with no list says that it has none
		c.endList(s)
	}
	c.working.Put(s, true)
	return nil
}

func (c *CatchUp) endList(s link.Slot) {
	h := &c.slots[s].heed
	h.listing, h.pagesOwed, h.askAt = false, 0, c.Now+2*listSpacing
	if h.lack.Since <= c.unheededFrom {
		c.unheeded = false
	}
}

func (c *CatchUp) hasRoomForMatters() bool {
	keeps := c.holdings.Outlook().Keeps
	return c.roomLeft(keeps) > 0 || int64(c.heeded) < c.fits(keeps/mattersShare)
}

func (c *CatchUp) lackedOf(keys []message.Key) []message.Key {
	forgotten := c.holdings.Outlook().Forgotten
	return slices.DeleteFunc(keys, func(key message.Key) bool {
		if c.holdings.Spilled(key) {
			c.holdings.MarkOrder(key)
		}
		return forgotten.Has(key) || c.holdings.Had(key)
	})
}

// advanceWaiting has the pleas fetched whose replies have come. Any other link may be quicker than the one that was asked
// for those. If a reply is not coming, the pleas are left to the search.
func (c *CatchUp) advanceWaiting(s link.Slot) {
	var pleas []message.Key
	for waiting := &c.slots[s].heed.waiting; waiting.Len() > 0 && !slices.ContainsFunc(waiting.At(0).Replies, c.Puller.Awaits); {
		if m := waiting.Pop(); len(c.lackedOf(m.Replies)) == 0 {
			pleas = append(pleas, c.lackedOf(m.Pleas)...)
		}
	}
	c.advance(s, pleas, true)
}

func (c *CatchUp) advance(s link.Slot, keys []message.Key, foremost bool) {
	if len(keys) == 0 {
		return
	} else if c.named == nil {
		c.named = map[message.Key]bool{}
	}
	for _, key := range keys {
		c.named[key] = true
	}
	c.Puller.Advance(s, keys, foremost)
	c.lacking.Put(s, true)
	c.unfinished.Put(s, true)
}

// wasNamed takes a key whose message has come.
func (c *CatchUp) wasNamed(key message.Key) (named bool) {
	named = c.named[key]
	delete(c.named, key)
	return named
}

// reviewNamed forgets those that are not coming.
func (c *CatchUp) reviewNamed() {
	if maps.DeleteFunc(c.named, func(key message.Key, _ bool) bool { return !c.Puller.Awaits(key) }); len(c.named) == 0 {
		c.named = nil
	}
}
