package index

import (
	"testing"
	"time"

	"floodlight.example/floodlight/internal/dispatch/call"
)

func TestAReceiptThatNobodyHasLookedAtOutlastsItsWord(t *testing.T) {
	own := sos(0, 1, "On the roof")
	word := send(county, 2, call.Body{Act: call.Here, Call: call.NoCall, DeskKeys: call.DeskKeys{Got: call.MarksOf([]call.Mark{call.MarkOf(own.ID)})}})
	r := newRig(t, own, word)
	r.view()
	r.giveUp(word)
	if g, _ := r.view().Group(own.ID, 0); g.Reached == "" {
		t.Error("her call does not say that it has reached the desk")
	}
}

func TestALiveUpdateFromASlowClockPutsItsLateCallsWaitRight(t *testing.T) {
	for _, slow := range []time.Duration{0, 5 * time.Hour} {
		r := newRig(t)
		r.now = time.Unix(1e9, 0)
		first := sos(1, r.now.Add(-20*time.Minute-slow).Unix(), "On the roof")
		r.Arrive(first, r.now, true)
		r.Arrive(say(1, r.now.Add(-slow).Unix(), call.Update, first), r.now, false)
		r.Arrive(say(2, r.now.Add(-time.Hour).Unix(), call.Note, first), r.now, false)
		if c := r.view().Triage(TriageQuery{Most: 1}).Cases[0]; c.Wait != 20*time.Minute {
			t.Errorf("with a clock %v slow, it has waited %v", slow, c.Wait)
		}
	}
}

func TestAWaitOutlastsAWrongClockAtTheDesk(t *testing.T) {
	began := time.Unix(1e9, 0)
	for name, ahead := range map[string][2]time.Duration{"stale at a start": {0, -72 * time.Hour}, "fast at first": {time.Hour, 0}} {
		r := newRig(t)
		r.Arrive(sos(1, began.Unix(), "On the roof"), began.Add(ahead[0]), false)
		r.Arrive(send(1, began.Unix(), call.Body{Act: call.Here, Call: call.NoCall, Seq: 1, Name: "School"}), began.Add(ahead[0]), false)
		r.Arrive(say(0, 1, call.Note, sos(2, 1, "")), began.Add(time.Minute+ahead[1]), false)
		r.now = began.Add(2 * time.Minute)
		v := r.view()
		if c := v.Triage(TriageQuery{Most: 1}).Cases[0]; c.Wait != 2*time.Minute || !c.WaitUnsure {
			t.Errorf("%s: it has waited %v; unsure: %v", name, c.Wait, c.WaitUnsure)
		}
		if heard := v.Stations()[0].Heard; !heard.Equal(began) {
			t.Errorf("%s: the station was heard at %v", name, heard)
		}
	}
}

func TestALateCallsWaitGoesByItsSendersClockAsItWasNextHeard(t *testing.T) {
	r := newRig(t)
	r.now = time.Unix(1e9, 0)
	first := sos(1, r.now.Add(-20*time.Minute-5*time.Hour).Unix(), "On the roof")
	r.Arrive(first, r.now, true)
	for _, slow := range []time.Duration{5 * time.Hour, time.Hour} {
		r.Arrive(say(1, r.now.Add(-slow).Unix(), call.Update, first), r.now, false)
	}
	if c := r.view().Triage(TriageQuery{Most: 1}).Cases[0]; c.Wait != 20*time.Minute {
		t.Errorf("it has waited %v", c.Wait)
	}
}
