//go:build full

package index

import (
	"errors"
	"testing"

	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/support/knownbug"
)

func TestKnownBugReceiptThatIsGivenUpUnreadIsNotShown(t *testing.T) {
	own := sos(0, 1, "On the roof")
	word := send(county, 2, call.Body{Act: call.Here, Call: call.NoCall, DeskKeys: call.DeskKeys{Got: call.MarksOf([]call.Mark{call.MarkOf(own.ID)})}})
	r := newRig(t, own, word)
	r.giveUp(word)
	var symptom error
	if g, _ := r.view().Group(own.ID, 0); g.Reached == "" {
		symptom = errors.New("her call does not say that it has reached the desk")
	}
	knownbug.Shows(t, symptom)
}
