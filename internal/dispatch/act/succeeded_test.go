package act_test

import (
	"testing"
	"time"

	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
)

func TestAProgramsCrewKeepsItsJobsOnceARestoreHasGivenItsNodeAnotherKey(t *testing.T) {
	for _, device := range []string{"boat", ""} {
		for _, restored := range []bool{true, false} { // or else it has parted from a copy
			desk, before := newNode(t, 1), newNode(t, 8)
			crew, err := before.SignOn(t.Context(), phone(device), "Boat 7", nil, false)
			check(t, err)
			id := desk.sos("ann", call.Intent{})
			desk.hear(before).do("clerk", id, call.Intent{Act: call.Assign, Crew: crew})
			after, want := rekeyed(before), []call.Job{call.JobWaiting, call.JobWaiting}
			if restored {
				after.Node.Succeeded, want = after.Node.Former, []call.Job{call.JobAccepted, call.JobDeclined}
			}
			after.hear(desk).read(func(v *index.View) {
				if c, _ := v.Crew(v.OwnCrew(device), 9); (len(c.Jobs) == 1) != restored {
					t.Errorf("%q has %d jobs, when it is %v that it was restored", device, len(c.Jobs), restored)
				}
			})
			after.ahead.Store(int64(time.Second))
			after.say(device, id, call.OnMyWay)
			accepted := desk.hear(after).group(id).Assignments[0].State
			as, err := after.SignOn(t.Context(), phone(device), "Boat 7", nil, true)
			check(t, err)
			if left := desk.hear(after).group(id).Assignments[0].State; accepted != want[0] || left != want[1] || (as == crew) != restored {
				t.Errorf("the job of %q is %s and then %s, want %s", device, accepted, left, want)
			}
		}
	}
}
