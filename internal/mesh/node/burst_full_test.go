//go:build full

package node_test

import (
	"fmt"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/internal/support/knownbug"
)

// Release b099ad5 saved a fifth of it. TestBurstThatHasEndedIsSavedAsFarAsItCanStillBeInTime has a shorter delay.
func TestKnownBugBurstThatHasEndedIsRefusedWhileANeighbourTellsOfALongDelay(t *testing.T) {
	r := newRig(t, wifi)
	r.link(wire.Child).pressure = 4 * 20
	r.run(3 * time.Second)
	const count = 11_000
	for range count {
		must(t, r.sendLarge(message.Status, ""))
	}
	r.run(25 * time.Second)
	before := len(r.saved)
	var symptom error
	if r.run(2 * time.Second); len(r.saved)-before < count/5 {
		symptom = fmt.Errorf("when their time was up, %d were refused, and %d saved", r.failed, len(r.saved)-before)
	}
	knownbug.Shows(t, symptom)
}
