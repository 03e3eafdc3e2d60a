//go:build full && linux

package index

import (
	"fmt"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/support/knownbug"
)

// wrongWait is an error unless the call with the longest wait has waited so long.
func (d *desk) wrongWait(want time.Duration) error {
	if got := d.view().Triage(TriageQuery{Most: 1}).Cases[0].Wait; got != want {
		return fmt.Errorf("it has waited %v, not %v", got, want)
	}
	return nil
}

func TestKnownBugAPauseWithNoWitnessIsTakenForASetClock(t *testing.T) {
	d := newDesk(t, 0)
	d.call(0, 0) // its own
	d.truth = d.truth.Add(time.Hour)
	d.step(time.Hour)
	knownbug.Shows(t, d.wrongWait(time.Hour+time.Minute))
}

func TestKnownBugASetClockWhoseWitnessesWereAsSlowIsTakenForAPause(t *testing.T) {
	d := newDesk(t, -day)
	d.call(1, -day)
	d.step(day)
	knownbug.Shows(t, d.wrongWait(time.Minute))
}
