package act_test

import (
	"errors"
	"testing"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
)

func TestHerEndGoesAllTheWayBackThroughTheCallsThatItContinues(t *testing.T) {
	n := newNode(t, 9)
	ids := []floodlight.ID{n.sos("ann", call.Intent{})}
	for range 3 {
		restored := newNode(t, 9)
		restored.flood(len(n.Entries)) // so that its ids are new
		ids = append(ids, restored.again("ann", ids[len(ids)-1], "Moved on", "").Call)
		n.hear(restored)
	}
	for fails := 1; n.group(ids[3]).State == call.StateOpen; fails = 2 { // each try saves at most one message
		n.failsIn = fails
		_, _ = n.Act(t.Context(), ids[3], phone("ann"), call.Intent{Act: call.Cancel}, "key")
	}
	n.wantStates(call.StateCancelled, ids...)
}

func TestARecallCoversAClaimOnAJoinedCallThatIsStillOnItsWay(t *testing.T) {
	for _, swapped := range []bool{false, true} {
		desk, given, claimed := joinedPair(t)
		if swapped {
			given, claimed = claimed, given
		}
		boat := newNode(t, 8)
		crew := boat.signOn("boat", false)
		desk.hear(boat).do("clerk", given, call.Intent{Act: call.Assign, Crew: crew})
		boat.hear(desk).say("boat", claimed, call.OnMyWay)
		desk.do("clerk", given, call.Intent{Act: call.Unassign, Crew: crew, Version: desk.group(given).Version})
		if stage := desk.hear(boat).rows("").Cases[0].Stage; stage != "waiting" {
			t.Errorf("the row is %s", stage)
		}
		desk.do("clerk", given, call.Intent{Act: call.Assign, Crew: crew})
		boat.hear(desk).say("boat", claimed, call.OnMyWay)
		if stage := desk.hear(boat).rows("").Cases[0].Stage; stage != "taken" {
			t.Errorf("once it is sent again, the row is %s", stage)
		}
	}
}

func TestAForgottenCrewIsGivenNoJobUntilItSignsOnAgain(t *testing.T) {
	n := newNode(t, 1)
	id, crew := n.sos("ann", call.Intent{}), n.signOn("boat", false)
	check(t, n.ForgetCrew(t.Context(), crew))
	if _, err := n.Act(t.Context(), id, phone("clerk"), call.Intent{Act: call.Assign, Crew: crew}, ""); !errors.Is(err, call.ErrNotFound) {
		t.Errorf("the assignment gets %v", err)
	}
	n.do("clerk", id, call.Intent{Act: call.Assign, Crew: n.signOn("boat", false)})
}
