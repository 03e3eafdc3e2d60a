package pipe

import (
	"slices"

	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/reconcile"
	"floodlight.example/floodlight/internal/mesh/wire"
)

// A phone of an earlier release neither takes calls nor makes them. So a pipe names it as a source,
// and puts callers' questions to it as its own. And it passes on the errands by which that phone
// sends for what it lacks.

// standIn is what a pipe keeps for such a neighbour.
type standIn struct {
	edition uint32
	asks    []relayedAsk
	put     int // how many of the first it has been sent
}

type relayedAsk struct {
	wire.Part
	reply wire.Piped
}

// earlier is those links. One that takes calls says so before it answers any ask.
func (p *Pipes) earlier() link.Set { return p.catchUp.Compared() &^ p.takers }

// sourceOn describes one of them. The node cannot know what that holds.
func (p *Pipes) sourceOn(s link.Slot) wire.Source {
	peer, linkedAt := p.Views.Peer(s)
	return wire.Source{
		ID: uint32(peer), Edition: p.self + uint32(linkedAt.Milliseconds()) + p.slots[s].edition,
		Room: p.catchUp.Standing(s).Flags&wire.Short == 0, Way: []byte{byte(s)},
	}
}

// NoteOldNews takes word that a neighbour has got more old messages.
func (p *Pipes) NoteOldNews(s link.Slot) { p.slots[s].edition++ }

// nameEarlier gives each new one to the callers that may be waiting for it.
func (p *Pipes) nameEarlier() {
	for s := range (p.earlier() &^ p.named).All() {
		p.named.Put(s, true)
		for _, c := range p.lastCalls(s) {
			c.Sources = p.best(append(c.Sources, p.sourceOn(s)))
			p.echoed(c, 0)
		}
	}
}

// standInFor takes a question for one, and reports whether it could.
func (p *Pipes) standInFor(s link.Slot, q, reply wire.Piped) bool {
	if q.Type == wire.TypeWant {
		return p.sendAs(s, wire.TypeWant, q.Body)
	}
	ask, err := wire.ParseAsk(q.Body)
	l := &p.slots[s]
	if err != nil || len(l.asks) == mostWaiting {
		return false
	}
	l.asks = append(l.asks, relayedAsk{ask, reply})
	p.Use(s, 0)
	p.catchUp.Wake(s)
	return true
}

// Relaying reports whether a link's next answer is for a caller. Answers carry no number, so the
// node's own asks and callers' take turns.
func (p *Pipes) Relaying(s link.Slot) bool { return p.slots[s].put > 0 }

// RelayAsks passes callers' next asks to send, for a link that owes no answer.
func (p *Pipes) RelayAsks(s link.Slot, send func(wire.Part)) {
	for l := &p.slots[s]; l.put < min(len(l.asks), reconcile.MaxAsks); l.put++ {
		send(l.asks[l.put].Part)
	}
}

// OnRelayedAnswer takes the answer to the first of those.
func (p *Pipes) OnRelayedAnswer(s link.Slot, payload []byte) {
	l := &p.slots[s]
	reply := l.asks[0].reply
	l.asks, l.put, reply.Body = l.asks[1:], l.put-1, payload
	p.Use(s, 0)
	p.route(reply)
}

// OnGone takes keys that such a neighbour has no body for. It fetches those only on an errand. So the caller is told
// of the ones that its ask has turned up, and the neighbour is sent for the ones that a caller then wants.
func (p *Pipes) OnGone(s link.Slot, gone wire.Gone) {
	switch {
	case gone.Listed && p.Relaying(s):
		reply := p.slots[s].asks[0].reply
		reply.Type, reply.Body = wire.TypeGone, wire.AppendKeys(nil, gone.Keys)
		p.route(reply)
	case !gone.Listed && p.earlier().Has(s):
		wanted := slices.DeleteFunc(slices.Clone(gone.Keys), func(key message.Key) bool { return p.wanters(key)&^link.Only(s) == 0 })
		if len(wanted) > 0 {
			p.sendAs(s, wire.TypeErrand, wire.AppendErrand(nil, wire.Errand{Ways: wire.MaxWays, Keys: wanted}))
		}
	}
}

// OnErrand sends what the node holds of an errand. A pipe shares out its ways along the tree for the rest.
func (p *Pipes) OnErrand(s link.Slot, e wire.Errand) (err error) {
	onward := p.Tree.Branches() &^ link.Only(s)
	if e.Keys, err = p.serve(s, e.Keys); len(e.Keys) == 0 || e.Ways == 1 || !p.pipesFor(s) {
		return err
	}
	e.Ways = uint8(max(int(e.Ways-1)/max(onward.Len(), 1), 1))
	for to := range onward.All() {
		p.sendAs(to, wire.TypeErrand, wire.AppendErrand(nil, e))
	}
	return err
}
