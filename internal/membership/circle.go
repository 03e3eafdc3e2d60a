package membership

import (
	"time"

	"floodlight.example/floodlight/internal/link"
	"floodlight.example/floodlight/internal/wire"
)

var CircleEvery = 8 * time.Second

// tellCircles sends the node's circle on the bridges that have not had it lately.
func (v *Views) tellCircles(now time.Duration) {
	for s := range v.up.All() {
		if sl := &v.slots[s]; sl.toldCircle != v.survey.circle && (sl.toldAt == 0 || now > sl.toldAt+CircleEvery) && (len(v.slots) <= fewSlots || v.tree.Bridge(s)) {
			sl.toldCircle, sl.toldAt = v.survey.circle, now
			v.node.Tell(s, wire.TypeCircle, sl.toldCircle[:])
		}
	}
}

// Circled takes a neighbour's circle.
func (v *Views) Circled(now time.Duration, s link.Slot, c wire.Circle) {
	v.slots[s].circle = c
	p := v.find(v.slots[s].peer)
	if p == nil {
		return
	}
	var mine, shared float64
	for i := range v.passive {
		if q := &v.passive[i]; q != p && v.remembered(now, q) {
			if mine++; c.Has(q.tag) {
				shared++
			}
		}
	}
	fill := c.Fill()
	shared = max(shared-mine*fill, 0) / (1.01 - fill)
	p.Hears = max(p.Hears, uint8(min(fill*256, 127)))
	p.circle.witnesses, p.circle.known = 16, uint8(min(16*shared/float64(max(p.Hears, 2)-1)+0.5, 16))
}

// novel reports whether none of the node's neighbours hears a phone.
func (v *Views) novel(p *peer) bool {
	for s := range v.up.All() {
		if v.slots[s].circle.Has(p.tag) {
			return false
		}
	}
	return v.up != 0
}
