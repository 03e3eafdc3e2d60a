package call_test

import (
	"testing"

	"floodlight.example/floodlight/internal/dispatch/call"
)

func TestACallerWhoCallsAgainHasMovedOnlyIfSheSaysSo(t *testing.T) {
	for _, moved := range []bool{false, true} {
		her, _, _ := called(t, call.Intent{At: at(7), WithinM: 30})
		her.say(call.Update, "Baby is cold")
		body, err := call.ComposeCall(new(her.call()), call.Speaker{}, call.Intent{Text: "Still here", Moved: moved})
		if err != nil {
			t.Fatal(err)
		}
		first, update := her.send(body), her.say(call.Update, "")
		for _, n := range []*node{her, her.node(9, first), her.node(9, update)} {
			if c := n.call(); c.Moved != moved || (c.At == nil) != moved || !moved && (!c.Stale || c.WithinM != 30) {
				t.Errorf("when it is %v that she said so, she is at %+v, stale: %v", moved, c.Details, c.Stale)
			}
		}
		if call.Parse(first.Body).At != nil || call.Parse(update.Body).At != nil {
			t.Error("an earlier release takes the position for certain")
		}
		if her.do(call.Intent{Act: call.Update, At: at(7)}); her.call().Stale {
			t.Error("she cannot confirm it")
		}
	}
}
