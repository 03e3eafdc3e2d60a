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

func TestASlowDesksOrderIsInForceIfItIsTrustedAfterItWasHeardLive(t *testing.T) {
	desk, shelter := newClocked(t, 1, -5*time.Hour), newClocked(t, 9, 0)
	shelter.index.SetTrust(call.Trust{})
	shelter.Arrive(desk.send(act.Order{Topic: "mill", Text: "Leave", ForS: 4 * 3600}), noon, true)
	shelter.Arrive(desk.word(), noon, false)
	inForce(t, shelter.index, noon)
	shelter.index.SetTrust(county)
	shelter.wantLeft(4 * time.Hour)
	shelter.restart()
	shelter.wantLeft(4 * time.Hour)
}
