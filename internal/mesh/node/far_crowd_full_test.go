//go:build full

package node_test

import (
	"math"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/internal/support/knownbug"
)

func TestKnownBugWordOfAFarCrowdHoldsNoStatusAmongThousands(t *testing.T) {
	saved := func(crowding uint8) int {
		r := newRig(t, wifi)
		r.link(wire.Child).amend = func(a *wire.Advert) { a.Size, a.Crowding = 4000, crowding }
		r.run(settled)
		return r.swamp(5 * time.Second)
	}
	free, crowded := saved(0), saved(math.MaxUint8)
	knownbug.Shows(t, symptomIf(crowded >= free, "%d were saved at once, as many as with no crowd", crowded))
}
