package act_test

import (
	"errors"
	"testing"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
)

// followUp fails if a second look has more to send.
func (n *node) followUp() *node {
	n.t.Helper()
	check(n.t, n.FollowUp(n.t.Context()))
	sent := len(n.Entries)
	if check(n.t, n.FollowUp(n.t.Context())); len(n.Entries) != sent {
		n.t.Errorf("it goes on to send %s", n.Entries[sent].Body)
	}
	return n
}

func (n *node) wantStates(want call.State, ids ...floodlight.ID) {
	n.t.Helper()
	for i, id := range ids {
		if got := n.group(id).State; got != want {
			n.t.Errorf("call %d is %s, want %s", i, got, want)
		}
	}
}

func TestACloseThatCrossesTheMainCallersNewsLeavesHerDuplicatesOpen(t *testing.T) {
	for _, news := range []call.Act{call.Update, call.Note} {
		n, main, duplicate := joinedPair(t)
		below, alone := n.sos("cat", call.Intent{}), n.sos("dan", call.Intent{})
		n.join(below, duplicate)
		n.join(alone, main)
		n.say("clerk", alone, call.Close)
		spare := newNode(t, 2).hear(n)
		for range 2 {
			spare.say("clerk", main, call.Close)
			n.do("ann", main, call.Intent{Act: news, Text: "Rising", Side: call.AsCaller})
			spare.start(spare.History)
			n.hear(spare.hear(n).followUp())
			n.wantStates(call.StateOpen, main, duplicate, below)
			n.wantStates(call.StateClosed, alone)
		}
		spare.say("clerk", duplicate, call.Close)
		spare.followUp().wantStates(call.StateClosed, duplicate)
		spare.say("clerk", main, call.Close)
		spare.followUp().wantStates(call.StateClosed, main, duplicate)
	}
}

func TestNewsAfterACloseReopensOnlyHerOwnCall(t *testing.T) {
	n, main, duplicate := joinedPair(t)
	spare := newNode(t, 2).hear(n)
	spare.say("clerk", main, call.Close)
	n.hear(spare).say("ann", main, call.Update)
	n.say("ann", main, call.Update)
	spare.hear(n).followUp().wantStates(call.StateClosed, duplicate)

	spare.say("clerk", main, call.Close) // which is of her call alone
	n.say("ann", main, call.Update)
	spare.hear(n).followUp().wantStates(call.StateClosed, duplicate)
	spare.wantStates(call.StateOpen, main)
}

func TestACallThatOnlyAProofHasEndedNeedsNoClose(t *testing.T) {
	before, wiped, desk := newNode(t, 8), newNode(t, 9), newNode(t, 1)
	made, err := before.Call(t.Context(), resident, call.Intent{}, "")
	check(t, err)
	before.say("~ann", made.Call, call.Update)
	_, err = wiped.hear(before).Act(t.Context(), made.Call, resident, call.Intent{Act: call.Cancel}, "")
	check(t, err)
	if desk.hear(wiped.followUp()).followUp().wantStates(call.StateCancelled, made.Call); len(desk.Entries) != 3 {
		t.Error("a node has spoken unasked")
	}
	if _, err = desk.Act(t.Context(), made.Call, phone("clerk"), call.Intent{Act: call.Close}, ""); !errors.Is(err, call.ErrEnded) {
		t.Errorf("a close gets %v", err)
	}
}

func lostAndContinued(t *testing.T, key byte) (desk, restored *node, old, next floodlight.ID) {
	n, restored := newNode(t, key), newNode(t, key)
	old = n.sos("ann", call.Intent{})
	next = restored.again("ann", old, "At the church", "").Call
	return newNode(t, 1).hear(restored).followUp().hear(n), restored.hear(n), old, next
}

func TestALostCallAndTheOneThatContinuesItAreOneRow(t *testing.T) {
	desk, restored, old, next := lostAndContinued(t, 9)
	if rows := restored.hear(desk.followUp()).rows(""); rows.Total != 1 || rows.Cases[0].ID != next || restored.group(old).JoinedTo != next {
		t.Errorf("her rows are %v", rows.Cases)
	}
	restored.say("ann", next, call.Cancel)
	desk.hear(restored).followUp().wantStates(call.StateCancelled, old, next)
}

func TestAClerkOutweighsADesksOwnJoin(t *testing.T) {
	desk, restored, old, _ := lostAndContinued(t, 9)
	spare := newNode(t, 2).hear(desk)
	desk.followUp().say("clerk", old, call.Split)
	if desk.hear(spare.followUp()).followUp().rows("").Total != 2 || restored.hear(desk).rows("").Total != 2 {
		t.Error("the split is undone")
	}
	for i := range 16 { // either id may head their ring
		desk, _, old, next := lostAndContinued(t, byte(9+i))
		late := i%2 == 0
		if late {
			desk.followUp()
		}
		if desk.join(next, old); desk.followUp().rows("").Total != 1 || desk.group(next).JoinedTo != old {
			t.Error("the new call cannot be joined into the old")
		}
		desk.say("clerk", next, call.Split)
		if desk.followUp().rows("").Total != 2 {
			t.Errorf("it cannot be split off again, when it is %v that the desk had joined them", late)
		}
	}
}

func TestADeskJoinsNoCallIntoAStrangers(t *testing.T) {
	ann, stranger := newNode(t, 8), newNode(t, 9)
	old := ann.sos("ann", call.Intent{})
	next := stranger.again("ann", old, "Elsewhere", "").Call
	tie := call.Body{Act: call.Continued, Call: old, Device: "ann", Seq: 1, DeskKeys: call.DeskKeys{Into: next}}
	_, err := disk{ann.History, ann}.Send(t.Context(), floodlight.KindSOS, tie.Encode(), "")
	if check(t, err); newNode(t, 1).hear(ann).hear(stranger).followUp().rows("").Total != 2 {
		t.Error("they are one row")
	}
}

func TestStrangersCannotMakeADeskSayMuch(t *testing.T) {
	desk, stranger := newNode(t, 1), newNode(t, 9)
	for range 300 {
		stranger.again("ann", stranger.sos("ann", call.Intent{}), "Again", "")
	}
	if check(t, desk.hear(stranger).FollowUp(t.Context())); len(desk.Entries)-len(stranger.Entries) != 200 {
		t.Errorf("it has sent %d", len(desk.Entries)-len(stranger.Entries))
	}
}

func TestACutOffDesksOwnJoinReopensNoCallThatWasClosedInAnotherRow(t *testing.T) {
	desk, _, old, next := lostAndContinued(t, 9)
	spare := newNode(t, 2).hear(desk)
	row := spare.sos("bob", call.Intent{})
	spare.join(old, row)
	spare.say("clerk", row, call.Close)
	if desk.followUp().hear(spare).group(old).State == call.StateOpen {
		t.Error("her old call is open until the desk has followed up")
	}
	desk.followUp()
	if was, is := desk.group(old).State, desk.group(next).State; was != call.StateClosed || is != call.StateOpen || desk.rows("").Total != 1 {
		t.Errorf("her old call is %s and her new one %s, in %d open rows", was, is, desk.rows("").Total)
	}
}
