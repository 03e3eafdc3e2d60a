package membership_test

import (
	"slices"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/lab/judge"
	"floodlight.example/floodlight/internal/lab/sim"
	"floodlight.example/floodlight/internal/mesh/wire"
)

// lateness runs the world, which may break no promise but reach. If a message is still owed at its end, it goes on until that has come.
func (s *stage) lateness(t *testing.T) error {
	t.Helper()
	const moreS = 300
	owed, late := s.breaches(t)
	if !owed {
		return late
	}
	for i, c := range s.Contacts {
		if c.To >= s.Duration() {
			s.Contacts[i].To += moreS * time.Second
		}
	}
	s.DurationS += moreS
	if owed, _ = s.breaches(t); owed {
		t.Fatalf("a message is lost: %v", late)
	}
	return late
}

func (s *stage) breaches(t *testing.T) (neverCame bool, first error) {
	t.Helper()
	if err := s.Prepare(); err != nil {
		t.Fatal(err)
	}
	report, err := sim.Run(t.Context(), s.Scenario, sim.Options{})
	if err != nil {
		t.Fatal(err)
	}
	first = report.Err()
	if delete(report.Broken, judge.Reach); len(report.Broken) > 0 {
		t.Fatalf("more than reach was broken: %v", first)
	}
	return slices.ContainsFunc(report.Promises, func(p judge.Promise) bool { return p.NeverCame > 0 }), first
}

// longestWaitForATurn has the node alone call twice as many laptops as it has slots, which name so many ways in.
func (r *rig) longestWaitForATurn(rivals uint8, dialSeconds int) (longest time.Duration) {
	const settled = time.Minute
	laptops := several(14, wire.SeveralSlots, r.foreigner)
	linkedAt, dialled := map[*phone]time.Duration{}, map[*end]int{}
	for r.now < 5*time.Minute {
		r.label.Root = r.beacon.Root
		r.get(nil)
		for _, e := range r.dialling() {
			if dialled[e]++; dialled[e] >= dialSeconds {
				r.connect(e, asLeaf)
			}
		}
		for _, p := range laptops {
			p.Root, p.Rivals = abroad+uint32(p.addr), rivals
			if slices.ContainsFunc(r.ends, func(e *end) bool { return e.addr == p.addr && e.up && !e.closed }) {
				p.Root, linkedAt[p] = r.label.Root, r.now
			}
			longest = max(longest, r.now-max(linkedAt[p], settled))
		}
		r.scans(1, laptops...)
	}
	return longest
}
