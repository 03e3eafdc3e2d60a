package pipe

import (
	"math/bits"
	"slices"
	"time"

	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/wire"
)

// A forgetful relay of an earlier release is a wall to calls, and lets only tours through. So a call that comes to one
// is echoed with the phones that a tour meets beyond it. Asks then go to those as a tour's, and wants as errands.

// scoutTimeout is how long a tour waits for its next reply, beyond two round trips of the mesh.
const scoutTimeout = 3 * time.Second

// scout is a tour beyond one link.
type scout struct {
	routes  map[uint32][]byte // by the number of the question that has yet to be answered
	planned int
	met     []uint32
	found   []wire.Source
	heardAt time.Duration
}

// Walled reports whether a neighbour hides a time that the node has a use for, and the last tour did not reach all beyond it.
func (p *Pipes) Walled() bool {
	walls := p.walls &^ p.scouted
	return p.hidden(walls, message.Status).To+p.hidden(walls, message.SOS).To != 0
}

// scoutBeyond begins a tour, unless one is under way.
func (p *Pipes) scoutBeyond(s link.Slot) {
	if l := &p.slots[s]; l.scout == nil {
		l.scout = &scout{routes: map[uint32][]byte{}, met: []uint32{p.self}, heardAt: p.Now}
		p.askWho(s, nil)
	}
}

func (p *Pipes) askWho(s link.Slot, ahead []byte) {
	if t := p.slots[s].scout; t.planned < wire.MaxTourRoutes {
		number := p.next() &^ wire.Chaser
		t.routes[number], t.planned = ahead, t.planned+1
		p.sendTour(s, wire.Tour{Number: number, Ahead: ahead})
	}
}

func (p *Pipes) sendTour(s link.Slot, t wire.Tour) bool {
	return len(t.Ahead)+len(t.Behind) <= wire.MaxTourHops && p.send(s, wire.AppendTour(nil, t))
}

// onTourReply takes one to the node's own question, or to a caller's.
func (p *Pipes) onTourReply(s link.Slot, r wire.Tour) {
	if t := p.slots[s].scout; t != nil && len(r.Ahead) == 0 {
		if ahead, asked := t.routes[r.Number]; asked {
			delete(t.routes, r.Number)
			p.meet(s, ahead, r.Body)
			return
		}
	}
	reply := wire.Piped{Type: wire.TypeAnswer, Number: r.Number, Ahead: r.Ahead, Body: r.Body}
	// An answer may name what nobody holds, and only errands can bear that.
	if a, err := wire.ParseAnswer(r.Body); err == nil && len(a.Keys) > 0 {
		p.passBack(s, wire.Piped{Type: wire.TypeGone, Number: r.Number, Ahead: r.Ahead, Body: wire.AppendKeys(nil, a.Keys)})
		reply.Body = wire.AppendAnswer(nil, wire.Answer{Parts: a.Parts})
	}
	p.passBack(s, reply)
}

// meet takes the word of the phone at the end of a route. The tour cannot tell what that holds, so its edition is always new.
func (p *Pipes) meet(s link.Slot, ahead, body []byte) {
	t := p.slots[s].scout
	if who, err := wire.ParseWho(body); err == nil && !slices.Contains(t.met, who.ID) {
		if t.met = append(t.met, who.ID); len(ahead) > 0 {
			t.found = append(t.found, wire.Source{
				ID: who.ID, Edition: p.next(), Room: who.Links == 0 && who.Remnant == 0, Way: slices.Concat(ahead, []byte{byte(s)}),
			})
		}
		for links := who.Links; links != 0; links &= links - 1 {
			p.askWho(s, append([]byte{byte(bits.TrailingZeros64(links))}, ahead...))
		}
	}
	if t.heardAt = p.Now; len(t.routes) == 0 {
		p.endScout(s)
		p.Work()
	}
}

func (p *Pipes) reviewScouts() {
	for s := range p.walls.All() {
		if t := p.slots[s].scout; t != nil && p.Now > t.heardAt+scoutTimeout+2*p.Tree.RoundTrip() {
			p.endScout(s)
		}
	}
}

// endScout echoes the calls that wait for a tour.
func (p *Pipes) endScout(s link.Slot) {
	t := p.slots[s].scout
	whole := len(t.routes) == 0
	p.slots[s].scout, p.Changed = nil, true
	p.scouted.Put(s, whole)
	for _, c := range slices.Clone(p.open) {
		if c.pending.Has(s) {
			c.Sources, c.Partial = p.best(append(c.Sources, t.found...)), c.Partial || !whole
			p.echoed(c, link.Only(s))
		}
	}
}

// askBeyond sends a caller's question on through a wall.
func (p *Pipes) askBeyond(s link.Slot, q wire.Piped) bool {
	if q.Type == wire.TypeAsk {
		return p.sendTour(s, wire.Tour{Number: q.Number, Ahead: q.Ahead, Behind: q.Behind, Body: q.Body})
	}
	keys, err := wire.ParseKeys(q.Body, nil)
	return err == nil && len(keys) > 0 && p.sendAs(s, wire.TypeErrand, wire.AppendErrand(nil, wire.Errand{Ways: wire.MaxWays, Keys: keys}))
}
