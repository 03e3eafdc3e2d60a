package membership_test

import (
	"testing"
	"time"

	"floodlight.example/floodlight/internal/mesh/wire"
)

// A message may wait for its sender's turn, and then for its reader's.
func TestLaptopsThatHearNoBeaconsGetTurnsInTimeOnceTheyHaveBeenCalled(t *testing.T) {
	eachRig(t, 7, func(r *rig) {
		e := r.connect(r.call(r.foreigner(wire.SeveralSlots)), asLeaf)
		r.scans(3)
		r.end(e)
		r.scans(27) // its own beacon is now that of such a laptop
		if wait := r.longestWaitForATurn(r.beacon.Rivals, 1); 2*wait > 30*time.Second {
			r.t.Errorf("a laptop waited %v for its turn", wait)
		}
	})
}
