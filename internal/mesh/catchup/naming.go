package catchup

import (
	"slices"
	"time"

	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/wire"
)

// A search sees only kinds and clocks, so after hours it brings what is still in force among far more that is not.
// The host knows better. This is the holder's side of passing that on, and matters.go is the other.

const (
	// listSpacing is the least time between two lists for one link, since each may cost the host a second.
	listSpacing = 20 * time.Second
	// listKeptFor is how long a list outlasts the latest ask for it.
	listKeptFor = 10 * time.Minute
)

// Ranker knows which of a node's messages matter most.
type Ranker interface {
	// Rank asks for the matters that a neighbour may lack. The answer comes later, through Ranked.
	Rank(ticket uint64, lack wire.Lack)
}

// List gives the next matter at each call, until it has no more. One that it cannot read has no keys.
type List func() (m wire.Matter, more bool)

// naming is the list that one link is being given.
type naming struct {
	ticket    uint64 // zero if there is none
	since     uint32
	next      List // nil while the host has yet to give one
	pagesOwed int

	mayListAt, keptUntil time.Duration
}

// OnAskMatters takes a neighbour's ask for pages.
func (c *CatchUp) OnAskMatters(s link.Slot, payload []byte) error {
	ask, err := wire.ParseMattersAsk(payload)
	if err != nil || c.ranker == nil {
		return err
	}
	n := &c.slots[s].naming
	if ask.Afresh && c.Now >= n.mayListAt {
		c.tickets++
		*n = naming{ticket: c.tickets, since: ask.Since, mayListAt: c.Now + listSpacing}
		c.ranker.Rank(n.ticket, ask.Lack)
	}
	n.pagesOwed, n.keptUntil = ask.Pages, c.Now+listKeptFor
	c.working.Put(s, true)
	return nil
}

func (c *CatchUp) holdersOf(ticket uint64) link.Set {
	return c.Up().Where(func(s link.Slot) bool { return c.slots[s].naming.ticket == ticket })
}

// AwaitsRanking reports whether a ticket is still good.
func (c *CatchUp) AwaitsRanking(ticket uint64) bool { return c.holdersOf(ticket) != 0 }

// Ranked takes the host's list for a ticket.
func (c *CatchUp) Ranked(ticket uint64, list List) {
	for s := range c.holdersOf(ticket).All() {
		c.slots[s].naming.next = list
		c.working.Put(s, true)
	}
}

// nameMatters sends one page at a call, since each is read from the disk.
func (c *CatchUp) nameMatters(s link.Slot) {
	n := &c.slots[s].naming
	if n.pagesOwed == 0 || n.ticket != 0 && n.next == nil {
		return
	}
	if c.Queue.Open(s) {
		page := n.page()
		if n.pagesOwed--; page.Last {
			*n = naming{mayListAt: n.mayListAt}
		}
		c.Queue.Control(s, wire.TypeFlow, wire.AppendMatters(nil, page))
		c.WakeBy(c.Now + time.Millisecond)
	}
	c.working.Put(s, true)
}

func (n *naming) page() (page wire.Matters) {
	if n.ticket == 0 {
		return wire.Matters{Last: true}
	}
	for read := 0; read+wire.MaxMatterKeys <= wire.MaxKeys; {
		m, more := n.next()
		if !more {
			page.Last = true
			break
		}
		if read += max(m.Len(), 1); m.Len() <= wire.MaxMatterKeys && n.isNews(m) {
			page.List = append(page.List, m)
		}
	}
	return page
}

func (n *naming) isNews(m wire.Matter) bool {
	for _, key := range slices.Concat(m.Replies, m.Pleas) {
		if key.UnixSeconds() >= n.since {
			return true
		}
	}
	return false
}

// reviewNaming lets go of a list that the neighbour has stopped asking for.
func (c *CatchUp) reviewNaming(s link.Slot) {
	if n := &c.slots[s].naming; n.ticket != 0 && n.pagesOwed == 0 && c.Now > n.keptUntil {
		*n = naming{}
	}
}
