package index

import (
	"slices"
	"testing"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
)

func TestInForceHasTheOpenCallsAndThoseThatEndedDuringAnAbsence(t *testing.T) {
	open, life := sos(1, 10, "help"), send(2, 20, call.Body{Text: "roof", Danger: call.Life})
	before, during, unseen := sos(3, 30, "a"), sos(4, 40, "b"), sos(5, 110, "c")
	v := newRig(t, open, life, before, during, unseen, say(6, 50, call.OnMyWay, life), say(7, 51, call.Cancel, open),
		say(3, 60, call.Cancel, before), say(4, 120, call.Cancel, during), say(5, 130, call.Cancel, unseen)).view()
	briefs := func(sentBy, endedSince time.Time) (all map[floodlight.ID]Brief) {
		all = map[floodlight.ID]Brief{}
		for b := range v.InForce(sentBy, endedSince) {
			all[b.ID] = b
		}
		return all
	}
	got := briefs(time.Time{}, time.Time{})
	if b := got[life.ID]; len(got) != 2 || b.Danger != call.Life || !b.Sent.Equal(life.Sent) || !slices.Equal(b.Places, []floodlight.Cursor{1, 5}) {
		t.Errorf("the open calls are %+v", got)
	}
	if b := got[open.ID]; !b.Ended.IsZero() || b.Sender == got[life.ID].Sender {
		t.Errorf("the call that a stranger has cancelled is %+v", b)
	}
	left := during.Sent.Add(time.Minute)
	if got = briefs(left, left); len(got) != 3 || got[during.ID].Ended.Before(left) || !slices.Equal(got[during.ID].Places, []floodlight.Cursor{3, 8}) {
		t.Errorf("with those that ended during the absence, they are %+v", got)
	}
}
