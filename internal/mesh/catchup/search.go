package catchup

import (
	"time"

	"floodlight.example/floodlight/internal/mesh/gossip"
	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/part"
	"floodlight.example/floodlight/internal/mesh/reconcile"
	"floodlight.example/floodlight/internal/mesh/retention"
	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/internal/support/fifo"
	"floodlight.example/floodlight/internal/support/mark"
	"floodlight.example/floodlight/internal/support/xp"
)

const (
	// recheckEvery spaces the searches that nothing has called for. They take the links in turn.
	recheckEvery = 20 * time.Second
	// A line that rests has one in each restingRecheck at most.
	restingRecheck = 5 * time.Minute
	// searchSpacing is the least time between two searches of one link.
	searchSpacing = time.Second
	// A search during a fetch lists again all that is still to come. That gets one part in relistShare of the link.
	relistShare = 20
	// AnswerTimeout closes a link that keeps its promise to be heard, but does not answer.
	AnswerTimeout = 30 * time.Second
	// A round of answers may take answersTime of a link. An SOS may have to wait behind it.
	answersTime = 250 * time.Millisecond
)

// slot is what catch-up keeps for one link.
type slot struct {
	session    reconcile.Session
	asks       fifo.Queue[wire.Part] // the neighbour's, not yet answered
	askedAt    time.Duration
	searchedAt time.Duration
	branchAt   time.Duration // when it was last on the tree or silent, with its neighbour fetching
	listed     int           // keys of messages that the last search was offered
	heardFrom  int           // what the link had brought when that began
	filling    bool          // see Filling
	recall
	sought
	linkStanding
	naming naming
	heed   heed
}

// progress is how far the searches have got. State sums it up for each link.
type progress struct {
	level        link.Set // links whose keys the node has searched to the end
	working      link.Set // links whose catch-up may have something to do
	seeking      link.Set // links that are due a seek
	unfinished   link.Set // links with a search, or its fetches, under way
	suspect      link.Set // links that may hold something which the node has lost track of
	caughtUp     link.Set // links from which the node has had all that the neighbour had
	theyCaughtUp link.Set
	presentUntil time.Duration // see Away
	recheckedAt  time.Duration
}

// Reconciled is the links of which each end has all that the other had when they linked.
func (c *CatchUp) Reconciled() link.Set { return c.caughtUp & c.theyCaughtUp }

// Away reports whether the node has not been level with any neighbour for so long that what it has missed is history.
// One that waits for its turn at a link, or mends a break, is not away.
func (c *CatchUp) Away() bool { return c.Now >= c.presentUntil }

// Linked starts on a new link.
func (c *CatchUp) Linked(s link.Slot) {
	if c.slots[s].returned = !c.current || c.Away(); c.ferry == nil { // a ferry needs its lists whole
		c.slots[s].untoldGivenUp = c.store.Outlook().Senders.Latest
	}
	c.oweDeep(s, c.store.Outlook().Forgotten != retention.Forgotten{})
	c.beginHeeding(s)
	c.beginCheck(s)
			if xp.Debug {
				println("search linked", int(c.Now.Seconds()))
			}
	c.tellStanding(s)
	c.startSearch(s)
	c.pipes.Linked(s)
}

func (c *CatchUp) startSearch(s link.Slot) {
	l := &c.slots[s]
	l.session.Start()
	l.searchedAt, l.listed, l.heardFrom, l.missedMore = c.Now, 0, c.links.BytesFrom(s), false
	l.recallDue, l.heed.gap = true, message.Key{}
	c.seeking.Put(s, true)
	c.suspect.Put(s, false)
	c.unfinished.Put(s, true)
	c.working.Put(s, true)
}

// Review starts the searches that are due.
func (c *CatchUp) Review() {
	up := c.Up()
	if c.searched != 0 {
		c.presentUntil = c.Now + wire.FreshFor
	}
	c.holdings.ReviewDisk()
	c.tellStandings()
	c.reviewMissing()
	c.reviewNamed()
	c.holdings.ReviewCarried()
	c.pipes.Review()
	c.Changed = c.Changed || !c.current && up != 0
	stalest := link.None
	for s := range up.All() {
		l := &c.slots[s]
		c.tellOrders(s)
		c.reviewNaming(s)
		c.working.Put(s, c.working.Has(s) || l.recallDue || l.recalling || !l.seek.Idle() || c.heeds(s))
		switch {
		case c.Now > l.askedAt+AnswerTimeout && c.owesAnswer(s),
			c.Now > l.recalledAt+AnswerTimeout && l.recalling && l.recallOut != nil:
			c.links.Drop(s)
		case !l.session.Idle():
		case c.searchDue(s):
			if xp.Debug {
				println("search due", int(c.Now.Seconds()))
			}
			c.startSearch(s)
		case c.flow.Rests(s) && c.Now < l.searchedAt+restingRecheck:
		case stalest == link.None || l.searchedAt < c.slots[stalest].searchedAt:
			stalest = s
		}
	}
	if stalest != link.None && c.Now >= max(c.recheckedAt, c.slots[stalest].searchedAt)+c.recheckSpacing() &&
		c.admission.Risk() < time.Second && (!c.Throttled() || c.Puller.Missing() < ManyMessages) {
		c.recheckedAt = c.Now
			if xp.Debug {
				println("search routine", int(c.Now.Seconds()))
			}
		c.startSearch(stalest)
	}
	c.recallDeep()
	c.workOnFerry()
	c.working |= c.unfinished | c.seeking
}

// recheckSpacing is longer under a backlog, when a search would list what is already queued. That gets a hundredth of the radio.
// A node that is short of room cannot wait, since each search also seeks what it has had to pass over.
func (c *CatchUp) recheckSpacing() time.Duration {
	spacing := c.Stretch(recheckEvery)
	if c.Medium.Crowded() && !c.Resting { // each takes a dozen bursts of everybody's air
		spacing *= 4
	}
	if c.HasRoom() && (c.lacking != 0 || c.Now < c.broadcast.BacklogAt()+recheckEvery/2) {
		const relisted = 4 * wire.MaxKeys
		spacing = max(spacing, min(c.Queue.Airtime(part.VainShare*relisted*part.KeyBytes), wire.MaxAge))
	}
	return spacing
}

// searchDue reports whether something has called for a search of a link, and it may begin. What the node has lost track of
// waits until the link has brought the rest. Keys that the neighbour has newly missed do not: a fetch may take minutes,
// and meanwhile neither this node nor those beyond it could count them. Nor does a search of a neighbour that is
// short of room: it may give up what it has offered, and then says no more of that.
func (c *CatchUp) searchDue(s link.Slot) bool {
	l := &c.slots[s]
	rested := c.Now - l.searchedAt - searchSpacing
	urgent := l.missedMore && mark.On("search-during-fetch") || c.Puller.Behind(s) && l.standing.Flags&wire.Short != 0 &&
		c.links.BytesFrom(s)-l.heardFrom >= l.listed*relistShare*part.KeyBytes // the path may be far slower than the radios
	return rested >= 0 && c.suspect.Has(s) && !c.Puller.Behind(s) ||
		urgent && rested >= time.Duration(l.listed)*c.Queue.LinkAirtime(s, relistShare*part.KeyBytes)
}

// OnAsk takes a question of a neighbour's search.
func (c *CatchUp) OnAsk(s link.Slot, payload []byte) error {
	ask, err := wire.ParseAsk(payload)
	if err != nil || c.slots[s].asks.Len() == reconcile.MaxAsks {
		return wire.ErrMalformed
	}
	c.slots[s].asks.Push(ask)
	c.working.Put(s, true)
	return nil
}

// OnAnswer takes the answer to an ask.
func (c *CatchUp) OnAnswer(s link.Slot, payload []byte) error {
	answer, err := wire.ParseAnswer(payload)
	if c.working.Put(s, true); err == nil && c.slots[s].seek.Waiting() {
		c.broadcast.Offered(s, nil, gossip.Found) // which uses up any ages
		return c.takeSought(s, answer, len(payload))
	}
	if err == nil {
		err = c.slots[s].session.Answered(c.holdings.Known(), answer)
	}
	if err != nil {
		return err
	}
	c.slots[s].filling = c.presence.Returning()
	c.slots[s].listed += len(answer.Keys)
	if c.broadcast.Offered(s, answer.Keys, gossip.Found) > 0 {
		c.lacking.Put(s, true)
	}
	return nil
}

// Work answers, asks, and notices the end of a search.
func (c *CatchUp) Work() {
	finished, known, forgotten := false, c.holdings.Known(), c.holdings.Outlook().Forgotten
	if len(c.denied) > 0 {
		c.tellDenied()
	}
	for s := range c.working.All() {
		l := &c.slots[s]
		if mark.On("recall") {
			c.workOnRecall(s)
		}
		c.answerAsks(s)
		c.working.Put(s, l.asks.Len() > 0 || l.theirRecall != nil)
		c.nameMatters(s)
		c.heedMatters(s)
		c.reviewCheck(s)
		if l.seek.Waiting() { // answers carry no number, so the searches take turns
			continue
		}
		room := func(kind message.Kind) bool {
			return c.Puller.Room(s, kind) && (kind == message.SOS || c.flow.MaySearchStatus())
		}
		for _, span := range forgotten {
			l.session.Skip(wire.RangeOf(span))
		}
		mostKeys := 1 + int(answersTime/max(c.Queue.LinkAirtime(s, part.KeyBytes), time.Microsecond))
		if c.Throttled() {
			mostKeys = min(mostKeys, wire.MaxKeys)
		}
		if l.session.Ask(known, room, mostKeys, func(ask wire.Part) { c.ask(s, ask) }); !l.session.Idle() {
			continue
		}
		c.level.Put(s, true)
		if c.workOnSeek(s, mostKeys); l.seek.Waiting() {
			continue
		}
		c.finishSearch(s)
		finished = finished || c.Reconciled().Has(s)
	}
	c.recallDeep()
	c.workOnFerry()
	if c.pipes.Work(); finished && c.Views.Hub(c.Now) {
		c.Views.Plan(c.Now) // the next turn can begin
		c.Changed = true
	}
}

func (c *CatchUp) owesAnswer(s link.Slot) bool {
	return c.slots[s].session.Waiting() || c.slots[s].seek.Waiting()
}

func (c *CatchUp) answerAsks(s link.Slot) {
	scratch := part.TakeScratch()
	defer scratch.Release()
	for asks := &c.slots[s].asks; asks.Len() > 0 && c.Queue.Open(s); asks.Pop() {
		ask, set := *asks.At(0), c.holdings.Shown(!c.theyCaughtUp.Has(s))
		if ask.Had {
			set = c.holdings.Stock()
		}
		if !c.Queue.Carries(s, ask.Lo.Kind()) {
			ask = reconcile.Barren
		}
		answer, gone, ok := c.answer(set, ask)
		if !ok {
			c.TickSoon()
			return
		}
		if len(gone) > 0 && !ask.Had {
			c.Queue.Control(s, wire.TypeGone, wire.AppendGone(scratch.Bytes[:0], wire.Gone{Listed: true, Keys: gone}))
		}
		c.broadcast.TellAges(s, answer.Keys, 0)
		c.Queue.Control(s, wire.TypeAnswer, wire.AppendAnswer(scratch.Bytes[:0], answer))
		if c.Throttled() && len(answer.Parts) > 0 { // to split a range is dear, so the next waits for another wake-up
			asks.Pop()
			return
		}
	}
}

// ask sends a link a question, which it must answer in time.
func (c *CatchUp) ask(s link.Slot, ask wire.Part) {
	var buffer [64]byte
	c.slots[s].askedAt = c.Now
	c.unfinished.Put(s, true)
	c.Queue.Control(s, wire.TypeAsk, wire.AppendAsk(buffer[:0], ask))
}

func (c *CatchUp) finishSearch(s link.Slot) {
	c.reviewCheck(s)
	if c.Puller.Behind(s) {
		return
	}
	c.unfinished.Put(s, false)
	if c.suspect.Has(s) {
		return
	}
	c.lacking.Put(s, false)
	c.searched.Put(s, true)
	c.presentUntil = c.Now + wire.FreshFor
	if c.Changed = c.Changed || !c.current; !c.caughtUp.Has(s) {
		c.caughtUp.Put(s, true)
		c.Tree.Owe(link.Only(s))
		c.Changed = true
	}
}

// Unserved notes that a link has not sent messages that it offered. It has to be searched again.
func (c *CatchUp) Unserved(s link.Slot, count int) {
	c.Views.Unserved(s, count)
	c.SearchAgain(link.Only(s))
}

// SearchAgain has some links searched again, once they have brought what they offered.
func (c *CatchUp) SearchAgain(links link.Set) { c.suspect |= links }

// Filling reports whether the node was back from an absence when a link's search last found something.
func (c *CatchUp) Filling(s link.Slot) bool { return c.slots[s].filling }
