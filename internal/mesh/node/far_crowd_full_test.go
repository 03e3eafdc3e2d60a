//go:build full

package node_test

import (
	"math"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/internal/support/knownbug"
)

func TestKnownBugWordOfAFarCrowdHoldsNoStatusAmongTenThousand(t *testing.T) {
	saved := func(crowding uint8) int {
		r := newRig(t, wifi)
		crowd := r.link(wire.Child)
		for _, told := range []uint8{0, crowding} { // side lanes are there before the air fills
			crowd.amend = func(a *wire.Advert) { a.Size, a.Thrifty, a.Crowding = 10_000, 300, told }
			r.run(settled)
		}
		return r.swamp(5 * time.Second)
	}
	free, crowded := saved(0), saved(math.MaxUint8)
	knownbug.Shows(t, symptomIf(3*crowded > 2*free, "%d were saved at once, and %d with no crowd", crowded, free))
}

// Its own late messages bear the word out, but only the count of phones is asked.
func TestKnownBugWordOfASmallCrowdHoldsNoStatusThoughTheNodeHasFeltADelay(t *testing.T) {
	saved := func(age time.Duration) int {
		r := newRig(t, wifi)
		p := r.link(wire.Child)
		p.pressure, p.amend = math.MaxUint8, func(a *wire.Advert) { a.Crowding = math.MaxUint8 }
		for r.run(settled); r.now < settled+3*time.Second; r.run(100 * time.Millisecond) {
			p.pushAged(1, age)
		}
		return r.swamp(5 * time.Second)
	}
	lie, felt := saved(0), saved(3*time.Second)
	knownbug.Shows(t, symptomIf(5*felt > lie, "%d were saved on its word alone, and %d after late messages", lie, felt))
}

// A relay with an eighth of the usual rate is full with three copies of this traffic, and the phones beyond it fall behind.
func TestKnownBugPhonesThatAreFarBehindHoldNoStatusAmongThousands(t *testing.T) {
	saved := func(delayS uint8) int {
		r := newRig(t, wifi)
		p := r.link(wire.Child)
		p.pressure, p.amend = 4*delayS, func(a *wire.Advert) { a.Size = 4000 }
		r.run(settled)
		r.carry(p, wifi, 0.04, 15*time.Second)
		return r.swamp(2 * time.Second)
	}
	calm, late := saved(0), saved(20)
	knownbug.Shows(t, symptomIf(3*late > 2*calm, "%d were saved with some phones 20 s behind, and %d with none", late, calm))
}
