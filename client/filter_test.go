package client_test

import (
	"testing"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/client"
)

func TestAFilterForPracticeGivesNoRealCall(t *testing.T) {
	node, c := start(t)
	_, err := node.Send(t.Context(), floodlight.KindSOS, []byte("we are on the roof"), "")
	check(t, err)
	practice := client.Filter{Exercise: true}
	calls, errCalls := c.Calls(t.Context(), "start", practice, 0)
	whole, errWhole := c.WholeCalls(t.Context(), "start", practice, 0)
	desk, errDesk := c.Desk(t.Context(), "", practice, 0)
	if errCalls == nil || errWhole == nil || errDesk == nil || len(calls.Calls)+len(whole.Calls)+len(desk.Calls) > 0 {
		t.Errorf("got %d, %d and %d calls, with %v, %v and %v", len(calls.Calls), len(whole.Calls), len(desk.Calls), errCalls, errWhole, errDesk)
	}
}
