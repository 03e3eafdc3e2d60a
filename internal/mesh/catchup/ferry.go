package catchup

import (
	"slices"
	"time"

	"floodlight.example/floodlight/internal/mesh/gossip"
	"floodlight.example/floodlight/internal/mesh/keyset"
	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/part"
	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/radio"
)

// A full hub with one slot is never linked to both ends of a pipe. So it is a ferry: in one phone's turn it takes the
// next stretch of that phone's history into memory, and in their turns it offers that to the phones with room.

const (
	// mostFerried leaves room for live messages among those that the node carries.
	mostFerried = 1536
	// An offer is taken to be of no more use once it has drawn no want for offerFor longer than it should.
	offerFor = time.Second
	// An unloading holds its link for up to unloadFor, since it must begin again on the next.
	unloadFor = 15 * time.Second
	// summonEvery spaces the calls for turns that have not come.
	summonEvery = 10 * time.Second
)

// ferry is that. Only a node with one slot has it.
type ferry struct {
	docks    map[radio.Addr]*dock
	load     []*message.Message
	summonAt time.Duration
	crossing
}

// dock is what it keeps for one phone.
type dock struct {
	place   wire.Place // up to which its history has been loaded
	run     uint32     // differs at each of its starts
	drained bool       // that was the end
	again   bool       // a phone has come since the start was loaded
	room    bool
	owed    bool // it has yet to take what it lacks of the load
}

// crossing is the present link's part.
type crossing struct {
	met, greeted, loading, listing, ended bool
	awaited                               map[message.Key]bool
	page                                  *wire.Arrivals // that listed those
	offered, wanted                       bool
	stirredAt                             time.Duration
	asking                                bool // whether it is behind
	behind                                bool // it has said so since the last offer
}

// waiting reports whether any phone that takes turns, other than one, is as described.
func (c *CatchUp) waiting(but *dock, is func(*dock) bool) bool {
	for addr, d := range c.ferry.docks {
		if d != but && is(d) && c.Views.Apart(addr) {
			return true
		}
	}
	return false
}

func (d *dock) hasRoom() bool { return d.room }
func (d *dock) isOwed() bool  { return d.owed }
func (d *dock) hasMore() bool { return !d.drained || d.again }

// dockOf is that of a link, once the two have searched each other. A newcomer with room has every history go round again.
func (c *CatchUp) dockOf(s link.Slot) *dock {
	f := c.ferry
	peer, _ := c.Views.Peer(s)
	if f.docks[peer] == nil {
		if f.docks == nil || len(f.docks) == mostRecalled {
			f.docks = map[radio.Addr]*dock{}
		}
		f.docks[peer] = new(dock)
	}
	d, room := f.docks[peer], c.slots[s].standing.Flags&wire.Short == 0
	if room && !d.room {
		for _, other := range f.docks {
			other.again = other.again || other != d && other.place != wire.Place{}
		}
	}
	if d.room = room; !f.met {
		f.met, d.drained = true, false
	}
	return d
}

// workOnFerry unloads, loads, and then calls the next phone in.
func (c *CatchUp) workOnFerry() {
	const s = 0
	f := c.ferry
	if f == nil || !c.level.Has(s) || !c.holdings.Short() {
		return
	}
	d, busy := c.dockOf(s), true
	switch {
	case !f.greeted && !c.mute(s):
		if c.slots[s].recallOut == nil { // for nothing but its run
			f.listing = true
			c.askRecall(s, wire.Recall{})
		}
	case d.owed:
		c.unload(s, d)
	case f.loading || !f.ended && !c.waiting(d, (*dock).isOwed) && c.waiting(d, (*dock).hasRoom):
		c.loadFrom(s, d)
	default:
		busy = false
	}
	if busy {
		c.pipes.Use(s, 2*part.ShortestTick)
		c.TickSoon()
		f.summonAt = 0
	} else if c.Now >= f.summonAt && (c.waiting(d, (*dock).isOwed) || d.room && c.waiting(d, (*dock).hasMore)) {
		c.Views.Summon()
		f.summonAt, c.Changed = c.Now+summonEvery, true
	}
}

// unload offers the load again and again, until the phone says that it lacks none of it.
// An offer that draws no want says the same.
func (c *CatchUp) unload(s link.Slot, d *dock) {
	f := c.ferry
	if c.theyCaughtUp.Has(s) && c.showsLoad() {
		d.owed = false
		return
	}
	if f.behind {
		if c.Now >= f.stirredAt+part.ShortestTick {
			c.askBehind(s)
		}
		return
	}
	if c.Queue.Queued(s) > 0 && f.wanted {
		f.stirredAt = c.Now
	}
	var oldStatus gossip.Lane
	dueAt := f.stirredAt + offerFor + c.broadcast.PullWait(c.Now, s, oldStatus) + c.Queue.LinkAirtime(s, len(f.load)*part.KeyBytes)
	if f.offered && (c.Now < dueAt || !c.links.AliveSince(s, dueAt)) {
		return
	}
	if f.offered && !f.wanted {
		d.owed = false
		return
	}
	var keys []message.Key
	for _, m := range f.load {
		c.holdings.Carry(m)
		keys = append(keys, m.Key)
	}
	for some := range slices.Chunk(keys, wire.MaxKeys) {
		c.Queue.Control(s, wire.TypeHaveOld, wire.AppendKeys(nil, some))
	}
	f.offered, f.wanted, f.stirredAt = true, false, c.Now
	c.askBehind(s)
}

// showsLoad reports whether a search of the node finds all of the load, as it does one of live messages.
func (c *CatchUp) showsLoad() bool {
	forgotten := c.holdings.Outlook().Forgotten
	return !slices.ContainsFunc(c.ferry.load, func(m *message.Message) bool { return forgotten.Has(m.Key) || !c.store.Serves(m.Key) })
}

func (c *CatchUp) askBehind(s link.Slot) {
	if !c.ferry.asking {
		c.ferry.asking = true
		c.Queue.Control(s, wire.TypeFlow, []byte{byte(wire.FlowAskBehind)})
	}
}

// OnBehind takes the reply. A phone that has stopped fetching may have given up, so it gets another offer.
func (c *CatchUp) OnBehind(s link.Slot, behind bool) {
	f, d := c.ferry, c.knownDock(s)
	if d == nil || !f.asking {
		return
	}
	if !behind {
		d.owed, f.offered = d.owed && f.behind, false
	}
	f.asking, f.behind, f.stirredAt = false, behind, c.Now
	c.workOnFerry()
}

// Unloading reports whether a link's turn has to last.
func (c *CatchUp) Unloading(s link.Slot) bool {
	_, linkedAt := c.Views.Peer(s)
	d := c.knownDock(s)
	return d != nil && d.owed && c.ferry.offered && c.Now < linkedAt+unloadFor
}

// knownDock is that of a link, or nil.
func (c *CatchUp) knownDock(s link.Slot) *dock {
	if c.ferry == nil {
		return nil
	}
	peer, _ := c.Views.Peer(s)
	return c.ferry.docks[peer]
}

// NoteWant takes word that a neighbour has asked for messages.
func (c *CatchUp) NoteWant() {
	if f := c.ferry; f != nil {
		f.wanted, f.stirredAt = true, c.Now
	}
}

// loadFrom asks for the next page of a phone's arrivals, once those of the last have come.
func (c *CatchUp) loadFrom(s link.Slot, d *dock) {
	f, l := c.ferry, &c.slots[s]
	if !f.loading {
		f.loading, f.load, f.stirredAt = true, nil, c.Now
		for _, other := range f.docks {
			other.room, other.owed = other.room && !other.owed, false // one that is away comes back as a newcomer
		}
	}
	stalled := c.Now > f.stirredAt+AnswerTimeout
	if (len(f.awaited) > 0 || l.recallOut != nil) && !stalled {
		return
	}
	if f.page != nil && !stalled {
		stalled = f.page.More && f.page.Next == d.place // as when its disk cannot read
		d.place, d.drained, f.page = f.page.Next, !f.page.More, nil
	}
	if d.drained && d.again {
		d.place, d.drained, d.again = wire.Place{}, false, false
	}
	if stalled || d.drained || len(f.load) >= mostFerried {
		f.loading, f.ended = false, true
		return
	}
	f.listing, f.stirredAt = true, c.Now
	c.askRecall(s, wire.Recall{Deep: true, From: d.place, Spans: [2]keyset.Span{keyset.OfKind(message.Status, 0), keyset.OfKind(message.SOS, 0)}})
}

// takePage takes the reply.
func (c *CatchUp) takePage(s link.Slot, a wire.Arrivals) {
	f := c.ferry
	if d := c.dockOf(s); !f.greeted { // one that has restarted may have lost some, and so is a newcomer
		f.greeted, f.listing, d.run, d.room = true, false, a.Next.Run, d.room && d.run == a.Next.Run
		return
	}
	f.listing, f.page, f.awaited, f.stirredAt = false, &a, map[message.Key]bool{}, c.Now
	for _, key := range a.Keys {
		f.awaited[key] = true
	}
	lacked := slices.DeleteFunc(slices.Clone(a.Keys), func(key message.Key) bool {
		m := c.holdings.Get(key)
		return m != nil && c.board(m)
	})
	for some := range slices.Chunk(lacked, wire.MaxKeys) {
		c.Queue.Control(s, wire.TypeWant, wire.AppendKeys(nil, some))
	}
}

func (f *ferry) awaits(key message.Key) bool { return f != nil && f.awaited[key] }

func (f *ferry) denied(keys []message.Key) {
	for _, key := range keys {
		if f.awaits(key) {
			delete(f.awaited, key)
		}
	}
}

// board reports whether a message was awaited, and adds it to the load if so.
func (c *CatchUp) board(m *message.Message) bool {
	f := c.ferry
	if !f.awaits(m.Key) {
		return false
	}
	if len(f.load) == 0 {
		peer, _ := c.Views.Peer(0)
		for addr, d := range f.docks {
			d.owed = d.room && addr != peer
		}
	}
	delete(f.awaited, m.Key)
	f.load, f.stirredAt = append(f.load, m), c.Now
	c.working.Put(0, c.working.Has(0) || len(f.awaited) == 0)
	return true
}

// ferriesFor reports whether a neighbour may lack messages that the node has yet to bring it.
func (c *CatchUp) ferriesFor(s link.Slot) bool {
	d := c.knownDock(s)
	return d != nil && d.room && (d.owed || c.waiting(d, (*dock).hasMore))
}
