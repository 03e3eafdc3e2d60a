//go:build full

package node_test

import (
	"fmt"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/support/knownbug"
)

// The missed keys are on the disk, but the tally that has the node seek them is only in memory.
func TestKnownBugRestartedFullNodeDoesWithoutStatusThatWasGone(t *testing.T) {
	t.Parallel()
	r := newRig(t, wifi)
	older, newer := r.statuses(3000, 2000), r.statuses(1000, 10)
	r.fillWithLive()
	gone := r.diskOf(newer...).KeysBelow(message.EndKey, len(newer), nil)
	r.link(0, older...).disk.Miss(gone)
	r.run(10 * time.Second)
	must(t, r.send(message.SOS)) // which syncs the keys
	r.run(time.Second)
	r.crash()
	r.link(0, newer...)
	var symptom error
	if r.run(time.Minute); !r.disk.Has(gone[0]) && r.countHeld(older) > 0 {
		symptom = fmt.Errorf("it holds %d newer and %d older", r.countHeld(newer), r.countHeld(older))
	}
	knownbug.Shows(t, symptom)
}
