package link_test

import (
	"slices"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/mesh/link"
)

const ms = time.Millisecond

func TestSet(t *testing.T) {
	var set link.Set
	for _, s := range []link.Slot{link.MaxSlots - 1, 5, 0, link.None, 9, 5} {
		set.Put(s, true)
	}
	set.Put(9, false)
	if got := slices.Collect(set.All()); !slices.Equal(got, []link.Slot{0, 5, link.MaxSlots - 1}) || set.Len() != 3 {
		t.Errorf("the set holds %v", got)
	}
	if set.Has(link.None) || set.Has(9) || !set.Has(5) {
		t.Errorf("Has is wrong about %b", set)
	}
}

func TestSilenceIsMeasuredAgainstThePromise(t *testing.T) {
	h := link.NewHealth(time.Second)
	if late := h.Overdue(time.Second + link.MaxGap + ms); late != ms {
		t.Errorf("a new link is %v overdue", late)
	}
	if h.Gap = 150 * ms; h.Overdue(1100*ms) != -50*ms {
		t.Errorf("a link with 50 ms to go is %v overdue", h.Overdue(1100*ms))
	}
}

// The two ends' clocks are unrelated, and the stamps wrap many times.
func TestRoundTripAndProofOfReceipt(t *testing.T) {
	const oneWay, held, offset = 15300 * time.Microsecond, 700 * ms, 12345678 * time.Microsecond
	here, there := link.NewHealth(0), link.NewHealth(offset)
	var trips, theirs link.Trips
	if until := here.Observe(0, there.Clock(offset), &trips); until >= 0 {
		t.Errorf("a peer that has heard nothing proves receipt until %v", until)
	}
	for sentAt := time.Second; sentAt < 5*time.Minute; sentAt += 1000137 * time.Microsecond {
		there.Observe(offset+sentAt+oneWay, here.Clock(sentAt), &theirs)
		until := here.Observe(sentAt+2*oneWay+held, there.Clock(offset+sentAt+oneWay+held), &trips)
		if until > sentAt || until < sentAt-2*ms || (trips.Mean()-2*oneWay).Abs() > 2*ms {
			t.Fatalf("a stamp of %v proves receipt until %v, and the round trip is %v", sentAt, until, trips.Mean())
		}
	}
	if c := there.Clock(offset + 7*time.Minute); c.HeldMs != 0 {
		t.Errorf("a stamp old enough to have wrapped is echoed: %+v", c)
	}
}

func TestLiesAboutTheClockAreBounded(t *testing.T) {
	for _, c := range []link.Clock{{Echo: 1001, HeldMs: 1}, {Echo: 1000, HeldMs: 1<<16 - 1}} {
		h, trips := link.NewHealth(0), new(link.Trips)
		if until := h.Observe(time.Second, c, trips); until > time.Second || trips.Mean() <= 0 || trips.Mean() > 3*time.Second {
			t.Errorf("%+v gave a round trip of %v, and receipt until %v", c, trips.Mean(), until)
		}
	}
}
