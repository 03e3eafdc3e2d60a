package membership_test

import (
	"errors"
	"testing"

	"floodlight.example/floodlight/internal/knownbug"
	"floodlight.example/floodlight/internal/lab/judge"
	"floodlight.example/floodlight/internal/lab/sim"
	"floodlight.example/floodlight/internal/protocol/wire"
)

// A message may wait for a turn at each hub. Which runs are late shifts with any change of timing, so it tries several.
func TestHubsInSeriesKeepEveryPromise(t *testing.T) {
	t.Parallel()
	var late error
	for seed := int64(1); seed <= 16 && late == nil; seed++ {
		s := newStage(seed, 130)
		hubs := s.scatter(4, 4, 0, 0)
		for i, hub := range hubs {
			if i > 0 {
				s.contact(0, hub, hubs[i-1])
			}
			for _, household := range s.scatter(20, 4, 0, 0) {
				s.contact(0, hub, household)
			}
		}
		s.chatter(30, 95, 1)
		late = s.lateness(t)
	}
	knownbug.Shows(t, late)
}

// On a LAN a dial takes five round trips, and a turn up to eight more.
func TestHubOnALongPathKeepsEveryPromise(t *testing.T) {
	t.Parallel()
	s := newStage(1, 200)
	s.Radio.LatencyMS, s.Radio.DialS, s.Radio.DialFailure = 1400, [2]float64{14, 14.1}, 0
	hub := s.scatter(1, 4, 0, 0)[0]
	for _, dependant := range s.scatter(8, 4, 0, 0) {
		s.contact(0, hub, dependant)
	}
	s.chatter(45, 120, 1)
	knownbug.Shows(t, s.lateness(t))
}

// lateness runs the world, which may break no promise but reach.
func (s *stage) lateness(t *testing.T) error {
	t.Helper()
	if err := s.Prepare(); err != nil {
		t.Fatal(err)
	}
	report, err := sim.Run(t.Context(), s.Scenario, sim.Options{})
	if err != nil {
		t.Fatal(err)
	}
	late := report.Err()
	if delete(report.Broken, judge.Reach); len(report.Broken) > 0 {
		t.Fatalf("more than reach was broken: %v", late)
	}
	return late
}

// A beacon calls its message fresh for 30 s, of which only 5 are left when the two meet.
func TestSurroundedPhoneCallsOneThatItMeetsLongAfterAMessage(t *testing.T) {
	eachRig(t, 4, func(r *rig) {
		r.neighbours(asParent, asSpare, asSpare, asSpare)
		ahead := naming(7, r.kin(wire.NoRoom))
		r.scans(5, ahead...)
		ahead[0].Flags &^= wire.Fresh
		var symptom error
		if r.scans(120, ahead...); r.Dials == 0 {
			symptom = errors.New("in two minutes it has not called the only phone that names the message")
		}
		knownbug.Shows(r.t, symptom)
	})
}
