package index

import (
	"testing"

	"floodlight.example/floodlight/internal/dispatch/call"
)

func TestACursorFromBetweenPagesNoticesARestoreToAfterIt(t *testing.T) {
	first, second, open := sos(1, 1, "Roof"), sos(2, 2, "Barn"), Filter{States: []call.State{call.StateOpen}}
	r := newRig(t, first, second, sos(3, 3, "Attic"), sos(4, 4, "Car"))
	cursor := r.feed("start", open, 1).Next.String()
	if r.feed(cursor, open, 9).Restarted {
		t.Error("it restarts with no restore")
	}
	if got := newRig(t, first, second, say(1, 5, call.Cancel, first), sos(5, 6, "Tree")).feed(cursor, open, 9); !got.Restarted {
		t.Errorf("it goes on, and %v have left", got.Left)
	}
}
