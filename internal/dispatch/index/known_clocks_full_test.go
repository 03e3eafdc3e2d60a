//go:build full

package index

import (
	"fmt"
	"testing"
	"time"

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
