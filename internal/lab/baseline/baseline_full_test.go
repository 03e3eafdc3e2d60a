//go:build full

package baseline_test

import (
	"testing"

	"floodlight.example/floodlight/internal/lab/judge"
	"floodlight.example/floodlight/internal/support/draws"
)

// mean runs a protocol on several draws of the radio's chances, since one draw's p99 moves by a tenth with any change.
// Every draw must keep the promises.
func mean(t *testing.T, protocol string, count int) (sum judge.Figures) {
	t.Helper()
	n := float64(count)
	for _, r := range draws.Each(t, count, func(t *testing.T, draw int64) judge.Figures {
		world := valley(t, 200, 2500, 100)
		world.Seed += draw
		r := run(t, world, protocol)
		if err := r.Err(); err != nil || r.Refused > 0 || r.SpreadMessages < 500 {
			t.Errorf("%s: %v, with %d refused and %d measured", protocol, err, r.Refused, r.SpreadMessages)
		}
		return r.Figures
	}) {
		sum.SpreadP50S, sum.SpreadP99S = sum.SpreadP50S+r.SpreadP50S/n, sum.SpreadP99S+r.SpreadP99S/n
		sum.FloorP99S, sum.AirtimeRatio = sum.FloorP99S+r.FloorP99S/n, sum.AirtimeRatio+r.AirtimeRatio/n
	}
	return sum
}

// Time is virtual and the seeds are fixed, so these figures change only when the code does.
func TestFloodlightBesideItsRivals(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes minutes under the race detector")
	}
	t.Parallel()
	// Plumtree runs on the same node and moves with it, so the tight limit is against its mean over 64 draws at 04a729d.
	// Floodlight is 5% inside that, which 16 draws can tell: see journal/design/localmesh2.md.
	const releasedPlumtreeS = 1.020
	ours, flood, plumtree := mean(t, "floodlight", 16), mean(t, "flood", 4), mean(t, "plumtree", 4)
	for _, limit := range []struct {
		what        string
		value, most float64
	}{
		{"spread over the floor", ours.SpreadP99S / ours.FloorP99S, 2},
		{"spread over the released plumtree's", ours.SpreadP99S / releasedPlumtreeS, 0.6},
		{"spread over plumtree's", ours.SpreadP99S / plumtree.SpreadP99S, 0.65},
		{"airtime ratio", ours.AirtimeRatio, 1.8},
		{"airtime over flood's", ours.AirtimeRatio / flood.AirtimeRatio, 0.4},
		// A rival that got worse would flatter the comparison.
		{"flood's median spread over the floor", flood.SpreadP50S / flood.FloorP99S, 1.5},
		{"flood's airtime ratio", flood.AirtimeRatio, 6},
		{"plumtree's spread over the floor", plumtree.SpreadP99S / plumtree.FloorP99S, 3.5},
		{"plumtree's airtime over flood's", plumtree.AirtimeRatio / flood.AirtimeRatio, 0.6},
	} {
		t.Logf("%s is %.3f", limit.what, limit.value)
		if !(limit.value <= limit.most) {
			t.Errorf("%s is %.3f, and may be at most %.2f", limit.what, limit.value, limit.most)
		}
	}
}
