package sendqueue_test

import (
	"testing"
	"time"

	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/sendqueue"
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
