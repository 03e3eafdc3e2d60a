//go:build full

package act_test

import (
	"errors"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/support/knownbug"
)

func TestKnownBugASlowDesksOrderIsNotInForceAfterACatchUp(t *testing.T) {
	relay, sent := newNode(t, 9), noon.Add(-5*time.Hour)
	relay.hearOrder(1, call.Body{Act: call.Announce, Text: "Leave", UntilS: sent.Add(4 * time.Hour).Unix()}, sent, noon)
	var symptom error
	if len(inForce(t, newNode(t, 8).hear(relay).index, noon)) == 0 {
		symptom = errors.New("an order that was given just now, for 4 hours, is not in force")
	}
	knownbug.Shows(t, symptom)
}

func TestKnownBugSettingAStoppedDesksClockEndsItsOrder(t *testing.T) {
	desk, sent := newNode(t, 1), noon.Add(-24*time.Hour)
	desk.hearOrder(1, call.Body{Act: call.Announce, Text: "Leave", UntilS: sent.Add(6 * time.Hour).Unix()}, sent, sent)
	var symptom error
	if len(inForce(t, desk.index, noon)) == 0 {
		symptom = errors.New("an order that it gave just before its clock was set, for 6 hours, is not in force")
	}
	knownbug.Shows(t, symptom)
}
