//go:build full

package call_test

import (
	"errors"
	"testing"

	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/support/knownbug"
)

func TestKnownBugADeskThatHasGivenUpTheLatestUpdateLeavesTheCallOpenElsewhere(t *testing.T) {
	her, crew, desk := called(t, call.Intent{})
	her.say(call.Update, "Rising")
	desk.GaveUp = true
	desk.say(call.Close, "")
	var symptom error
	if c := crew.catchUp().call(); c.State == call.StateOpen {
		if symptom = errors.New("the desk has closed it, and will never get what keeps it open"); !c.Unseen {
			t.Error("the crew is not told why it is open")
		}
	}
	knownbug.Shows(t, symptom)
}
