//go:build full

package index

import (
	"errors"
	"testing"

	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/support/knownbug"
)

// A full folder gives up whole files, so a cancel can go before its call. The history here is told to do
// that, so a mend in the store alone needs a test of its own.
func TestKnownBugCallReopensOnceItsCancelIsGivenUp(t *testing.T) {
	help := sos(1, 100, "roof")
	cancel := send(1, 100, call.Body{Act: call.Cancel, Call: help.ID, Seq: 1})
	r := newRig(t, cancel, help) // a catch-up goes backwards
	if c, held := r.view().Call(help.ID, 0); !held || c.State != call.StateCancelled {
		t.Fatalf("with its cancel, the call is %s", summary(c, held))
	}

	r.giveUp(cancel)
	r.restart()
	var symptom error
	if c, held := r.view().Call(help.ID, 0); held && c.State == call.StateOpen {
		symptom = errors.New("the cancelled call is open again")
		if !c.Partial {
			t.Error("it is not even marked as partial")
		}
	}
	knownbug.Shows(t, symptom)
}
