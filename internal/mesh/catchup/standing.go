package catchup

import (
	"time"

	"floodlight.example/floodlight/internal/mesh/inbox"
	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/retention"
	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/internal/support/mark"
)

const (
	// ManyMessages is more than are ever on their way to a node that keeps up.
	ManyMessages = 256
	// staleAge is the wait from which a message shows that there is a queue on its way, perhaps hops off.
	staleAge = 10 * time.Second
)

// standings is what neighbours tell each other of messages that no search would find.
//
// A node whose disk has failed forgets keys, so to be level with it proves nothing. It says that it is doubtful.
// A node that is not current says so too when it hears that, until it has searched a neighbour that vouches.
type standings struct {
	declining link.Set // links that have offered more than the node has room for
	doubting  bool
	bodiless  bool          // it has been found without a message that it has had
	stale     int           // messages in the latest run of stale ones
	staleAt   time.Duration // of the last of those
}

// linkStanding is one link's part in that.
type linkStanding struct {
	standing, toldStanding wire.Standing
	ordersTo               inbox.Cursor
	spentUntold            bool // some orders before that were left out
	missedMore             bool // it has said so, and no search of it has begun since
}

// OnStanding takes a neighbour's standing.
func (c *CatchUp) OnStanding(s link.Slot, payload []byte) (err error) {
	l, was := &c.slots[s], c.slots[s].standing
	if l.standing, err = wire.ParseStanding(payload); l.standing.Flags&wire.Doubtful != 0 && c.Away() {
		c.current = false
	}
	l.missedMore = l.missedMore || l.standing.Flags&wire.MissedMore != 0
	if c.Changed = true; (l.standing.Flags|l.toldStanding.Flags)&wire.Short != 0 {
		c.tellStanding(s)
		c.pipes.OnStanding(s, was, l.standing)
		c.working.Put(s, true)
	}
	return err
}

// reviewDoubt works out whether the node has only doubtful sources.
func (c *CatchUp) reviewDoubt() {
	vouched := false
	for s := range c.Up().All() {
		flags := c.slots[s].standing.Flags
		c.doubting = c.doubting || flags&wire.Doubtful != 0
		vouched = vouched || flags&wire.Vouching != 0 && c.searched.Has(s)
	}
	c.doubting = c.doubting && !c.current && !vouched && c.Up() != 0
}

func (c *CatchUp) tellStandings() {
	for s := range c.Up().All() {
		c.tellStanding(s)
	}
}

// tellStanding tells a neighbour of any change, and of its queue when that has halved or doubled.
func (c *CatchUp) tellStanding(s link.Slot) {
	l := &c.slots[s]
	now := l.toldStanding
	if queued := c.heldUpFor(s); queued < ManyMessages/4 {
		now.Queued = 0
	} else if queued >= max(ManyMessages, 2*now.Queued) || queued <= now.Queued/2 {
		now.Queued = queued
	}
	if c.ferriesFor(s) { // or it would say that it is current
		now.Queued = max(now.Queued, 1)
	}
	switch now.Flags = 0; {
	case c.doubting || c.holdings.SpillForgotten() != (retention.Forgotten{}):
		now.Flags = wire.Doubtful
	case c.current && l.standing.Flags&wire.Doubtful != 0:
		now.Flags = wire.Vouching
	}
	if c.declining.Has(s) {
		now.Flags |= wire.Declining
	}
	if c.declining != 0 || c.bodiless || l.toldStanding.Flags&wire.Short != 0 || c.holdings.Short() {
		now.Flags, now.Hidden = now.Flags|wire.Short, c.hiddenFrom(s)
	}
	if now != l.toldStanding || c.untold.Has(s) {
		if l.toldStanding = now; c.untold.Has(s) {
			now.Flags |= wire.MissedMore
		}
		c.untold.Put(s, false)
		c.Queue.Control(s, wire.TypeStanding, wire.AppendStanding(nil, now))
	}
}

// hiddenFrom is the stamp, for each kind, below which a search of this node may not show what its other links have.
func (c *CatchUp) hiddenFrom(asker link.Slot) (below [2]uint64) {
	for kind, span := range c.holdings.Outlook().Forgotten {
		below[kind] = max(span.To, c.unnotedBelow[kind])
		for s := range (c.Up() &^ link.Only(asker)).All() {
			below[kind] = max(below[kind], c.slots[s].standing.Hidden[kind])
		}
	}
	return below
}

// heldUpFor is about how many messages wait on their way to a neighbour. Over a bridge that takes in those that
// are still on their way to this node. But what a search has found for a full node, the neighbour may have had for long.
func (c *CatchUp) heldUpFor(s link.Slot) int {
	waiting := 0
	if c.Tree.Bridges().Has(s) && c.current && (c.lacking == 0 || !c.lacking.Has(s) && c.HasRoom() && mark.On("held-up-finds")) {
		if waiting = c.queuedForIt(c.Up() &^ link.Only(s)); c.Puller.Outstanding(s) == 0 {
			waiting = max(waiting, c.Puller.Missing())
		}
	}
	return waiting + c.Queue.Queued(s)
}

// noteStale takes the age of a new message that no search had found.
func (c *CatchUp) noteStale(age time.Duration) {
	if age < staleAge {
		return
	}
	if c.Now > c.staleAt+time.Second {
		c.stale = 0
	}
	c.stale, c.staleAt = c.stale+1, c.Now
}

// outrun reports whether messages come faster than the node, or the way to it, can take them.
func (c *CatchUp) outrun() bool {
	return c.queuedForIt(c.Up()) > 0 || c.Puller.Missing() >= ManyMessages/8 && c.flow.Fetching() >= time.Second ||
		c.Puller.Missing() >= 4*ManyMessages || c.stale >= ManyMessages/4 && c.Now <= c.staleAt+time.Second
}

func (c *CatchUp) queuedForIt(on link.Set) (most int) {
	for s := range on.All() {
		most = max(most, c.slots[s].standing.Queued)
	}
	return most
}

// Standing is what a neighbour last said of itself.
func (c *CatchUp) Standing(s link.Slot) wire.Standing { return c.slots[s].standing }

// StandingTold is what the node last told a neighbour.
func (c *CatchUp) StandingTold(s link.Slot) wire.Standing { return c.slots[s].toldStanding }

// LeaveUntold has a neighbour told to search again, in the place of announcements that it has no room for.
func (c *CatchUp) LeaveUntold(s link.Slot) { c.untold.Put(s, true) }
