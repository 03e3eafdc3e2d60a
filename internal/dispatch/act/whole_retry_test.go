package act_test

import (
	"testing"

	"floodlight.example/floodlight/internal/dispatch/call"
)

func TestARetryOfAWholeContinuedCallUndoesNoEnd(t *testing.T) {
	for _, end := range []call.Act{call.Close, call.Resolved} {
		n, restored, desk := newNode(t, 9), newNode(t, 9), newNode(t, 1)
		old := n.sos("ann", call.Intent{Text: "On the roof", People: 3})
		id := restored.again("ann", old, "The water is back", "key").Call
		desk.hear(restored.hear(n)).say("clerk", id, end)
		before := len(restored.hear(desk).Entries)
		restored.again("ann", old, "The water is back", "key")
		if g := restored.group(id); len(restored.Entries) != before || g.State == call.StateOpen && g.SaidResolved == 0 {
			t.Errorf("after %s, the retry has sent %d messages, and the call is %s", end, len(restored.Entries)-before, g.State)
		}
	}
}
