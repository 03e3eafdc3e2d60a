package index

import (
	"testing"
	"time"

	"floodlight.example/floodlight/internal/dispatch/call"
)

// It has the bytes of a call that a right clock made five hours ago.
func TestALateCallFromASlowClockHasTheLongerWaitAndIsMarked(t *testing.T) {
	r := newRig(t)
	r.now = time.Unix(1e9, 0)
	r.Arrive(sos(1, r.now.Add(-time.Minute-5*time.Hour).Unix(), "made a minute ago"), r.now, true)
	if c := r.view().Triage(TriageQuery{Most: 1}).Cases[0]; c.Wait != 5*time.Hour+time.Minute || !c.WaitUnsure {
		t.Errorf("it has waited %v; unsure: %v", c.Wait, c.WaitUnsure)
	}
}

// This is also the history of a fast clock that was put right, at a desk that was then off for three days.
func TestAClaimLapsesWhereTheClockHasGoneFarBackAndReturned(t *testing.T) {
	r, help := newRig(t), sos(1, 1e9, "On the roof")
	r.now = time.Unix(1e9, 0)
	r.Arrive(help, r.now, false)
	r.Arrive(say(2, 1e9, call.OnMyWay, help), r.now, false)
	r.Arrive(sos(3, 1e9, "In a car"), r.now.Add(-72*time.Hour), false)
	r.Arrive(sos(4, 1e9, "In a tree"), r.now, false)
	if c, _ := r.view().Call(help.ID, 0); c.Coming != 0 || c.Lapsed != 1 {
		t.Errorf("%d are coming, and %d have lapsed", c.Coming, c.Lapsed)
	}
	r.Arrive(say(2, 1e9+1, call.OnMyWay, help), r.now, false)
	if c, _ := r.view().Call(help.ID, 0); c.Coming != 1 {
		t.Errorf("once the crew has answered again, %d are coming", c.Coming)
	}
}
