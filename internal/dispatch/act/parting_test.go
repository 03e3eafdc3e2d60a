package act_test

import (
	"testing"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
)

// chain joins a call with a life in danger into a second, and that into a third.
func chain(t *testing.T) (n *node, last, middle, main floodlight.ID) {
	n, main, middle = joinedPair(t)
	last = n.sos("cat", call.Intent{Danger: call.Life})
	n.join(last, middle)
	return n, last, middle, main
}

// partings are the ways to take a call from its row.
var partings = map[string]func(n *node, id floodlight.ID){
	"a split": func(n *node, id floodlight.ID) { n.say("clerk", id, call.Split) },
	"a move":  func(n *node, id floodlight.ID) { n.join(id, n.sos("dan", call.Intent{})) },
}

func TestPartingGivesBackALifeThatTheDeskHadSet(t *testing.T) {
	for name, part := range partings {
		n, main, duplicate := joinedPair(t)
		n.do("clerk", duplicate, call.Intent{Act: call.Triage, Danger: call.Life})
		n.do("clerk", main, call.Intent{Act: call.Triage, Danger: call.Minor})
		if part(n, duplicate); n.group(duplicate).Danger != call.Life {
			t.Errorf("after %s, the danger is %q", name, n.group(duplicate).Danger)
		}
	}
}

func TestPartingGivesBackTheDangerOfADuplicatesDuplicate(t *testing.T) {
	for name, part := range partings {
		n, last, middle, main := chain(t)
		n.do("clerk", main, call.Intent{Act: call.Triage, Danger: call.Minor})
		if part(n, middle); n.group(last).Danger != call.Life {
			t.Errorf("after %s, the danger is %q", name, n.group(last).Danger)
		}
		head := n.group(last).Main.First.Message.ID
		if n.do("clerk", head, call.Intent{Act: call.Triage, Danger: call.Minor}); n.group(last).Danger != call.Minor {
			t.Errorf("after %s, her new row cannot be lowered", name)
		}
	}
}

func TestACloseDoesNotReachTheDuplicateOfACallThatAnotherDeskParted(t *testing.T) {
	for name, part := range partings {
		n, last, middle, main := chain(t)
		spare := newNode(t, 2).hear(n)
		spare.say("clerk", main, call.Close)
		part(n, middle)
		if n.hear(spare); n.group(middle).State != call.StateOpen || n.group(last).State != call.StateOpen {
			t.Fatalf("after %s, the call is %s and its duplicate %s", name, n.group(middle).State, n.group(last).State)
		}
		if n.say("clerk", n.group(last).Main.First.Message.ID, call.Close); n.group(last).State != call.StateClosed {
			t.Errorf("after %s, her new row cannot be closed", name)
		}
	}
}

func TestASplitThatKnewOfACloseOpensNoDuplicate(t *testing.T) {
	n, last, middle, main := chain(t)
	n.say("clerk", main, call.Close)
	if n.say("clerk", middle, call.Split); n.rows("").Total != 0 {
		t.Errorf("the duplicate's duplicate is %s", n.group(last).State)
	}
}

func TestPartingLeavesNoHouseResolvedThatNobodyWentTo(t *testing.T) {
	for name, part := range map[string]func(*node, floodlight.ID){
		"a move": partings["a move"],
		"her end and a split": func(n *node, id floodlight.ID) {
			n.say("bob", id, call.Resolved)
			n.say("clerk", id, call.Split)
		},
		"a close and a split": func(n *node, id floodlight.ID) {
			n.say("clerk", id, call.Close)
			n.say("clerk", id, call.Split)
		},
	} {
		n, main, duplicate := joinedPair(t)
		n.say("boat", duplicate, call.Resolved)
		if part(n, duplicate); n.group(main).SaidResolved != 0 {
			t.Errorf("after %s, the main call is said to be resolved", name)
		}
	}
}

func TestAMoveWithinARowLeavesItsMainCallResolved(t *testing.T) {
	n, last, _, main := chain(t)
	n.say("boat", last, call.Resolved)
	if n.join(last, main); n.group(main).SaidResolved != 1 {
		t.Error("the main call is not said to be resolved")
	}
}

func TestPartingOpensARingThatTwoDesksMade(t *testing.T) {
	for name, part := range partings {
		n := newNode(t, 1)
		a, b := n.sos("ann", call.Intent{}), n.sos("bob", call.Intent{})
		spare := newNode(t, 2).hear(n)
		n.join(a, b)
		spare.join(b, a)
		duplicate := n.hear(spare).group(n.rows("").Cases[0].ID).Duplicates[0].First.Message.ID
		n.say("boat", duplicate, call.Resolved)
		if part(n, duplicate); n.rows("").Total != 2 || n.group(a).SaidResolved+n.group(b).SaidResolved != 1 {
			t.Errorf("after %s there are %d rows, of which %d are taken", name, n.rows("").Total, n.rows(index.Taken).Total)
		}
	}
}

func TestARetryReachesTheFarEndOfAChain(t *testing.T) {
	for failsIn := 2; failsIn <= 3; failsIn++ {
		for _, flip := range []bool{false, true} { // since the ids decide nothing
			n := newNode(t, 1)
			last, middle, main := n.sos("ann", call.Intent{}), n.sos("bob", call.Intent{}), n.sos("cat", call.Intent{})
			if flip {
				last, middle = middle, last
			}
			n.join(last, middle)
			n.join(middle, main)
			for _, step := range []struct {
				act  call.Act
				want call.State
			}{{call.Close, call.StateClosed}, {call.Reopen, call.StateOpen}} {
				n.tryTwice(main, "clerk", call.Intent{Act: step.act, Text: string(step.act), Version: n.group(main).Version}, failsIn)
				if got := n.group(last).State; got != step.want {
					t.Errorf("a %s whose send %d failed left the last call %s", step.act, failsIn, got)
				}
			}
		}
	}
}

func TestACallCanBeJoinedIntoOneThatAnEndedDuplicateHasLeft(t *testing.T) {
	n, last, middle, main := chain(t)
	n.say("bob", middle, call.Cancel)
	n.join(main, last)
	n.say("boat", main, call.Resolved)
	if n.say("clerk", main, call.Split); n.rows("").Total != 2 || n.group(last).SaidResolved != 0 {
		t.Errorf("after the split there are %d rows, of which %d are taken", n.rows("").Total, n.rows(index.Taken).Total)
	}
}

func TestHerEndLeavesTheOldCallThatADeskHasSplitHerNewOneFrom(t *testing.T) {
	for _, newIntoOld := range []bool{false, true} {
		n := newNode(t, 1)
		old := n.sos("ann", call.Intent{})
		id := n.again("ann", old, "At the bridge", "key").Call
		duplicate, main := old, id
		if newIntoOld {
			duplicate, main = id, old
		}
		n.join(duplicate, main)
		n.say("clerk", duplicate, call.Split)
		if n.say("ann", id, call.Cancel); n.group(old).State != call.StateOpen {
			t.Errorf("when it is %v that the new call was the duplicate, the old one is %s", newIntoOld, n.group(old).State)
		}
	}
}

func TestPartingLeavesNoOtherDuplicateResolvedThatNobodyWentTo(t *testing.T) {
	for name, part := range partings {
		n, main, duplicate := joinedPair(t)
		other := n.sos("cat", call.Intent{})
		n.join(other, main)
		n.say("boat", duplicate, call.Resolved)
		if part(n, duplicate); n.group(other).SaidResolved != 0 || n.group(duplicate).SaidResolved != 1 {
			t.Errorf("after %s, it does not stand on just the call that the crew went to", name)
		}
	}
}
