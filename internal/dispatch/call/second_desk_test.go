package call_test

import (
	"testing"
	"time"

	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/call/calltest"
)

func TestASecondDesksCloseRevivesNoClaimThatTheFirstEnded(t *testing.T) {
	her, _, desk := called(t, call.Intent{})
	cutOff, script := her.node(calltest.SpareDesk).catchUp(), her.node(20)
	script.Now = noon.Add(10 * time.Minute)
	script.byHand(call.Body{Act: call.OnMyWay})
	desk.catchUp().say(call.Close, "")
	cutOff.Now = noon.Add(time.Minute)
	cutOff.say(call.Close, "")
	her.Now = noon.Add(2 * time.Minute)
	her.say(call.Update, "")
	her.everywhere("open, 1 unconfirmed")
}
