package act_test

import (
	"bytes"
	"errors"
	"testing"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
)

var resident = call.Speaker{Devices: []string{"~ann"}, Secret: "her phone's long secret"}

func TestAResidentEndsHerCallAfterAWipe(t *testing.T) {
	for end, want := range map[call.Act]call.State{call.Cancel: call.StateCancelled, call.Resolved: call.StateResolved} {
		before, wiped, in := newNode(t, 8), newNode(t, 9), call.Intent{Act: end, Side: call.AsCaller}
		made, err := before.Call(t.Context(), resident, call.Intent{}, "")
		check(t, err)
		before.say("~ann", made.Call, call.Update)
		if _, err := wiped.hear(before).Act(t.Context(), made.Call, phone("~ann"), in, ""); !errors.Is(err, call.ErrNotYours) {
			t.Errorf("one who has only copied her device gets %v", err)
		}
		_, err = wiped.Act(t.Context(), made.Call, resident, in, "")
		if check(t, err); newNode(t, 1).hear(wiped).group(made.Call).State != want {
			t.Errorf("it is not %s", want)
		}
	}
}

func TestTheProofOfOneCallEndsNoOther(t *testing.T) {
	before, wiped, stranger := newNode(t, 8), newNode(t, 9), newNode(t, 7)
	var ids []floodlight.ID
	for _, key := range []string{"one", "two"} {
		made, err := before.Call(t.Context(), resident, call.Intent{}, key)
		check(t, err)
		ids = append(ids, made.Call)
	}
	_, err := wiped.hear(before).Act(t.Context(), ids[0], resident, call.Intent{Act: call.Cancel}, "")
	check(t, err)
	copied := bytes.Replace(wiped.Entries[2].Body, []byte(ids[0].String()), []byte(ids[1].String()), 1)
	_, err = disk{stranger.History, stranger}.Send(t.Context(), floodlight.KindSOS, copied, "")
	if check(t, err); stranger.hear(wiped).group(ids[1]).State != call.StateOpen {
		t.Error("a stranger has ended her other call")
	}
}

func TestHerEndOfTheCallThatSheMadeAfterAWipeEndsBoth(t *testing.T) {
	before, wiped := newNode(t, 8), newNode(t, 9)
	old, err := before.Call(t.Context(), resident, call.Intent{}, "")
	check(t, err)
	next, err := wiped.CallAgain(t.Context(), old.Call, resident, call.Intent{Text: "Rising"}, "key")
	check(t, err)
	_, err = wiped.hear(before).Act(t.Context(), next.Call, resident, call.Intent{Act: call.Resolved}, "")
	if check(t, err); wiped.rows("").Total > 0 {
		t.Error("a call is open")
	}
}

func TestARetryOfACallFromBeforeLocksKeepsItsID(t *testing.T) {
	n := newNode(t, 8)
	first, err := n.Call(t.Context(), phone("~ann"), call.Intent{}, "key")
	check(t, err)
	if again, _ := n.Call(t.Context(), resident, call.Intent{}, "key"); again != first {
		t.Error("it is a second call")
	}
}
