package act_test

import (
	"errors"
	"fmt"
	"testing"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
)

// cutShort has a node save only the first message of a call that continues an ended one.
func cutShort(t *testing.T) (n *node, id floodlight.ID, retry func()) {
	n = newNode(t, 1)
	old := n.sos("ann", call.Intent{People: 5, Danger: call.Life})
	n.say("ann", old, call.Cancel)
	n.failsIn = 2
	if _, err := n.CallAgain(t.Context(), old, phone("ann"), call.Intent{Text: "After all"}, "key"); err == nil || errors.Is(err, floodlight.ErrDiskFull) {
		t.Errorf("half of a call is saved, and she is told %v", err)
	}
	return n, n.Entries[len(n.Entries)-1].ID, func() { n.again("ann", old, "After all", "key") }
}

func TestARetryCompletesACallThatWasAnsweredMeanwhile(t *testing.T) {
	n, id, retry := cutShort(t)
	n.say("boat", id, call.OnMyWay)
	if retry(); n.group(id).People != 5 {
		t.Error("the call lacks her details")
	}
}

func TestARetryDoesNotReopenAHalfSavedCallThatSheHasEnded(t *testing.T) {
	n, id, retry := cutShort(t)
	n.say("ann", id, call.Cancel)
	if retry(); n.group(id).State == call.StateOpen {
		t.Error("it is open")
	}
}

func TestATriageOfHalfACallOverridesNoLifeInItsOtherHalf(t *testing.T) {
	n, id, retry := cutShort(t)
	for _, want := range []call.Danger{call.Life, call.Minor} {
		n.do("clerk", id, call.Intent{Act: call.Triage, Danger: call.Minor})
		if retry(); n.group(id).Danger != want {
			t.Errorf("the danger is %q, want %q", n.group(id).Danger, want)
		}
	}
}

func TestARetryFromABackupDoesNotMoveAContinuedCallBack(t *testing.T) {
	for i := range 12 {
		n, key := newNode(t, 9), fmt.Sprint(i)
		old := n.sos("ann", call.Intent{People: 1})
		restored := newNode(t, 9).hear(n)
		n.do("ann", old, call.Intent{Act: call.Update, People: 6})
		n.say("ann", old, call.Cancel)
		id := n.again("ann", old, "After all", key).Call
		if restored.again("ann", old, "After all", key); n.hear(restored).group(id).People != 6 {
			t.Fatal("it has the backup's details")
		}
	}
}

func TestBothCallsEndWhoeverCancelsAndWheneverTheOldOneCameBack(t *testing.T) {
	for _, device := range []string{"ann", ""} {
		for _, backFirst := range []bool{false, true} {
			n, restored := newNode(t, 9), newNode(t, 9)
			old := n.sos("ann", call.Intent{At: &call.Position{Lat: 1, Lon: 2}})
			if backFirst {
				restored.hear(n)
			}
			id := restored.again("ann", old, "At the church", "key").Call
			if !restored.hear(n).group(old).Stale {
				t.Error("her old place is shown as sure")
			}
			if restored.say(device, id, call.Cancel); restored.rows("").Total > 0 {
				t.Errorf("the cancel of %q leaves a call open, when it is %v that it came back first", device, backFirst)
			}
		}
	}
}

func TestNoOfficesKeySaysJoinForItsOwnCaller(t *testing.T) {
	n := newNode(t, 1)
	n.again("ann", floodlight.ID{1}, "At the church", "")
	for _, e := range n.Entries {
		if call.Parse(e.Body).Act.Directs() {
			t.Errorf("it sent %s", e.Body)
		}
	}
}

func TestARetryReopensNoCallBecauseTheOldOneHasGainedWords(t *testing.T) {
	n, in := newNode(t, 1), "Help"
	old := n.sos("ann", call.Intent{Text: in})
	copied := newNode(t, 1).hear(n)
	n.say("clerk", old, call.Close)
	id := n.again("ann", old, in, "key").Call
	n.say("clerk", id, call.Close)
	copied.say("ann", old, call.Update)
	n.hear(copied).say("clerk", old, call.Close)
	if n.again("ann", old, in, "key"); n.group(id).State != call.StateClosed {
		t.Error("it is open")
	}
}
