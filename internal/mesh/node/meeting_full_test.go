//go:build full

package node_test

import (
	"testing"
	"time"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/wire"
)

// Each side has as many messages from the same minutes, so their counts do not differ.
func TestMissingIsAQuarterOfTheTruthWhenTwoGroupsMeet(t *testing.T) {
	t.Parallel()
	const count = 50_000
	worst := func(holdsItsOwn bool) float64 {
		r, theirs, least := newRig(t, wifi), []*message.Message(nil), 1.0
		for range count {
			theirs = append(theirs, r.message(message.Status, 8))
			if ours := r.message(message.Status, 8); holdsItsOwn {
				must(t, r.disk.Append(ours))
			}
		}
		r.link(wire.Child, theirs...).deaf = true
		for lacks := count; lacks > 0; r.run(step) {
			s := r.status()
			if lacks = count - int(s.Received); s.Received > 2000 && lacks >= 500 {
				least = min(least, float64(s.Missing)/float64(lacks))
			}
			if r.now > 5*time.Minute {
				t.Fatalf("it still lacks %d", lacks)
			}
		}
		return least
	}
	if share := worst(false); share < 0.25 {
		t.Fatalf("even an empty node counts only %.3f of what it lacks", share)
	}
	if share := worst(true); share < 0.25 {
		t.Errorf("it counts %.3f of what it lacks", share)
	}
}
