package catchup

import (
	"time"

	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/wire"
)

// currency decides when a node may say that it is current.
//
// To be level with a neighbour proves little while that one is still fetching. So a node that has just
// started, or has lost messages, waits until it has searched all its neighbours and none of them says so.
type currency struct {
	current       bool
	searched      link.Set // to the end, and fetched from, since the node last lost messages
	lacking       link.Set // links whose search has found messages that have not all come
	fetchingPeers link.Set
	toldFetching  link.Set // links whose adverts say that this node is fetching
}

// ToCome is about how many messages the node has yet to get.
func (c *CatchUp) ToCome() int {
	unlisted := 0
	for s := range c.Up().All() {
		unlisted = max(unlisted, c.slots[s].session.Likely())
	}
	unlisted = int(min(int64(unlisted), max(c.roomLeft(c.holdings.Outlook().Keeps), 0)))
	return unlisted + max(c.Puller.Missing(), c.Unavailable(), c.pipes.ToCome(), c.queuedForIt(c.Up()))
}

// ReviewCurrency works out whether the node has become current, and whom to tell that more is coming.
func (c *CatchUp) ReviewCurrency() {
	const joinsBy = 2 * time.Second // a link that is new, or has stalled, is on the tree by then if it is going to be
	up, wasCurrent := c.Up(), c.current
	sources, unfinished := c.lacking, c.Views.Unfinished(c.Now)
	c.current = c.current && !unfinished
	c.reviewDoubt()
	if !c.current {
		awaited := up.Where(func(s link.Slot) bool { return c.State(s) != Level })
		sources |= awaited
		for s := range c.believed().All() {
			awaited.Put(s, true)
			// The word is passed on along the tree alone, or it would go round a cycle and keep itself alive.
			l := &c.slots[s]
			if (c.Tree.Branches() | c.links.Silent()).Has(s) {
				l.branchAt = c.Now
			}
			if _, linkedAt := c.Views.Peer(s); c.Now < max(linkedAt, l.branchAt)+joinsBy {
				sources.Put(s, true)
			}
		}
		c.current = up != 0 && awaited == 0 && !c.doubting && !unfinished
		c.tellStandings()
	}
	told := c.toldFetching
	if c.toldFetching = 0; sources.Len() > 1 {
		c.toldFetching = up
	} else if sources != 0 {
		c.toldFetching = up &^ sources
	}
	for s := range (told &^ c.toldFetching).All() { // an advert would overtake what the node has just fetched
		c.toldFetching.Put(s, c.Queue.Queued(s) > 0 || c.broadcast.HasOldNews())
	}
	if !wasCurrent { // otherwise the next heartbeat will do
		c.Tree.Owe(told ^ c.toldFetching)
	}
}

// believed is the neighbours that say that they are fetching, and are new or have had old messages to show for it.
func (c *CatchUp) believed() (links link.Set) {
	const believeFor = 30 * time.Second
	for s := range c.fetchingPeers.All() {
		_, linkedAt := c.Views.Peer(s)
		links.Put(s, c.Now < max(linkedAt, c.broadcast.BacklogAt())+believeFor)
	}
	return links
}

// SearchForLosses has every link searched afresh, since the disk has lost messages.
func (c *CatchUp) SearchForLosses() {
	if drops := c.store.Drops(); drops != c.drops {
		c.drops = drops
		c.recallAfresh()
	}
	c.pipes.Lost()
	c.CallAfresh()
	c.Views.Lost(c.Now)
	c.suspect, c.current, c.searched = c.Up(), false, 0
}

// Abreast reports whether the node has lately been level with a neighbour, and no search has found more since.
func (c *CatchUp) Abreast() bool { return !c.Away() && c.lacking == 0 }

// Unlisted is how many keys the searches of the links that it is behind have yet to list, and when the first is due.
func (c *CatchUp) Unlisted() (count int, due time.Duration) {
	due = link.Never
	for s := range c.Behind().All() {
		if count = max(count, c.slots[s].session.Expected()); c.lacking.Has(s) {
			due = min(due, c.slots[s].searchedAt+wire.BacklogFor)
		}
	}
	return count, due
}
