package membership_test

import (
	"testing"
	"time"

	"floodlight.example/floodlight/internal/mesh/reason"
	"floodlight.example/floodlight/internal/mesh/tree"
	"floodlight.example/floodlight/internal/mesh/wire"
)

func TestSlowRadiosDialLeaves(t *testing.T) {
	eachRig(t, 4, func(r *rig) {
		r.neighbours(asParent, asSpare)
		r.tree.SetLoad(r.now, tree.Load{Interval: 2 * time.Second})
		phones := several(20, wire.SeveralSlots, r.kin)
		for _, relay := range phones[1:] {
			relay.FullToll = 3 * tree.Hop
		}
		r.scans(1, phones...)
		r.wantDial(phones[0], reason.DialFill)
	})
}

// Each of them has only just changed its label, and names no rivals yet.
func TestCrowdDoesNotAllCallAPieceThatHasJustFormedInIt(t *testing.T) {
	fewRigs(t, 140, 4, "it has called at once", func(r *rig) bool {
		r.neighbours(asParent, asSpare, asSpare)
		crowd, piece := several(30, wire.NoRoom, r.kin), several(30, wire.SeveralSlots, r.foreigner)
		for _, p := range piece {
			p.Root, p.Rivals = abroad, 0
		}
		r.scans(1, append(crowd, piece...)...)
		return r.Dials() > 0
	})
}

func TestOnScarceAirFewScansAreFilteredAndOneInEachHalfMinuteIs(t *testing.T) {
	eachRig(t, 4, func(r *rig) {
		r.neighbours(asParent, asSpare, asSpare, asSpare)
		r.tree.SetLoad(r.now, tree.Load{Scarcity: 1})
		crowd, filtered := several(200, wire.NoRoom, r.kin), 0
		for range 125 {
			r.random.Shuffle(len(crowd), func(i, j int) { crowd[i], crowd[j] = crowd[j], crowd[i] })
			if r.filter.Mask != nil {
				filtered++
			}
			r.scans(1, crowd[:24]...)
		}
		if filtered < 3 || filtered > 4 {
			r.t.Errorf("%d of 125 scans were filtered", filtered)
		}
	})
}
