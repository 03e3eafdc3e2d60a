package pipe

import (
	"slices"

	"floodlight.example/floodlight/internal/mesh/keyset"
	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/wire"
)

// A phone of an earlier release looks beyond a forgetful neighbour by a tour. The neighbour makes a call in its place,
// and shows it each source of the echo as if that were at the end of one of its links.

// guide is what the node keeps for a link that tours have come by.
type guide struct {
	call    *call
	sources []wire.Source // by the number of the link that each is shown as
	partial bool          // the last echo was, or none has come
	waiting []wire.Tour   // replies that are to name those links
	named   map[uint32][]message.Key
}

// Misleads reports whether a neighbour's tours may have missed some of the phones beyond the node.
func (p *Pipes) Misleads(s link.Slot) bool {
	g := p.slots[s].guide
	return g != nil && g.partial
}

// OnTour takes a record of a tour.
func (p *Pipes) OnTour(s link.Slot, payload []byte) error {
	q, err := wire.ParseTour(payload)
	l := &p.slots[s]
	switch {
	case err != nil:
		return err
	case q.Reply:
		p.onTourReply(s, q)
		return nil
	case q.Number&wire.Chaser != 0 && len(q.Body) == 0: // its reply could overtake those that it is to follow
		return nil
	case l.guide == nil:
		l.guide = &guide{named: map[uint32][]message.Key{}}
	}
	reply := wire.Tour{Reply: true, Number: q.Number, Ahead: q.Behind}
	switch sources := l.guide.sources; {
	case len(q.Ahead) == 0 && len(q.Body) == 0:
		p.introduce(s, reply)
		return nil
	case len(q.Ahead) == 0:
		reply.Body = p.answer(q.Body)
	case len(q.Ahead) > 1 || int(q.Ahead[0]) >= len(sources):
	case len(q.Body) == 0:
		reply.Body = wire.AppendWho(nil, wire.Who{ID: sources[q.Ahead[0]].ID})
	default:
		to := sources[q.Ahead[0]]
		return p.onQuestion(s, wire.Piped{Type: wire.TypeAsk, Number: q.Number, Source: to.ID, Ahead: to.Way, Behind: q.Behind, Body: q.Body})
	}
	p.sendTour(s, reply)
	return nil
}

// introduce tells a tour who the node is and which ways go on, once it knows them.
func (p *Pipes) introduce(s link.Slot, reply wire.Tour) {
	g, hidden := p.slots[s].guide, p.catchUp.StandingTold(s).Hidden
	if len(g.waiting) < mostCalls {
		g.waiting = append(g.waiting, reply)
	}
	switch c, open := g.call, slices.Contains(p.open, g.call); {
	case open && c.pending != 0:
	case open && (len(c.untold) > 0 || c.more != 0):
		p.turnPage(c)
	case hidden == [2]uint64{} || open && !g.partial && p.Now < c.at+repeatEvery || !p.admits(s):
		p.showWays(s)
	default:
		q := wire.Call{Number: p.next(), Room: true}
		for kind, below := range hidden {
			from := keyset.OfKind(message.Kind(kind), 0).From
			q.Spans[kind] = keyset.Span{From: from, To: max(from, below)}
		}
		g.call, g.partial = &call{Echo: wire.Echo{Number: q.Number}, payload: wire.AppendCall(nil, q), from: s, room: true, toured: true}, true
		p.passCall(g.call, q)
	}
}

// guideBy takes an echo of such a call. A late one adds to the ways, which a tour may be going through.
func (p *Pipes) guideBy(c *call) {
	const mostShown = wire.MaxTourRoutes / 2 // a tour may begin by several links
	g := p.slots[c.from].guide
	if len(g.waiting) > 0 {
		g.sources, g.partial = nil, c.Partial
	}
	shown := min(len(c.Sources), mostShown-len(g.sources))
	g.sources, c.untold = append(g.sources, c.Sources[:shown]...), p.best(append(c.untold, c.Sources[shown:]...))
	p.showWays(c.from)
}

func (p *Pipes) showWays(s link.Slot) {
	g := p.slots[s].guide
	for _, reply := range g.waiting {
		reply.Body = wire.AppendWho(nil, wire.Who{ID: p.self, Links: 1<<len(g.sources) - 1})
		p.sendTour(s, reply)
	}
	g.waiting = nil
	clear(g.named)
}

// replyToTour sends a source's reply on as a tour's. That has no place for keys with no body but in the answer.
func (p *Pipes) replyToTour(s link.Slot, r wire.Piped) bool {
	g := p.slots[s].guide
	named := g.named[r.Number]
	if delete(g.named, r.Number); r.Type == wire.TypeGone {
		if len(g.named) < mostWaiting {
			g.named[r.Number], _ = wire.ParseKeys(r.Body, nil)
		}
		return true
	}
	if a, err := wire.ParseAnswer(r.Body); err == nil && len(named) > 0 && len(named)+len(a.Keys) <= wire.MaxKeys {
		a.Keys = append(a.Keys, named...)
		slices.SortFunc(a.Keys, func(a, b message.Key) int { return b.Compare(a) })
		r.Body = wire.AppendAnswer(nil, a)
	}
	return p.sendTour(s, wire.Tour{Reply: true, Number: r.Number, Ahead: r.Ahead, Body: r.Body})
}
