//go:build full

package node_test

import (
	"slices"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/internal/support/knownbug"
)

// A neighbour that is catching up pushes on what it fetches, the newest first.
func TestKnownBugFullNodeKeepsTheOldestOfAHistoryThatIsPushedToIt(t *testing.T) {
	r := newRig(t, wifi)
	r.limit(1e6)
	relay, beyond := r.link(wire.Child|wire.Fetching), r.link(wire.Child)
	r.run(2 * time.Second)
	all := r.history(10_000)
	for i, m := range slices.Backward(all) {
		must(t, relay.disk.Append(m))
		if relay.out = wire.AppendMessage(relay.out, wire.MaxAge, m.Raw); i%3 == 0 {
			r.run(step)
		}
	}
	r.run(time.Minute)
	var oldest, newest int
	for i := 0; i < 1000; i += 5 { // which are status
		oldest, newest = oldest+r.countHeld(all[i:i+1]), newest+r.countHeld(all[9000+i:][:1])
	}
	if beyond.held() < len(all) {
		t.Fatalf("it has passed on %d of %d", beyond.held(), len(all))
	}
	knownbug.Shows(t, symptomIf(oldest > newest, "it holds %d of the oldest status, and %d of the newest", oldest, newest))
}
