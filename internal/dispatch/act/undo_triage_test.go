package act_test

import (
	"testing"

	"floodlight.example/floodlight/internal/dispatch/call"
)

func TestUndoingARowsTriageLeavesADuplicateTheLifeThatWasItsOwn(t *testing.T) {
	for _, story := range []struct{ own, rows, want call.Danger }{
		{call.Life, "", call.Life}, {call.Life, call.Minor, call.Life}, {"", call.Life, ""}, {"", call.Minor, ""},
	} {
		n := newNode(t, 1)
		main, duplicate := n.sos("ann", call.Intent{}), n.sos("bo", call.Intent{})
		n.do("clerk", main, call.Intent{Act: call.Triage, Danger: call.Minor})
		if story.own != "" {
			n.do("clerk", duplicate, call.Intent{Act: call.Triage, Danger: story.own})
		}
		if n.join(duplicate, main); story.rows != "" {
			n.do("clerk", main, call.Intent{Act: call.Triage, Danger: story.rows})
		}
		if n.do("clerk", main, call.Intent{Act: call.Triage}); n.group(duplicate).Danger != story.want {
			t.Errorf("%+v: its danger is %q", story, n.group(duplicate).Danger)
		}
		if n.do("clerk", duplicate, call.Intent{Act: call.Triage}); n.group(duplicate).Danger != "" {
			t.Errorf("%+v: its own triage cannot be undone", story)
		}
	}
}
