package membership

import (
	"time"

	"floodlight.example/floodlight/internal/wire"
)

// Review makes the dials that the node needs: to have links at all, to find a parent, and to join other pieces.
func (v *Views) Review(now time.Duration) {
	v.place = v.tree.Place(now)
	v.merge(now)
	if v.place.Orphan {
		v.reattach(now)
	}
	v.connect(now)
}

// connect gets the node its first links.
func (v *Views) connect(now time.Duration) {
	const enough, hurried = 2, 4
	for v.free() > 0 && v.taken.Len() < hurried && v.up.Len() < enough {
		p := v.best(now, func(p *peer) (float32, bool) {
			if !p.roomy() || v.up != 0 && (p.failures > 2 || len(v.slots) <= enough) {
				return 0, false
			}
			return v.appeal(p) + 4*float32(min(p.Piece, 6)), true
		})
		if p == nil && v.taken == 0 {
			// After a restart, the slot that a full phone is short of may be this node's own old link.
			p = v.best(now, func(p *peer) (float32, bool) { return p.signalDBm, v.Dials == 0 && !p.crowded() })
		}
		// When everyone starts at once, half of a node's links come from others' dials. A phone that
		// returns to a standing mesh is called by nobody, and dials several in case one is slow.
		if p == nil || v.taken.Len() >= min(enough, (len(v.slots)+1)/2) && (v.dialling() && p.Piece <= 3 || v.up != 0 && v.taken.Len() >= enough) {
			return
		}
		v.dial(now, p)
	}
}

// reattach looks for a new parent, when no neighbour will do as one.
func (v *Views) reattach(now time.Duration) {
	const atOnce = 2
	for (v.taken&^v.up).Len() < atOnce && v.free() > 0 {
		p := v.best(now, func(p *peer) (float32, bool) {
			if p.Root != v.place.Beacon.Root || p.Flags&(wire.Unrooted|wire.Crowded) != 0 || !p.roomy() || p.failures > 2 ||
				v.ahead(p) <= 0 && p.Distance >= v.place.Beacon.Distance {
				return 0, false
			}
			return p.signalDBm/4 - 4*float32(p.failures) - 2*float32(v.scans-p.scan), true
		})
		if p == nil {
			return
		}
		v.dial(now, p)
	}
}
