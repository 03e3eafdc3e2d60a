package act_test

import (
	"slices"
	"testing"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/act"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/desk"
	"floodlight.example/floodlight/internal/dispatch/index"
)

func TestARowIsPinnedAtItsSurestPosition(t *testing.T) {
	mains, hers := &call.Position{Lat: 1, Lon: 1}, &call.Position{Lat: 2, Lon: 2}
	for name, c := range map[string]struct {
		main, duplicate call.Intent
		left            bool
		want            *call.Position
	}{
		"both are alike":             {want: mains},
		"the main one is coarse":     {main: call.Intent{WithinM: 5000}, want: hers},
		"the main caller has left":   {duplicate: call.Intent{WithinM: 5000}, left: true, want: hers},
		"the duplicate is graver":    {duplicate: call.Intent{Danger: call.Life}, want: hers},
		"it is graver, and is vague": {duplicate: call.Intent{Danger: call.Life, WithinM: 5000}, want: mains},
	} {
		n := newNode(t, 1)
		c.main.At, c.duplicate.At = mains, hers
		main := n.sos("ann", c.main)
		if n.join(n.sos("bob", c.duplicate), main); c.left {
			n.do("ann", main, call.Intent{Act: call.Update, Moved: true})
		}
		if row := n.rows("").Cases[0]; *row.At != *c.want || row.Moved {
			t.Errorf("when %s, the row is at %v, and it is %v that she has left", name, row.At, row.Moved)
		}
	}
}

func TestACallerHearsTheNotesOfACrewThatIsComingToHerRow(t *testing.T) {
	n, main, duplicate := joinedPair(t)
	other := newNode(t, 9).hear(n)
	other.say("boat", main, call.OnMyWay)
	for _, device := range []string{"boat", "stranger"} {
		other.do(device, main, call.Intent{Act: call.Note, Text: device})
	}
	g := n.hear(other).group(duplicate)
	_, heard := g.Help()
	if notes := slices.DeleteFunc(heard, func(r call.Reply) bool { return r.Act != call.Note }); len(notes) != 1 || notes[0].Text != "boat" {
		t.Errorf("she hears %+v", notes)
	}
}

func TestAnSOSWithNoNameMarksTheCheckInsOfItsBrowser(t *testing.T) {
	n := newNode(t, 9)
	body, err := call.ComposeCheckIn(phone("hers"), "Ann Lee", "")
	check(t, err)
	_, err = disk{n.History, n}.Send(t.Context(), floodlight.KindStatus, body.Encode(), "")
	check(t, err)
	n.sos("hers", call.Intent{Text: "Help"})
	n.read(func(v *index.View) {
		if found := desk.People(v, "Ann Lee").People; len(found) != 1 || !found[0].CalledSince {
			t.Errorf("a relative finds %+v", found)
		}
	})
}

func TestAnUndoPassesAnEndingWhoseCallersHaveSinceCancelled(t *testing.T) {
	n := newNode(t, 1)
	e, err := n.StartExercise(t.Context(), "", time.Time{})
	check(t, err)
	var calls []floodlight.ID
	for range 2 {
		calls = append(calls, n.sos("ann", call.Intent{Exercise: e.ID}))
		p, err := n.PreviewEnding(t.Context(), act.Ending{}, 0, nil)
		check(t, err)
		_, err = n.EndExercise(t.Context(), act.Ending{}, p.Seen, "")
		check(t, err)
	}
	n.say("ann", calls[1], call.Cancel)
	if opened, err := n.UndoEnding(t.Context(), ""); opened != 1 || n.group(calls[0]).State != call.StateOpen {
		t.Errorf("it opened %d: %v", opened, err)
	}
}

func TestACallThatIsHeardAfterHerCheckInHidesItWhateverHerClockSays(t *testing.T) {
	n, origin := newNode(t, 1), make([]byte, 32)
	body, err := call.ComposeCheckIn(phone("hers"), "Ann Lee", "")
	check(t, err)
	n.Arrive(floodlight.Message{ID: floodlight.ID{1}, Kind: floodlight.KindStatus, Origin: origin, Sent: noon.Add(time.Hour), Body: body.Encode()}, noon, false)
	plea := call.Body{Text: "Trapped", Name: "Ann Lee", Device: "hers"}
	n.Arrive(floodlight.Message{ID: floodlight.ID{2}, Kind: floodlight.KindSOS, Origin: origin, Sent: noon, Body: plea.Encode()}, noon, false)
	n.read(func(v *index.View) {
		if found := desk.People(v, "Ann Lee").People; len(found) > 0 {
			t.Errorf("she is listed as safe: %+v", found)
		}
	})
}
