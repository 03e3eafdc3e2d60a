package act_test

import (
	"testing"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
)

func TestACrewTurnsBackFromACallThatItsPhoneHasGivenUp(t *testing.T) {
	for _, signsOff := range []bool{false, true} {
		desk, boat := newNode(t, 1), newNode(t, 9)
		id := desk.sos("ann", call.Intent{})
		crew := boat.signOn("boat", false)
		desk.hear(boat).do("clerk", id, call.Intent{Act: call.Assign, Crew: crew})
		boat.hear(desk).say("boat", id, call.OnMyWay)
		boat.GiveUp(noon, func(e floodlight.Entry) bool { return e.Late })
		if signsOff {
			boat.signOn("boat", true)
		} else {
			boat.do("boat", id, call.Intent{Act: call.Withdraw})
		}
		if g := desk.hear(boat).group(id); g.Coming != 0 || g.Assignments[0].State != call.JobDeclined {
			t.Errorf("%d are coming, and the job is %s", g.Coming, g.Assignments[0].State)
		}
	}
}

func TestADeskSaysThatItHasACallOnlyOnceItsFirstMessageHasCome(t *testing.T) {
	desk, shelter := newNode(t, 1), newNode(t, 9)
	shelter.say("ann", shelter.sos("ann", call.Intent{}), call.Update)
	desk.Arrive(shelter.Entries[1].Message, noon, false)
	for _, want := range []int{1, 2} {
		desk.read(func(v *index.View) {
			if marks, _ := v.Unreceipted(0, v.End(), 10); len(marks) != want {
				t.Errorf("it has %d receipts to give, want %d", len(marks), want)
			}
		})
		desk.hear(shelter)
	}
}
