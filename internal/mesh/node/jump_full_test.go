//go:build full

package node_test

import (
	"testing"
	"time"

	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/internal/support/knownbug"
)

// When a path's round trip jumps to 2.5 s, nothing comes for half of that.
func TestKnownBugPathThatSuddenlyGrowsLongLosesItsLink(t *testing.T) {
	r := newRig(t, wifi)
	far := r.bridge(0)
	far.say(wire.TypePulse, []byte{wire.Pulse(600 * time.Millisecond)})
	if r.run(10 * time.Second); far.closed {
		t.Fatal("it is closed while it is quick")
	}
	far.silent = true
	r.run(1250 * time.Millisecond)
	knownbug.Shows(t, symptomIf(far.closed, "it is taken for dead"))
}
