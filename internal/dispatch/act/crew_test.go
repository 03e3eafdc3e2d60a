package act_test

import (
	"errors"
	"testing"

	"floodlight.example/floodlight/internal/dispatch/call"
)

func TestACallThatOpensAgainDoesNotCountOnACrewThatHasSignedOff(t *testing.T) {
	for _, accepts := range []bool{false, true} {
		for device, end := range map[string]call.Act{"clerk": call.Close, "ann": call.Cancel} {
			n := newNode(t, 1)
			id := n.sos("ann", call.Intent{})
			restored := newNode(t, 1).hear(n)
			if n.do("clerk", id, call.Intent{Act: call.Assign, Crew: n.signOn("boat", false)}); accepts {
				n.say("boat", id, call.OnMyWay)
			}
			n.say(device, id, end)
			n.signOn("boat", true)
			restored.say("ann", id, call.Update)
			if g := n.hear(restored).group(id); g.Coming > 0 || g.Assignments[0].State != call.JobDeclined {
				t.Errorf("after a %s, %d are coming and the job is %s", end, g.Coming, g.Assignments[0].State)
			}
		}
	}
}

func TestAClaimCountsAfterACloseThatItsNodeDoesNotTrust(t *testing.T) {
	desk, boat := newNode(t, 1), newNode(t, 9)
	boat.index.SetTrust(nil)
	id := desk.sos("ann", call.Intent{})
	desk.say("clerk", id, call.Close)
	desk.say("clerk", id, call.Reopen)
	if boat.hear(desk).say("boat", id, call.OnMyWay); desk.hear(boat).group(id).Coming != 1 {
		t.Error("nobody is coming")
	}
}

func TestTheNodesCancelCoversOnlyWhatItsUserRead(t *testing.T) {
	n := newNode(t, 1)
	id := n.sos("ann", call.Intent{})
	read := n.group(id).Version
	n.say("ann", id, call.Update)
	if n.do("", id, call.Intent{Act: call.Cancel, Version: read}); n.group(id).State != call.StateOpen {
		t.Error("it ended a plea that nobody had read")
	}
}

func TestAJoinMakesNoRingBelowAGroupsHead(t *testing.T) {
	n, _, middle := joinedPair(t)
	last := n.sos("cy", call.Intent{})
	n.join(last, middle)
	if _, err := n.Act(t.Context(), middle, phone("clerk"), call.Intent{Act: call.Join, Into: last.String()}, ""); !errors.Is(err, call.ErrMalformed) {
		t.Errorf("it gives %v, and %d rows", err, n.rows("").Total)
	}
}

func TestARetryFindsATryThatWasSignedAsAHelper(t *testing.T) {
	n := newNode(t, 9)
	id := n.sos("", call.Intent{})
	first, err := n.Act(t.Context(), id, phone("boat"), call.Intent{Act: call.OnMyWay}, "key")
	check(t, err)
	n.Entries[1].Origin = make([]byte, 32)
	if again, _ := n.Act(t.Context(), id, phone("boat"), call.Intent{Act: call.OnMyWay}, "key"); again != first {
		t.Error("it got another id")
	}
}

func TestHerCancelEndsALostCallWithTheOneThatContinuesIt(t *testing.T) {
	for device, want := range map[string][2]int{"ann": {2, 0}, "stranger": {2, 1}} {
		n, restored := newNode(t, 9), newNode(t, 9)
		old := n.sos("ann", call.Intent{Danger: call.Life})
		n.say("ann", old, call.Update)
		next := restored.again(device, old, "At the church", "").Call
		rows := restored.hear(n).rows("")
		restored.say(device, next, call.Cancel)
		if got := [2]int{rows.Total, restored.rows("").Total}; got != want || rows.Cases[0].Danger != call.Life {
			t.Errorf("before and after the cancel by %s there are %v rows", device, got)
		}
	}
}
