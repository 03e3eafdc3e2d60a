package act_test

import (
	"testing"

	"floodlight.example/floodlight/internal/dispatch/call"
)

func TestAClerksJoinTheOtherWayReplacesADesksOwn(t *testing.T) {
	for i := range 16 {
		desk, restored, old, next := lostAndContinued(t, byte(9+i))
		desk.followUp().join(next, old)
		if rows := desk.followUp().rows(""); rows.Total != 1 || rows.Cases[0].ID != old {
			t.Errorf("the old call does not head the one row, under key %d", 9+i)
		}
		restored.hear(desk).say("ann", next, call.Cancel)
		restored.wantStates(call.StateCancelled, old, next)
		desk.say("clerk", old, call.Close)
		desk.wantStates(call.StateClosed, old, next)
	}
}

func TestACrossedCloseReopensNoDuplicateOfAnEarlierRow(t *testing.T) {
	desk, ann, bob := joinedPair(t)
	desk.say("clerk", ann, call.Close)
	desk.say("ann", ann, call.Update)
	home := newNode(t, 8)
	cy := home.sos("cy", call.Intent{})
	desk.hear(home).join(ann, cy)
	desk.say("clerk", cy, call.Close)
	home.say("cy", cy, call.Update)
	desk.hear(home).followUp().wantStates(call.StateOpen, cy, ann)
	desk.wantStates(call.StateClosed, bob)
}
