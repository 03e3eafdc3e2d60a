package act_test

import (
	"testing"

	"floodlight.example/floodlight/internal/dispatch/call"
)

func TestARemovedKeysReopeningGoesWithItUnlessTheCallerHasWrittenSince(t *testing.T) {
	for wrote, want := range map[bool]call.State{false: call.StateClosed, true: call.StateOpen} {
		desk, stolen := newNode(t, 1), newNode(t, 2)
		id := desk.sos("ann", call.Intent{})
		desk.say("clerk", id, call.Close)
		stolen.hear(desk).say("clerk", id, call.Reopen)
		if desk.hear(stolen).wantStates(call.StateOpen, id); wrote {
			desk.say("ann", id, call.Update)
		}
		desk.index.SetTrust(call.Trust{{1}: "County"})
		desk.wantStates(want, id)
	}
}
