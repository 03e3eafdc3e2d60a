// Package catchup finds out what a node lacks, and who has it. It searches each link with package
// reconcile, chooses what to fetch and keep, and is the only source of "current" (state.go).
package catchup

import (
	"time"

	"floodlight.example/floodlight/internal/mesh/gossip"
	"floodlight.example/floodlight/internal/mesh/holdings"
	"floodlight.example/floodlight/internal/mesh/inbox"
	"floodlight.example/floodlight/internal/mesh/keyset"
	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/link/liveness"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/part"
	"floodlight.example/floodlight/internal/mesh/pipe"
	"floodlight.example/floodlight/internal/mesh/presence"
	"floodlight.example/floodlight/internal/mesh/retention"
	"floodlight.example/floodlight/internal/mesh/wire"
)

type (
	// Broadcast is what it needs of package broadcast.
	Broadcast interface {
		BacklogAt() time.Duration
		HasOldNews() bool
		Offered(s link.Slot, keys []message.Key, word gossip.Word) (wanted int)
		PullWait(now time.Duration, s link.Slot, lane gossip.Lane) time.Duration
		Serve(s link.Slot, keys []message.Key) error
		TellAges(s link.Slot, keys []message.Key, worthTelling time.Duration)
	}
	// Flow is what it needs of package flow.
	Flow interface {
		Fetching() time.Duration
		MaySearchStatus() bool
		MeanBytes() float64
		Rests(s link.Slot) bool
		SOSOnly() bool
	}
	// Admission is what it needs of package admission.
	Admission interface {
		Risk() time.Duration
	}
	// Custody is what it needs of package custody.
	Custody interface {
		ReviewUnheard() bool
	}
	// Store is what it needs of an inbox.Store.
	Store interface {
		keyset.Ordered
		Drops() uint64
		Had() keyset.Set
		Lacking(in keyset.Span) int
		Miss(keys []message.Key)
		MissedBelow(key message.Key, most int, to []message.Key) []message.Key
		Orders(from inbox.Cursor) (keys, spent []message.Key, next inbox.Cursor)
		Outlook() retention.Outlook
		Serves(key message.Key) bool
		SignsAs(origin []byte) bool
		Try(reads func()) error
	}
)

// CatchUp is one node's.
type CatchUp struct {
	*part.Base
	slots []slot
	progress
	currency

	store     Store
	holdings  *holdings.Holdings
	pipes     *pipe.Pipes
	links     *liveness.Table
	presence  *presence.Presence
	broadcast Broadcast
	flow      Flow
	admission Admission
	custody   Custody

	missing
	heeding
	checks
	recalls
	standings
	looseEnds
	ferry *ferry
}

// New returns that of a node which has just started, and so is not current.
func New(
	base *part.Base, slots int, store Store, ranker Ranker,
	links *liveness.Table, presence *presence.Presence, holdings *holdings.Holdings,
	broadcast Broadcast, flow Flow, admission Admission, custody Custody, pipes *pipe.Pipes,
) CatchUp {
	var f *ferry
	if slots == 1 {
		f = new(ferry)
	}
	return CatchUp{
		ferry: f, heeding: heeding{ranker: ranker},
		Base: base, slots: make([]slot, slots), store: store,
		links: links, presence: presence, holdings: holdings,
		broadcast: broadcast, flow: flow, admission: admission, custody: custody, pipes: pipes,
	}
}

// Unlinked forgets a link, before the puller does. One that was Fetching leaves the node behind.
func (c *CatchUp) Unlinked(s link.Slot) {
	c.current = c.current && !c.fetchesFrom(s) && !c.awaitsRecall(s) && !c.pipes.Finding(link.Only(s))
	c.dropCheck(s)
	c.pipes.Unlinked(s)
	if c.slots[s] = (slot{}); c.ferry != nil {
		c.ferry.crossing = crossing{}
	}
	c.sets().Remove(s)
}

func (c *CatchUp) sets() link.Sets {
	return link.Sets{
		&c.level, &c.working, &c.unfinished, &c.suspect, &c.caughtUp, &c.theyCaughtUp,
		&c.searched, &c.lacking, &c.fetchingPeers, &c.toldFetching, &c.seeking, &c.declining, &c.unchecked, &c.mayHaveNews,
	}
}

// Named is the links that it keeps any state for.
func (c *CatchUp) Named() link.Set { return c.sets().Union() }

// Pulled follows a run of the puller, which may have room for more, or have finished.
func (c *CatchUp) Pulled() { c.working |= c.unfinished }

// HasWork reports whether Work is to be called.
func (c *CatchUp) HasWork() bool { return c.working != 0 }

// Advertise adds how far the node has got to an advert that is about to be sent.
func (c *CatchUp) Advertise(s link.Slot, advert *wire.Advert) {
	if c.caughtUp.Has(s) {
		advert.Flags |= wire.CaughtUp
	}
	if c.toldFetching.Has(s) {
		advert.Flags |= wire.Fetching
	}
}

// OnAdvert takes the same from the neighbour.
func (c *CatchUp) OnAdvert(s link.Slot, advert *wire.Advert) {
	if advert.Flags&wire.CaughtUp != 0 && !c.theyCaughtUp.Has(s) {
		c.theyCaughtUp.Put(s, true)
		c.working.Put(s, true)
	}
	c.fetchingPeers.Put(s, advert.Flags&wire.Fetching != 0)
}

// Compared is the links whose keys the node has once searched to the end.
func (c *CatchUp) Compared() link.Set { return c.level }

// CaughtUp is the links from which the node has once had all that the neighbour had.
func (c *CatchUp) CaughtUp() link.Set { return c.caughtUp }

// TheyCaughtUp is the neighbours that have said the same of this node.
func (c *CatchUp) TheyCaughtUp() link.Set { return c.theyCaughtUp }

// Lacking is the links whose search has found messages that have not all come.
func (c *CatchUp) Lacking() link.Set { return c.lacking }

// Unfinished is the links with a search, or its fetches, under way.
func (c *CatchUp) Unfinished() link.Set { return c.unfinished }

// Proven reports whether the node has been level with links that it trusts, and has not fallen behind since.
func (c *CatchUp) Proven() bool { return c.current }

// Serve sends a link some messages that the node holds.
func (c *CatchUp) Serve(s link.Slot, keys []message.Key) error { return c.broadcast.Serve(s, keys) }
