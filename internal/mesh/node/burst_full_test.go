//go:build full

package node_test

import (
	"testing"
	"time"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/internal/support/knownbug"
)

// Release b099ad5 saved a fifth of it. TestBurstThatHasEndedIsSavedAsFarAsItCanStillBeInTime wants only a twentieth.
func TestKnownBugBurstThatHasEndedIsRefusedWhileANeighbourTellsOfALongDelay(t *testing.T) {
	for _, delayS := range []uint8{7, 9, 20} {
		r := newRig(t, wifi)
		r.link(wire.Child).pressure = 4 * delayS
		r.run(3 * time.Second)
		const count = 11_000
		for range count {
			must(t, r.sendLarge(message.Status, ""))
		}
		r.run(25 * time.Second)
		before := len(r.saved)
		r.run(2 * time.Second)
		saved := len(r.saved) - before
		knownbug.Shows(t, symptomIf(saved < count/5, "at %d s, when their time was up, %d were refused, and %d saved", delayS, r.failed, saved))
	}
}

// Others' status takes half of the radio, and a neighbour tells of a delay of 6 s.
func TestKnownBugLightSenderIsRefusedWhileOthersOverloadTheRadios(t *testing.T) {
	r := newRig(t, bluetooth)
	p := r.link(wire.Child)
	p.pressure, p.amend = 12, func(a *wire.Advert) { a.Size = 200 }
	r.link(wire.Child).pressure = 4 * 6
	r.carry(p, bluetooth, 0.5, 40*time.Second)
	for range 4 {
		_ = r.sendLarge(message.Status, "")
		r.carry(p, bluetooth, 0.5, 5*time.Second)
	}
	refused := r.status().Refused
	knownbug.Shows(t, symptomIf(refused > 0, "%d of its 4 were refused", refused))
}
