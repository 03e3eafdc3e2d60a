package act_test

import (
	"errors"
	"testing"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/act"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
)

func TestAStaleCloseOfARowClosesNoneOfItsCalls(t *testing.T) {
	n, main, duplicate := joinedPair(t)
	version := n.group(main).Version
	n.say("ann", main, call.Update)
	n.do("clerk", main, call.Intent{Act: call.Close, Version: version})
	if n.group(main).State != call.StateOpen || n.group(duplicate).State != call.StateOpen {
		t.Error("part of an emergency that goes on is closed")
	}
}

func TestReopeningARowLeavesTheDuplicateThatWasClosedSingly(t *testing.T) {
	n, main, duplicate := joinedPair(t)
	other := n.sos("cat", call.Intent{})
	n.join(other, main)
	n.say("clerk", duplicate, call.Close)
	n.say("clerk", main, call.Close)
	n.say("clerk", main, call.Reopen)
	if singly, along := n.group(duplicate).State, n.group(other).State; singly != call.StateClosed || along != call.StateOpen {
		t.Errorf("the call that was closed singly is %s, and the one that was closed with the row is %s", singly, along)
	}
	if n.say("clerk", duplicate, call.Reopen); n.group(duplicate).State != call.StateOpen {
		t.Error("it cannot be reopened by itself")
	}
}

func TestAnEndWaitsOnlyForTheHistoryOfItsGroup(t *testing.T) {
	for _, end := range []call.Act{call.Resolved, call.Close} {
		for duplicates := range 3 {
			n := newNode(t, 1)
			n.flood(20_000)
			calls := []floodlight.ID{n.sos("ann", call.Intent{})}
			for i := range duplicates { // a chain, whose far end is the oldest
				calls = append(calls, n.sos("bob", call.Intent{}))
				n.join(calls[i], calls[i+1])
			}
			n.start(watchedDisk{slowDisk{disk: disk{new(*n.History), n}}, func() { t.Errorf("a %s waited for all of history", end) }})
			n.Writer = act.NewWriter(disk{n.History, n}, n.index)
			n.do("clerk", calls[duplicates], call.Intent{Act: end})
			n.start(n.History)
			for _, id := range calls {
				if g := n.group(id); g.State == call.StateOpen && g.SaidResolved == 0 {
					t.Errorf("a %s missed one of %d calls", end, len(calls))
				}
			}
		}
	}
}

func TestTurningBackFromARowReachesEachCallThatTheCrewHad(t *testing.T) {
	n, main, duplicate := joinedPair(t)
	n.say("boat", duplicate, call.OnMyWay)
	if n.say("boat", main, call.Withdraw); n.rows(index.Waiting).Total != 1 {
		t.Error("the row still counts on it")
	}
}

func TestTakingBackACloseOpensAllOfItsRow(t *testing.T) {
	n, main, duplicate := joinedPair(t)
	n.say("clerk", main, call.Close)
	if n.say("clerk", main, call.Withdraw); n.group(duplicate).State != call.StateOpen {
		t.Error("the duplicate is still closed")
	}
}

func TestGoingBackToARowDeclinesNoneOfItsJobs(t *testing.T) {
	n, main, duplicate := joinedPair(t)
	n.do("clerk", duplicate, call.Intent{Act: call.Assign, Crew: n.signOn("boat", false)})
	n.say("boat", main, call.Resolved)
	if n.say("boat", main, call.OnMyWay); n.group(duplicate).Assignments[0].State != call.JobAccepted {
		t.Errorf("the job is %s", n.group(duplicate).Assignments[0].State)
	}
}

func TestSigningOffDeclinesAJobThatADuplicatesPleaHasUndone(t *testing.T) {
	n, main, duplicate := joinedPair(t)
	n.do("clerk", main, call.Intent{Act: call.Assign, Crew: n.signOn("boat", false)})
	n.say("boat", main, call.Resolved)
	n.say("bob", duplicate, call.Update)
	if n.signOn("boat", true); n.group(main).Assignments[0].State != call.JobDeclined {
		t.Errorf("the job is %s", n.group(main).Assignments[0].State)
	}
}

func TestAResolvedDoesNotStandOnACallThatIsSplitOff(t *testing.T) {
	n, main, duplicate := joinedPair(t)
	boat := newNode(t, 9).hear(n)
	n.say("clerk", duplicate, call.Split)
	boat.say("boat", main, call.Resolved)
	if n.hear(boat); n.group(duplicate).SaidResolved != 0 || n.group(main).SaidResolved != 1 {
		t.Error("it does not stand on just the call that the crew went to")
	}
}

func TestACloseThatFailsHalfWayDoesNotSayThatNothingWasSaved(t *testing.T) {
	for failsIn := 1; failsIn <= 2; failsIn++ {
		n, main, _ := joinedPair(t)
		n.failsIn = failsIn
		_, err := n.Act(t.Context(), main, phone("clerk"), call.Intent{Act: call.Close}, "")
		if err == nil || errors.Is(err, floodlight.ErrDiskFull) != (failsIn == 1) {
			t.Errorf("when send %d fails, it says %v", failsIn, err)
		}
	}
}

func TestARetryByCodeGoesToTheCallOfItsFirstTry(t *testing.T) {
	n, in := newNode(t, 1), call.Intent{Act: call.Close}
	first := n.sos("ann", call.Intent{})
	_, err := n.Act(t.Context(), first, phone("clerk"), in, "key")
	check(t, err)
	newer := first
	newer[7]++
	n.Add(floodlight.Message{ID: newer, Kind: floodlight.KindSOS, Origin: make([]byte, 32), Body: []byte("Help")})
	for key, want := range map[string]floodlight.ID{"key": first, "another": newer, "": newer} {
		if got, err := n.FindFor(t.Context(), call.CodeOf(first).String(), phone("clerk"), in, key); got != want {
			t.Errorf("with the key %q, the code means %v, %v", key, got, err)
		}
	}
}

func TestAnUndoStopsAtAnExerciseThatRanOutBeforeItsEnding(t *testing.T) {
	n := newNode(t, 1)
	var calls []floodlight.ID
	for range 2 {
		e, err := n.StartExercise(t.Context(), "", n.index.Now().Add(time.Minute))
		check(t, err)
		calls = append(calls, n.sos("ann", call.Intent{Exercise: e.ID}))
		n.ahead.Add(int64(time.Duration(len(calls)-1) * 2 * time.Minute))
		p, err := n.PreviewEnding(t.Context(), act.Ending{}, 0, nil)
		check(t, err)
		_, err = n.EndExercise(t.Context(), act.Ending{}, p.Seen, "")
		check(t, err)
	}
	for range 2 {
		_, err := n.UndoEnding(t.Context(), "")
		check(t, err)
	}
	if n.group(calls[0]).State != call.StateClosed || n.group(calls[1]).State != call.StateOpen {
		t.Error("the undos did not open just the latest exercise's call")
	}
}

func TestAResolvedOnADuplicateDoesNotStandOnTheCallThatItIsSplitFrom(t *testing.T) {
	n, main, duplicate := joinedPair(t)
	boat := newNode(t, 9).hear(n)
	n.say("clerk", duplicate, call.Split)
	boat.say("boat", duplicate, call.Resolved)
	if n.hear(boat); n.group(main).SaidResolved != 0 || n.group(duplicate).SaidResolved != 1 {
		t.Error("it does not stand on just the call that the crew went to")
	}
	n.join(duplicate, main)
	if boat.hear(n).say("boat", duplicate, call.Resolved); n.hear(boat).rows(index.Taken).Total != 1 {
		t.Error("it does not count once they are joined again")
	}
}
