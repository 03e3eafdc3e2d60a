//go:build full

package act_test

import (
	"errors"
	"testing"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/support/knownbug"
)

func (n *node) openAgain(id floodlight.ID) error {
	if n.group(id).State == call.StateOpen {
		return errors.New("a call that was closed with its row is open")
	}
	return nil
}

func TestKnownBugAnEarlierReleasesUpdateAfterACloseReopensTheWholeRow(t *testing.T) {
	desk, main, duplicate := joinedPair(t)
	desk.say("clerk", main, call.Close)
	update := call.Body{Text: "I need my pills", Act: call.Update, Call: main, Device: "ann", Stamp: call.Stamp{Run: "aaaaa", N: 1}}
	_, err := disk{desk.History, desk}.Send(t.Context(), floodlight.KindSOS, update.Encode(), "")
	check(t, err)
	knownbug.Shows(t, desk.followUp().openAgain(duplicate))
}
