package sendqueue_test

import (
	"testing"
	"time"
)

func TestPathThatHasGrownLongWhileIdleKeepsItsWindow(t *testing.T) {
	r := newRig(t, wifi)
	r.delayed(20*time.Millisecond, 10*time.Second)
	r.beat(2 * time.Second)
	if waiting := r.delayed(2*time.Second, 10*time.Second); waiting > 50 {
		t.Errorf("%d messages wait for a path that has room for them all", waiting)
	}
}

// A neighbour that was paused gives its heartbeats a long round trip too.
func TestOneQuickAnswerEndsTheBeliefInAGrownPath(t *testing.T) {
	waiting := func(believed time.Duration) int {
		r := newRig(t, wifi)
		r.delayed(20*time.Millisecond, 10*time.Second)
		r.beat(believed)
		r.delayed(20*time.Millisecond, 2*time.Second)
		return r.delayed(2*time.Second, 10*time.Second)
	}
	if got, want := waiting(2*time.Second), waiting(0); got != want {
		t.Errorf("%d messages wait behind a later queue, and %d if the path was never taken for long", got, want)
	}
}

// beat has the first link's heartbeats settle at a round trip.
func (r *rig) beat(trip time.Duration) {
	for range 100 {
		r.Path(0).Trips.Beat(trip)
	}
	r.ReviewTrip(0)
}
