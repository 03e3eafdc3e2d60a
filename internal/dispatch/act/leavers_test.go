package act_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
)

// settle has a node look at its leavers, and checks that a second look sends nothing.
func (n *node) settle() *node {
	n.t.Helper()
	check(n.t, n.TurnBackLeavers(n.t.Context()))
	sent := len(n.Entries)
	if check(n.t, n.TurnBackLeavers(n.t.Context())); len(n.Entries) > sent {
		n.t.Error("the node keeps turning back")
	}
	return n
}

func TestACrewThatSignsOffBeforeItsRestoredPhoneCatchesUpTurnsBack(t *testing.T) {
	for _, answer := range []call.Act{"", call.OnMyWay} {
		desk, boat, restored := newNode(t, 1), newNode(t, 9), newNode(t, 9)
		id, crew := desk.sos("ann", call.Intent{}), boat.signOn("boat", false)
		if desk.hear(boat).do("clerk", id, call.Intent{Act: call.Assign, Crew: crew}); answer != "" {
			boat.hear(desk).say("boat", id, answer)
		}
		restored.ahead.Store(int64(time.Minute))
		restored.signOn("boat", true)
		restored.hear(desk).settle().hear(boat).settle()
		if g := desk.hear(restored).group(id); g.Coming > 0 || g.Assignments[0].State != call.JobDeclined {
			t.Errorf("after %q, %d are coming and the job is %s", answer, g.Coming, g.Assignments[0].State)
		}
	}
}

func TestACrewThatSetsOutAfterSigningOffIsNotTurnedBack(t *testing.T) {
	desk, boat, restored := newNode(t, 1), newNode(t, 9), newNode(t, 9)
	id := desk.sos("ann", call.Intent{})
	boat.signOn("boat", true)
	restored.signOn("boat", true)
	boat.ahead.Store(int64(time.Minute))
	boat.hear(desk).say("boat", id, call.OnMyWay)
	if desk.hear(boat.settle()).hear(restored.hear(boat).settle()).group(id).Coming != 1 {
		t.Error("nobody is coming")
	}
}

// rekeyed is a node that has kept its messages, and taken another key.
func rekeyed(before *node) *node {
	after := newNode(before.t, 9)
	after.Node.Former = append(after.Node.Former, before.Node.Identity)
	for _, e := range before.Entries {
		after.Arrive(e.Message, noon, e.Late)
	}
	return after
}

func TestACrewTurnsBackOnceItsNodeHasAnotherKey(t *testing.T) {
	for _, device := range []string{"~boat", "boat", ""} {
		for _, signsOff := range []bool{false, true} {
			desk, before := newNode(t, 1), newNode(t, 8)
			id := desk.sos("ann", call.Intent{})
			before.hear(desk).say(device, id, call.OnMyWay)
			after := rekeyed(before)
			if signsOff {
				_, err := after.SignOn(t.Context(), phone(device), "Boat 7", nil, true)
				check(t, err)
			} else {
				after.say(device, id, call.Withdraw)
			}
			if desk.hear(after).group(id).Coming > 0 {
				t.Errorf("%q is still coming, when it is %v that it signed off", device, signsOff)
			}
		}
	}
}

func TestAGuestStaysOneCrewOnceItsNodeHasAnotherKey(t *testing.T) {
	desk, before := newNode(t, 1), newNode(t, 8)
	id, crew := desk.sos("ann", call.Intent{}), before.signOn("~boat", false)
	desk.hear(before).do("clerk", id, call.Intent{Act: call.Assign, Crew: crew})
	after := rekeyed(before).hear(desk)
	if after.say("~boat", id, call.OnMyWay); desk.hear(after).group(id).Assignments[0].State != call.JobAccepted {
		t.Error("it cannot accept its job")
	}
	if after.signOn("~boat", true) != crew || desk.hear(after).group(id).Assignments[0].State != call.JobDeclined {
		t.Error("it signs off as another crew")
	}
}

func TestAGuestWhoCallsIsNotSafeUnderHerNodesFormerKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		before := newNode(t, 8)
		for _, device := range []string{"~bob", "~namesake"} {
			body, err := call.ComposeCheckIn(phone(device), "Bob Ray", "")
			check(t, err)
			_, err = disk{before.History, before}.Send(t.Context(), floodlight.KindStatus, body.Encode(), "")
			check(t, err)
		}
		after := rekeyed(before)
		after.sos("~bob", call.Intent{Name: "Bob Ray"})
		synctest.Wait()
		newNode(t, 1).hear(after).read(func(v *index.View) {
			if found, _ := v.CheckIns("Bob", 9); len(found) != 1 || found[0].Device != "~namesake" {
				t.Errorf("%d are safe", len(found))
			}
		})
	})
}

func TestACopysProgramDoesNotTurnTheOriginalsBack(t *testing.T) {
	desk, original := newNode(t, 1), newNode(t, 8)
	id, copied := desk.sos("ann", call.Intent{}), rekeyed(original)
	original.hear(desk).say("boat", id, call.OnMyWay)
	copied.hear(original).say("boat", id, call.Withdraw)
	if copied.signOn("boat", true); desk.hear(copied).group(id).Coming != 1 {
		t.Error("nobody is coming")
	}
}

// Whatever its node has lost, and whichever key that has now, no call counts on a crew whose last word is that it is off duty.
func TestRandomShiftsOfACrewWhoseNodeIsRestored(t *testing.T) {
	for seed := range uint64(100) {
		dice, desk, boat, mesh := rand.New(rand.NewPCG(seed, 0)), newNode(t, 1), newNode(t, 8), newNode(t, 7)
		calls, crew := []floodlight.ID{desk.sos("ann", call.Intent{}), desk.sos("bo", call.Intent{})}, boat.signOn("~boat", false)
		desk.hear(boat.hear(desk))
		backup, rekeyed := slices.Clone(boat.Entries), false
		try := func(n *node, device string, in call.Intent) {
			_, _ = n.Act(t.Context(), calls[dice.IntN(2)], phone(device), in, "") // which may be refused
		}
		for step := range 25 {
			boat.ahead.Store(int64(step+1) * int64(time.Second))
			switch roll := dice.IntN(10); {
			case roll < 3:
				try(boat, "~boat", call.Intent{Act: []call.Act{call.OnMyWay, call.OnMyWay, call.Withdraw}[roll]})
			case roll < 5:
				try(desk, "clerk", call.Intent{Act: []call.Act{call.Assign, call.Assign, call.Unassign}[dice.IntN(3)], Crew: crew})
			case roll < 6:
				boat.signOn("~boat", dice.IntN(2) == 0)
			case roll < 7:
				backup = slices.Clone(boat.Entries)
			case roll < 8:
				desk.hear(mesh.hear(boat.hear(mesh.hear(desk)).settle()))
			default:
				mesh.hear(boat)
				if rekeyed = rekeyed || dice.IntN(4) == 0; rekeyed {
					former := newNode(t, 8).Node.Identity
					boat = newNode(t, 9)
					boat.Node.Former = append(boat.Node.Former, former)
				} else {
					boat = newNode(t, 8)
				}
				for _, e := range backup {
					boat.Arrive(e.Message, noon, e.Late)
				}
				boat.start(boat.History)
			}
		}
		boat.ahead.Store(int64(time.Hour / 2))
		boat.signOn("~boat", true)
		desk.hear(boat.hear(mesh.hear(desk)).settle())
		for _, id := range calls {
			if g := desk.group(id); g.Coming > 0 || len(g.Assignments) > 0 && g.Assignments[0].State != call.JobDeclined {
				t.Errorf("seed %d: %d are coming, or its job stands", seed, g.Coming)
			}
		}
	}
}
