//go:build full

package act_test

import (
	"errors"
	"testing"

	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/support/knownbug"
)

// Earlier releases read no proof, so only a close would end the call there.
func TestKnownBugADeskCannotCloseACallThatOnlyAProofHasEnded(t *testing.T) {
	before, wiped := newNode(t, 8), newNode(t, 9)
	made, err := before.Call(t.Context(), resident, call.Intent{}, "")
	check(t, err)
	_, err = wiped.hear(before).Act(t.Context(), made.Call, resident, call.Intent{Act: call.Cancel}, "")
	check(t, err)
	_, err = newNode(t, 1).hear(wiped).Act(t.Context(), made.Call, phone("clerk"), call.Intent{Act: call.Close}, "")
	if !errors.Is(err, call.ErrEnded) {
		check(t, err)
	}
	knownbug.Shows(t, err)
}
