package pipe

import (
	"slices"
	"time"

	"floodlight.example/floodlight/internal/mesh/keyset"
	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/part"
	"floodlight.example/floodlight/internal/mesh/reconcile"
	"floodlight.example/floodlight/internal/mesh/wire"
)

// A node calls while it lacks messages that no neighbour has, or a neighbour has forgotten keys
// that it has a use for. A round is a call, and a search of each source in the echo. One that
// brings anything is followed by another, and the node is not current until one brings nothing.

const (
	// A call is repeated after repeatEvery, for what no event would show.
	repeatEvery = 20 * time.Second
	// Everybody's calls together, and a node's searches of unlikely sources, take their
	// part.VainShare of its radio. Those may run vainAhead of that, and a call that is due twice as far.
	vainAhead = 2 * time.Minute
	// mostSearched bounds the editions that the node remembers.
	mostSearched = 1 << 16
	// Up to mostFetches full phones are searched at once: one more for each fetchTrip that an answer takes.
	mostFetches, fetchTrip = 6, 50 * time.Millisecond
)

// round is the node's part as a caller.
type round struct {
	pipes    link.Set // neighbours that pass calls on
	calledOn link.Set // those of them that the present round has called
	cleared  link.Set // those beyond which a whole round has found nothing

	number     uint32 // of the last call or search
	called     [2]keyset.Span
	unheard    bool  // the call has yet to be echoed
	paged      *call // that call, while the rest of its sources are worth asking for
	sources    []wire.Source
	fetches    []*fetch
	trip       time.Duration     // to the last source that answered
	searched   map[uint32]uint32 // by source, the last edition that had nothing for the node
	era        uint32            // is added to those, so that they lapse together
	fruitful   bool              // the round has brought messages
	incomplete bool              // or has not reached every phone
	unsure     bool              // a round has brought some since the last that proved anything

	due, news  bool
	tries      int           // incomplete rounds in a row
	waited     time.Duration // in vain, for the last source. The next gets that much longer
	restUntil  time.Duration
	repeatAt   time.Duration
	paidAt     time.Duration
	doubtUntil time.Duration // after that an incomplete round will do, or a liar could hold the node back
}

// Stir has the node call, since it has got old messages or has learnt of some.
func (p *Pipes) Stir() { p.due, p.news = true, true }

// Forget has every source searched again, since the node lacks more than it did.
func (p *Pipes) Forget() {
	p.Stir()
	p.era++
}

// Lost has all be proved again, since the disk has lost messages.
func (p *Pipes) Lost() {
	p.Forget()
	p.renew()
	p.cleared, p.incomplete = 0, true
}

func (p *Pipes) renew() {
	p.Stir()
	p.tries, p.restUntil, p.doubtUntil = 0, 0, p.Now+wire.BacklogFor
}

// hidden is the keys of one kind that the node has a use for, and that a search of some links may not show.
func (p *Pipes) hidden(links link.Set, kind message.Kind) (span keyset.Span) {
	for s := range links.All() {
		span.To = max(span.To, p.catchUp.Standing(s).Hidden[kind])
	}
	if span.To != 0 {
		wanted := p.holdings.Outlook().Wanted(kind)
		span = keyset.Span{From: wanted.From, To: min(span.To, wanted.To)}
	}
	if span.From >= span.To {
		return keyset.Span{}
	}
	return span
}

// Blocks reports whether the searches of some links prove nothing until a round has.
func (p *Pipes) Blocks(links link.Set) bool {
	links &= p.pipes &^ p.cleared
	return p.hidden(links, message.Status).To+p.hidden(links, message.SOS).To != 0
}

// Finding reports whether messages are coming from beyond some links, or have just come.
func (p *Pipes) Finding(links link.Set) bool {
	return links&p.pipes != 0 && (p.unsure || p.ToCome() > 0)
}

func (p *Pipes) workOnRound() {
	for _, f := range slices.Clone(p.fetches) {
		p.workOnFetch(f)
	}
	for p.calledOn != 0 && !p.unheard || len(p.fetches)+len(p.sources) > 0 {
		switch {
		case len(p.sources) > 0:
			// A stranger is likelier to have news than a phone that has been searched before.
			at := max(slices.IndexFunc(p.sources, func(s wire.Source) bool { return s.Hits > 0 || s.Room && p.searched[s.ID] == 0 }), 0)
			source := p.sources[at]
			if !p.mayBegin(source) {
				return
			}
			p.sources = slices.Delete(p.sources, at, at+1)
			p.beginFetch(source)
		case len(p.fetches) > 0:
			return
		case p.hasNextPage():
			p.unheard = true
			p.turnPage(p.paged)
		default:
			p.endRound()
		}
	}
	if p.calledOn == 0 && p.callDue() {
		p.call()
	}
}

// sweeps reports whether a source is one of many that the node must go through, since each holds a few messages that no
// other does. One with room is likely to have all that the others have, and a node without room soon has its fill.
func (p *Pipes) sweeps(source wire.Source) bool { return !source.Room && p.catchUp.HasRoom() }

// mayBegin reports whether a source may be searched beside the present ones. That gains time only where they wait for
// round trips, and not for the radio.
func (p *Pipes) mayBegin(source wire.Source) bool {
	each := max(fetchTrip, p.keysCost(first(source.Way)))
	return len(p.fetches) == 0 ||
		p.sweeps(source) && p.sweeps(p.fetches[0].Source) && len(p.fetches) < min(1+int(p.trip/each), mostFetches)
}

// hasNextPage reports whether the round's echo has left out sources, and the node can afford to search them. A round that
// brings nothing must end, or a liar could hold up the next. That one passes quickly over those that have been searched.
func (p *Pipes) hasNextPage() bool {
	return slices.Contains(p.open, p.paged) && p.paged.more != 0 && p.Now >= p.paidAt-vainAhead &&
		p.Now < max(p.doubtUntil, p.repeatAt)
}

func (p *Pipes) callDue() bool {
	nearer := p.catchUp.Unfinished() // what neighbours can give need not come from afar
	if p.pipes != 0 && p.catchUp.HasRoom() {
		nearer &^= p.pipes
	}
	switch {
	case p.pipes == 0 || nearer != 0 || p.Now < p.restUntil:
		return false
	case !p.due:
		return p.Now >= max(p.repeatAt, p.paidAt)
	}
	return p.unsure || !p.catchUp.Proven() || p.Now >= p.paidAt-2*vainAhead
}

func (p *Pipes) call() {
	q, lacks := wire.Call{Room: p.catchUp.HasRoom(), News: p.news}, p.catchUp.Lacks()
	for kind := range message.Kind(len(q.Spans)) {
		all := keyset.OfKind(kind, 0)
		q.Spans[kind] = p.hidden(p.pipes, kind)
		if r := reconcile.Around(lacks, wire.RangeOf(all)); !r.Empty() && p.catchUp.MayFetch(kind) {
			q.Spans[kind] = q.Spans[kind].Join(keyset.Span{From: all.From, To: min(r.Hi.Stamp+1, all.To)})
		}
	}
	if p.due = false; q.Spans == [2]keyset.Span{} {
		p.unsure = false
		return
	}
	q.Number, q.Had, q.Sample = p.next(), summarise(p.holdings.Stored(), q.Spans), p.sample(lacks)
	p.called, p.calledOn, p.repeatAt = q.Spans, p.pipes, p.Now+repeatEvery
	p.unheard, p.news, p.fruitful, p.incomplete = true, false, false, false
	p.paged = &call{Echo: wire.Echo{Number: q.Number}, payload: wire.AppendCall(nil, q), from: link.None, room: q.Room}
	p.open = append(p.open, p.paged)
	p.spread(p.paged, p.pipes)
}

// next is a number that no other phone is likely to be using.
func (p *Pipes) next() uint32 {
	p.number += p.self
	return p.number
}

// sample picks from the newest of some keys, and from a stretch of them that differs each time.
func (p *Pipes) sample(lacks keyset.Ordered) (sample []message.Key) {
	const stretch = 1024
	keys := lacks.KeysBelow(message.EndKey, stretch, nil)
	if count := lacks.Below(message.EndKey).Count; count > stretch {
		keys = lacks.KeysBelow(keyset.KeyAt(lacks, int(p.number%uint32(count))).Next(), stretch, keys)
	}
	keys = slices.DeleteFunc(keys, p.holdings.Had)
	for i := 0; i < len(keys); i += 1 + len(keys)/wire.MaxSample {
		sample = append(sample, keys[i])
	}
	return sample
}

// hear takes an echo of one of the node's own calls, which had so many bytes.
func (p *Pipes) hear(e wire.Echo, bytes int) {
	const copies = 8 // of a call, that one phone sends and hears
	if p.sources = p.best(append(p.sources, e.Sources...)); !p.catchUp.HasRoom() {
		p.sources = p.sources[:min(len(p.sources), wire.MaxSources)]
	}
	if p.unheard {
		p.paidAt = max(p.paidAt, p.Now) + min(time.Duration(1+e.Callers)*p.Queue.Airtime(part.VainShare*copies*bytes), vainAhead)
	}
	p.unheard = slices.ContainsFunc(p.open, func(c *call) bool { return c.from == link.None && c.pending != 0 })
	p.incomplete = p.incomplete || e.Partial
}

func (p *Pipes) endRound() {
	const mostDoublings = 3
	switch {
	case p.fruitful:
	case p.incomplete && p.Now < p.doubtUntil:
		p.due, p.restUntil = true, p.Now+time.Second/2<<min(p.tries, mostDoublings)
		p.tries++
	default:
		p.cleared, p.unsure, p.Changed = p.cleared|p.calledOn, false, true
	}
	p.calledOn = 0
}
