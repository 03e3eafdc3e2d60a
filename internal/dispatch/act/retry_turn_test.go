package act_test

import (
	"testing"
	"time"

	"floodlight.example/floodlight/internal/dispatch/act"
	"floodlight.example/floodlight/internal/dispatch/call"
)

func TestARetryOfCallingAgainWaitsForItsFirstTry(t *testing.T) {
	n := newNode(t, 8)
	old := n.sos("ann", call.Intent{})
	n.say("ann", old, call.Cancel)
	next, desk := n.again("ann", old, "After all", "").Call, newNode(t, 1)
	desk.hear(n).say("clerk", next, call.Close)
	try := func() act.Saved {
		saved, _ := n.CallAgain(t.Context(), old, phone("ann"), call.Intent{Text: "Still here"}, "key")
		return saved
	}
	var second act.Saved
	retried := make(chan struct{})
	meanwhile := func() {
		n.hear(desk)
		go func() {
			defer close(retried)
			second = try()
		}()
		select { // which gives it the chance to overtake
		case <-retried:
		case <-time.After(200 * time.Millisecond):
		}
	}
	n.Writer = act.NewWriter(interrupted{patient{disk{n.History, n}}, &meanwhile}, n.index)
	first := try()
	if <-retried; first.Call != next || second != first || n.rows("").Total != 1 {
		t.Errorf("the tries get %v and %v, and she has %d rows", first, second, n.rows("").Total)
	}
}
