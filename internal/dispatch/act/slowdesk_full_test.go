//go:build full

package act_test

import (
	"errors"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/dispatch/act"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/support/knownbug"
)

func TestKnownBugASlowDesksOrderIsExpiredAfterACatchUp(t *testing.T) {
	relay, sent := newNode(t, 9), noon.Add(-5*time.Hour)
	relay.hearOrder(1, call.Body{Act: call.Announce, Text: "Leave", UntilS: sent.Add(4 * time.Hour).Unix()}, sent, noon)
	var symptom error
	if len(inForce(t, newNode(t, 8).hear(relay).index, noon)) == 0 {
		symptom = errors.New("an order that was given just now, for 4 hours, has expired")
	}
	knownbug.Shows(t, symptom)
}

func TestKnownBugAFastDesksUpdatePutsOffTheEnd(t *testing.T) {
	desk, trueNow, end := newNode(t, 1), noon.Add(-5*time.Hour), noon.Add(time.Hour).Unix()
	desk.hearOrder(2, call.Body{Act: call.Announce, Text: "Leave", UntilS: end}, trueNow, noon)
	got, err := desk.UpdateNotice(t.Context(), act.Order{Topic: "mill", Text: "Leave now"})
	check(t, err)
	var symptom error
	if got.UntilS != end {
		symptom = errors.New("an update that gave no end has moved it")
	}
	knownbug.Shows(t, symptom)
}
