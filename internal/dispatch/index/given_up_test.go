package index

import (
	"testing"
	"time"

	"floodlight.example/floodlight/internal/dispatch/call"
)

func TestAWaitOutlastsTheCallsFirstMessage(t *testing.T) {
	r, first, second := newRig(t), sos(1, 1000, "On the roof"), sos(2, 2000, "Water at the door")
	update := call.Body{Act: call.Update, Call: first.ID, Text: "Still here"}
	update.CallS = 1000
	r.Arrive(first, first.Sent, false)
	r.Arrive(second, second.Sent, false)
	r.Arrive(send(1, 2500, update), time.Unix(2500, 0), false)
	r.giveUp(first)
	if c := r.view().Triage(TriageQuery{Most: 9}).Cases[0]; c.ID != first.ID || c.Wait != 2000*time.Second || !c.WaitUnsure {
		t.Errorf("the first row is %+v", c)
	}
}

func TestAnOwnCallThatHasReachedTheDeskStaysSo(t *testing.T) {
	own, dir := sos(0, 1, "On the roof"), t.TempDir()
	word := send(county, 2, call.Body{Act: call.Here, Call: call.NoCall, DeskKeys: call.DeskKeys{Got: call.MarksOf([]call.Mark{call.MarkOf(own.ID)})}})
	r := newRig(t, own, word)
	run := func(keys call.Trust, want string) {
		t.Helper()
		r.index = New(r.History, Options{Dir: dir, Trust: keys})
		defer r.index.Close()
		if g, _ := r.view().Group(own.ID, 0); g.Reached != want {
			t.Errorf("it has reached %q, not %q", g.Reached, want)
		}
	}
	run(trust, "County EOC")
	r.giveUp(word)
	run(trust, "County EOC")
	run(nil, "")
}
