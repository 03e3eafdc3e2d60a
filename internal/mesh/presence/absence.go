package presence

import (
	"time"

	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/sendqueue"
	"floodlight.example/floodlight/internal/mesh/wire"
)

// longAbsence is a time without links after which what a phone has missed is backlog, and says nothing of the mesh's speed.
const longAbsence = 20 * time.Second

// unheardFor is longer than beacons in range are ever lost for.
const unheardFor = 5 * time.Second

// rejoinWithin allows for a few dials in a row.
const rejoinWithin = 10 * time.Second

func (p *Presence) returnFor(period time.Duration) {
	p.returning, p.returnEnds = true, max(p.returnEnds, p.Now+period)
}

// comeBack ends an absence.
func (p *Presence) comeBack() {
	if p.Dbg != nil {
		p.Dbg.Away = p.Dbg.T(p.Now)
	}
	p.absence = sendqueue.Absence{End: p.Now, Real: true}
	for s := range p.Up().All() {
		p.tellBack(s)
	}
}

// Linked takes a new link. A turn at a hub can be over before the next tick.
func (p *Presence) Linked(s link.Slot) {
	p.linkedAt, p.everLinked = p.Now, true
	p.tellBack(s)
}

// tellBack tells a neighbour when the last absence ended, while that matters.
func (p *Presence) tellBack(s link.Slot) {
	if p.absence.Due(p.Now) != link.Never {
		p.Queue.Control(s, wire.TypeFlow, []byte{byte(wire.FlowBack), byte((p.Now - p.absence.End) / wire.AgeStep)})
	}
}

// Review takes stock at a tick. A return ends only once catch-up is abreast of the mesh.
func (p *Presence) Review(abreast bool) {
	if p.Up() != 0 || !p.Views.Deserted() {
		p.nearAt = p.Now
	} else if p.Now > p.nearAt+unheardFor {
		p.comeBack()
	}
	if p.Now > p.linkedAt+longAbsence {
		p.returnFor(wire.FreshFor)
	}
	if p.Up() != 0 {
		p.linkedAt, p.everLinked = p.Now, true
	}
	if p.Now >= p.returnEnds && abreast {
		p.returning = false
	}
}

// Alone reports whether the node has no mesh to wait for. One that has just started, and hears a phone, is about to join.
func (p *Presence) Alone() bool {
	return p.Up() == 0 && (!p.everLinked && p.Views.Deserted() || p.Now >= p.linkedAt+wire.FreshFor)
}

// OutOfRange reports whether it is alone and hears no phone.
func (p *Presence) OutOfRange() bool { return p.Alone() && p.Views.Deserted() }

// Rejoining reports whether the node is away, or has just come back and is not yet part of the mesh that it hears.
// What it saves then has the deadline of backlog.
func (p *Presence) Rejoining() bool {
	if p.Now >= p.absence.End+rejoinWithin {
		return false
	}
	_, outside := p.Views.Around()
	return outside || p.Up() == 0
}
