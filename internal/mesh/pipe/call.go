package pipe

import (
	"cmp"
	"slices"
	"time"

	"floodlight.example/floodlight/internal/mesh/keyset"
	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/internal/support/mark"
)

// A call spreads through the phones that are pipes, and ends at those that are not. Each echoes it
// once all its other links have, with the best sources that they and it know of. So the caller
// gets one short list however large the mesh is, and knows when it is whole. A caller with room
// repeats a call whose echo was full, and gets the next sources, until it has heard of them all.

const (
	// mostCalls bounds those that are remembered of one link.
	mostCalls = 32
	// echoTimeout gives up on a link that is alive, and does not echo.
	echoTimeout = 10 * time.Second
)

// calls is the node's part in everybody's.
type calls struct {
	open []*call // those of the last wire.BacklogFor, the oldest first
	// A hub can join two phones only while both are linked. So it keeps the link of one caller, which
	// comes to have all that the others have, and is the source for each of them in its turn.
	anchor     link.Set
	anchorRoom bool
	summonedTo time.Duration // wire.BacklogFor after the others were last called in to meet it
}

type call struct {
	wire.Echo // so far
	payload   []byte
	from      link.Slot // None for the node's own
	at        time.Duration
	pending   link.Set

	room   bool          // the caller has, so it may ask for more
	untold []wire.Source // that the last echo had no room for
	more   link.Set      // links whose last echo was full
}

// Linked puts the last call of each other link to a new one, since it may be what that caller was waiting for.
func (p *Pipes) Linked(s link.Slot) {
	for _, c := range p.lastCalls(s) {
		p.send(s, c.payload)
	}
}

// OnStanding follows a change of a neighbour's standing.
func (p *Pipes) OnStanding(s link.Slot, was, now wire.Standing) {
	if now.Flags&wire.Short != 0 && !p.pipes.Has(s) {
		p.pipes.Put(s, true)
		p.renew()
	}
	p.due = p.due || now.Hidden != was.Hidden
}

// lastCalls is the last call of each link but one, of those that the node is a pipe for.
func (p *Pipes) lastCalls(but link.Slot) (last []*call) {
	done := link.Only(but)
	for _, c := range slices.Backward(p.open) {
		if !done.Has(c.from) && p.pipesFor(c.from) {
			last = append(last, c)
		}
		done.Put(c.from, true)
	}
	return last
}

// OnCall takes a call.
func (p *Pipes) OnCall(s link.Slot, payload []byte) error {
	q, err := wire.ParseCall(payload)
	switch known := p.find(q.Number); {
	case err != nil:
	case known != nil && known.pending.Has(s): // the two have crossed, and each counts as an echo
		p.echoed(known, link.Only(s))
	case known != nil && known.from == s && known.pending == 0:
		p.turnPage(known)
	case known != nil || !p.admits(s):
		p.send(s, wire.AppendEcho(nil, wire.Echo{Number: q.Number, Partial: known == nil}))
	default:
		p.passCall(&call{Echo: p.echo(q), payload: slices.Clone(payload), from: s, room: q.Room}, q)
	}
	return err
}

// passCall opens a link's call, and spreads it if the node is a pipe.
func (p *Pipes) passCall(c *call, q wire.Call) {
	var onward link.Set
	if s := c.from; p.pipesFor(s) {
		onward = p.Up() &^ link.Only(s)
		c.Partial = p.moor(s, q) || c.Partial
	}
	p.open = append(p.open, c)
	p.spread(c, onward)
	p.Work()
}

func (p *Pipes) find(number uint32) *call {
	if at := slices.IndexFunc(p.open, func(c *call) bool { return c.Number == number }); at >= 0 {
		return p.open[at]
	}
	return nil
}

// admits makes room for another call of a link's, if it can.
func (p *Pipes) admits(s link.Slot) bool {
	count := 0
	for i, c := range slices.Backward(p.open) {
		if c.from != s {
			continue
		}
		if count++; count == mostCalls {
			if c.pending == 0 {
				p.open = slices.Delete(p.open, i, i+1)
			}
			return c.pending == 0
		}
	}
	return true
}

// echo is what the node itself has to say to a call. If the caller may have something for it, it
// calls in turn.
func (p *Pipes) echo(q wire.Call) wire.Echo {
	e := wire.Echo{Number: q.Number, Partial: p.ToCome() > 0 && p.catchUp.HasRoom()}
	if p.Now < p.repeatAt {
		e.Callers = 1
	}
	had := summarise(p.holdings.Stock(), q.Spans)
	if had == q.Had || had.Count == 0 {
		return e
	}
	self := wire.Source{ID: p.self, Edition: p.self ^ uint32(had.Sum), Room: p.catchUp.HasRoom()}
	for _, key := range q.Sample {
		if p.holdings.Holds(key) {
			self.Hits++
		}
	}
	for kind, span := range q.Spans {
		span.From = min(max(span.From, p.holdings.Outlook().Wanted(message.Kind(kind)).From), span.To)
		self.Stock += max(span.Count(p.holdings.Stock()), 0)
	}
	if e.Sources = []wire.Source{self}; q.News && q.Room {
		p.due, p.restUntil = true, 0
	}
	return e
}

func summarise(set keyset.Ordered, spans [2]keyset.Span) (sum message.Summary) {
	for _, span := range spans {
		sum = sum.Plus(set.Below(span.Hi()).Minus(set.Below(span.Lo())))
	}
	sum.Count = max(sum.Count, 0) // a store drops damaged messages in the middle of any call
	return sum
}

func (p *Pipes) spread(c *call, links link.Set) {
	for s := range links.All() {
		c.pending.Put(s, p.send(s, c.payload))
	}
	c.at, c.Partial = p.Now, c.Partial || c.pending != links
	p.echoed(c, 0)
}

// turnPage echoes a call again, with the next sources. It first asks for more, unless it can fill the echo.
func (p *Pipes) turnPage(c *call) {
	var links link.Set
	if len(c.untold) < wire.MaxSources {
		links, c.more = c.more, 0
	}
	c.Sources, c.untold = c.untold, nil
	p.spread(c, links)
}

// OnEcho takes an echo. One that comes late, as from a new link, goes on by itself.
func (p *Pipes) OnEcho(s link.Slot, payload []byte) error {
	e, err := wire.ParseEcho(payload)
	c := p.find(e.Number)
	if err != nil || c == nil || !c.pending.Has(s) && len(e.Sources) == 0 {
		return err
	}
	for _, source := range e.Sources {
		if source.Way = append(source.Way, byte(s)); len(source.Way) <= wire.MaxHops {
			c.Sources = append(c.Sources, source)
		}
		if likely(source) {
			p.Use(s, time.Second)
		}
	}
	c.Partial, c.Callers = c.Partial || e.Partial, min(c.Callers+e.Callers, wire.MaxMeasure)
	c.Sources = p.best(c.Sources)
	if c.room && wire.EchoFull(len(e.Sources), len(payload)) {
		c.more.Put(s, true)
	}
	p.echoed(c, link.Only(s))
	p.Work()
	return nil
}

// likely reports whether a source is to be searched at any cost. The others are full phones, which
// still hold a few old messages: their own, and their lot.
func likely(s wire.Source) bool { return s.Hits > 0 || s.Room }

// best puts the most promising sources first. It keeps an echo's worth for each link, and two for the node's own and those left over.
func (p *Pipes) best(sources []wire.Source) []wire.Source {
	rank := func(s wire.Source) int {
		if s.Room {
			return 2*int(s.Hits) + 1
		}
		return 2 * int(s.Hits)
	}
	slices.SortStableFunc(sources, func(a, b wire.Source) int {
		return cmp.Or(rank(b)-rank(a), b.Stock-a.Stock, len(a.Way)-len(b.Way))
	})
	return sources[:min(len(sources), (len(p.slots)+2)*wire.MaxSources)]
}

// echoed notes that some links have no more to say to a call, and echoes it if none has.
func (p *Pipes) echoed(c *call, links link.Set) {
	if c.pending &^= links; c.pending != 0 {
		return
	}
	if c.from == link.None {
		p.hear(c.Echo, len(c.payload))
	} else {
		page, rest := c.Page()
		if p.send(c.from, page); c.room {
			c.untold = p.best(append(c.untold, rest...))
		}
	}
	c.Echo = wire.Echo{Number: c.Number}
}

// reviewCalls stops waiting for links that have ended, or that do not echo.
func (p *Pipes) reviewCalls() {
	for _, c := range p.open {
		silent := c.pending &^ p.Up()
		if p.Now > c.at+echoTimeout && c.pending != 0 {
			silent, c.Partial = c.pending, true
		}
		if silent != 0 {
			p.echoed(c, silent)
		}
	}
	p.open = slices.DeleteFunc(p.open, func(c *call) bool { return p.Now > c.at+wire.BacklogFor })
}

// moor chooses the anchor, and has the phones that wait for turns meet it whenever it has news.
// It reports whether some have yet to.
func (p *Pipes) moor(s link.Slot, q wire.Call) (unmet bool) {
	// A small phone has room when it first calls, and may then fill up.
	short := func(s link.Slot) bool { return p.catchUp.Standing(s).Flags&wire.Short != 0 }
	filled := p.anchor.Where(short) != 0 && !short(s) && mark.On("filled-anchor")
	if p.anchor == 0 || q.Room && (!p.anchorRoom || filled) || p.anchor.Has(s) && q.News {
		p.anchor, p.anchorRoom = link.Only(s), q.Room || p.anchor.Has(s) && p.anchorRoom
		p.summon()
	}
	return p.Now < p.summonedTo && p.Views.Unmet(p.summonedTo-wire.BacklogFor)
}

func (p *Pipes) summon() {
	if p.summonedTo = p.Now + wire.BacklogFor; len(p.slots) > 1 {
		p.Views.Summon()
		p.Changed = true
	}
}

// Anchor reports whether a link is to be kept while the others take turns.
func (p *Pipes) Anchor(s link.Slot) bool {
	return p.anchor.Has(s) && len(p.slots) > 1 && (len(p.open) > 0 || p.catchUp.StandingTold(s).Hidden != [2]uint64{})
}
