package sendqueue_test

import (
	"testing"
	"time"

	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/sendqueue"
	"floodlight.example/floodlight/internal/mesh/wire"
)

func TestPacedBacklogSharesWakeUpsAndLosesNoCredit(t *testing.T) {
	const messages, credit, period = 4000, 140_000, 10 * time.Second
	for _, wakesEvery := range []time.Duration{10 * time.Millisecond, period} {
		r := newRig(t, wifi)
		r.SetCredit(0, credit)
		bytes := len(r.push(messages, message.Status, old, 1, 1).Raw)
		timers := 0
		for end := r.now + period; r.now < end; {
			due, other := r.Flush(r.now), r.now.Truncate(wakesEvery)+wakesEvery
			if len(r.ends[0].frames) > 0 {
				r.carry(0)
			} else if r.now = min(due, other); due < other {
				timers++
			}
		}
		// A long queue adds up to three tenths.
		share := float64(len(r.ends[0].got)*bytes) / period.Seconds() / credit
		if share < 1.25 || share > 1.32 || (timers == 0) != (wakesEvery < period) {
			t.Errorf("woken every %v, the link had %.2f of its credit, and took %d timers", wakesEvery, share, timers)
		}
	}
}

func TestSpacedBacklogWaitsForAGapUnlessItIsInAHurry(t *testing.T) {
	for _, c := range []struct {
		spaced  bool
		hurried link.Set
		gap     int // in airtimes of a message
	}{{true, 0, 2}, {false, 0, 0}, {true, link.Only(0), 0}} {
		r := newRig(t, wifi)
		r.SetSpaced(c.spaced)
		r.Hurry(c.hurried)
		r.SetCredit(0, 200_000)
		start, m := r.now, r.message(message.Status, 1, message.MaxBodyBytes)
		r.Push(r.now, link.Only(1), m, sendqueue.Stamp{Born: r.now}, link.None)
		r.push(1, message.Status, old, 1, 1)
		if r.finish(); len(r.ends[0].got) != 1 || r.now-start != time.Duration(c.gap)*r.Airtime(len(m.Raw)) {
			t.Errorf("%+v: %d went, after %v", c, len(r.ends[0].got), r.now-start)
		}
	}
}

func TestOnFullAirOnlySOSNeverYieldsAndTheRestGainWithAge(t *testing.T) {
	const messages, wait = 1000, 80 * time.Millisecond
	sent := func(kind message.Kind, age time.Duration) int {
		r := onFullAir(t, wait)
		r.push(messages, kind, age, 1, 1)
		for end := r.now + 4*time.Second; r.now < end; {
			if r.SetCredit(0, 0); !r.step() { // as each tick does
				break
			}
		}
		return len(r.ends[0].got)
	}
	sos, young, held := sent(message.SOS, fresh), sent(message.Status, fresh), sent(message.Status, 8*time.Second)
	backlog, due := sent(message.Status, wire.FreshFor), sent(message.Status, old-10*time.Second)
	if sos < messages || young > messages/4 || held < 4*young || backlog == 0 || backlog > young || due < 2*backlog {
		t.Errorf("it sent %d SOS; %d young status and %d held up; %d old ones and %d nearly due", sos, young, held, backlog, due)
	}
}

func TestBacklogCrossesFullAirOnATrunk(t *testing.T) {
	sent := func(beyond uint32) int {
		r := onFullAir(t, 40*time.Millisecond)
		r.SetBeyond(0, beyond)
		r.push(1000, message.Status, wire.FreshFor, 1, 1)
		for end := r.now + 4*time.Second; r.now < end && r.step(); {
			r.SetCredit(0, 0)
		}
		return len(r.ends[0].got)
	}
	if leaf, branch, trunk := sent(0), sent(12), sent(100); leaf == 0 || branch > 3*leaf || branch > 250 || trunk < 1000 {
		t.Errorf("it sent %d to a leaf, %d on a branch and %d on a trunk", leaf, branch, trunk)
	}
}

// onFullAir is a rig in a crowd whose frames wait so long.
func onFullAir(t *testing.T, wait time.Duration) *rig {
	r := newRig(t, wifi)
	for frame := range time.Duration(50) {
		timing := wire.AppendTiming(nil, wire.Timing{Wait: wait, LinkWait: wait})
		if err := r.air.OnTiming(r.now+min(frame, 1)*wait, 0, timing[1:]); err != nil {
			t.Fatal(err)
		}
	}
	r.air.Review(time.Second, r.Rate(), 60)
	r.SetCredit(0, 0)
	return r
}

func TestLinkWaitsOutItsGapOnlyToFillABurst(t *testing.T) {
	for name, c := range map[string]struct {
		wait     time.Duration
		beyond   uint32
		messages int
		goes     bool
	}{
		"a few for a leaf":    {25 * time.Millisecond, 0, 3, false},
		"a few for a trunk":   {25 * time.Millisecond, 60, 3, true},
		"a burst for a leaf":  {25 * time.Millisecond, 0, 30, true},
		"a burst that yields": {80 * time.Millisecond, 0, 30, false},
	} {
		r := onFullAir(t, c.wait)
		r.SetBeyond(0, c.beyond)
		r.now += time.Second
		r.push(3, message.Status, fresh, 1, 1)
		r.Flush(r.now)
		r.now += 10 * time.Millisecond
		r.push(c.messages, message.Status, fresh, 1, 1)
		r.push(1, message.SOS, fresh, 1, 1)
		if r.Flush(r.now); (r.SentAt(0) == r.now) != c.goes {
			t.Errorf("%s: the last frame went %v ago", name, r.now-r.SentAt(0))
		}
	}
}
