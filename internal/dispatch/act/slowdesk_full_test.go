//go:build full

package act_test

import (
	"testing"
	"time"

	"floodlight.example/floodlight/internal/dispatch/act"
	"floodlight.example/floodlight/internal/dispatch/call"
)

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
