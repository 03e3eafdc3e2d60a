//go:build full

package index

import (
	"fmt"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/support/knownbug"
)

func TestKnownBugLateCallFromASlowClockOverstatesItsWait(t *testing.T) {
	r := newRig(t)
	r.now = time.Unix(1e9, 0)
	r.Arrive(sos(1, r.now.Add(-time.Minute-5*time.Hour).Unix(), "made a minute ago"), r.now, true)
	var symptom error
	if c := r.view().Triage(TriageQuery{Most: 1}).Cases[0]; c.Wait > time.Hour {
		if symptom = fmt.Errorf("it has waited %v", c.Wait); !c.WaitUnsure {
			t.Error("the desk is not shown the doubt")
		}
	}
	knownbug.Shows(t, symptom)
}

func TestKnownBugAClockThatGoesBackForAMomentEndsClaims(t *testing.T) {
	r, help := newRig(t), sos(1, 1e9, "On the roof")
	r.now = time.Unix(1e9, 0)
	r.Arrive(help, r.now, false)
	r.Arrive(say(2, 1e9, call.OnMyWay, help), r.now, false)
	r.Arrive(sos(3, 1e9, "In a car"), r.now.Add(-72*time.Hour), false)
	r.Arrive(sos(4, 1e9, "In a tree"), r.now, false)
	var symptom error
	if c, _ := r.view().Call(help.ID, 0); c.Coming == 0 {
		symptom = fmt.Errorf("%d claims have lapsed at once", c.Lapsed)
	}
	knownbug.Shows(t, symptom)
}

func TestKnownBugACallHeardOnAStaleClockHasWaitedADayOnceThatIsSet(t *testing.T) {
	r := newRig(t)
	r.now = time.Unix(1e9, 0)
	r.Arrive(sos(1, 1e9, "made just now"), r.now.Add(-24*time.Hour), false)
	var symptom error
	if c := r.view().Triage(TriageQuery{Most: 1}).Cases[0]; c.Wait > time.Hour && !c.WaitUnsure {
		symptom = fmt.Errorf("it has waited %v, with no sign of doubt", c.Wait)
	}
	knownbug.Shows(t, symptom)
}
