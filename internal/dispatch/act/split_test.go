package act_test

import (
	"testing"

	"floodlight.example/floodlight/internal/dispatch/call"
)

func TestASplitGivesBackTheDangerThatTheRowHadLowered(t *testing.T) {
	for _, test := range []struct {
		name      string
		said, set call.Danger
		onRow     bool
		want      call.Danger
	}{
		{"a life, lowered with the row", call.Life, call.Minor, true, call.Life},
		{"a usual call, lowered with the row", "", call.Minor, true, ""},
		{"raised with the row", "", call.Life, true, call.Life},
		{"lowered by itself", call.Life, call.Minor, false, call.Minor},
	} {
		n := newNode(t, 1)
		main, duplicate := n.sos("ann", call.Intent{}), n.sos("bob", call.Intent{Danger: test.said})
		n.join(duplicate, main)
		on := duplicate
		if test.onRow {
			on = main
		}
		triage := call.Intent{Act: call.Triage, Danger: test.set}
		if n.do("clerk", on, triage); n.group(duplicate).Danger != test.set {
			t.Errorf("%s: while joined, the danger is %q", test.name, n.group(duplicate).Danger)
		}
		if n.say("clerk", duplicate, call.Split); n.group(duplicate).Danger != test.want {
			t.Errorf("%s: after the split, the danger is %q", test.name, n.group(duplicate).Danger)
		}
		if n.do("clerk", duplicate, triage); n.group(duplicate).Danger != test.set {
			t.Errorf("%s: set anew, the danger is %q", test.name, n.group(duplicate).Danger)
		}
	}
}
