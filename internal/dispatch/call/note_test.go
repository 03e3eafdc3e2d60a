package call_test

import (
	"strings"
	"testing"

	"floodlight.example/floodlight/internal/dispatch/call"
)

func TestNoEndStandsOverANoteThatCrossedIt(t *testing.T) {
	for _, end := range []call.Act{call.Close, call.Resolved} {
		her, _, desk := called(t, call.Intent{People: 2})
		desk.say(end, "")
		her.say(call.Note, "We are still on the roof")
		c := her.everywhere("open")
		if r := c.Replies; len(c.Updates) > 0 || c.People != 2 || len(r) != 2 || r[0].Act != call.Note && r[1].Act != call.Note {
			t.Errorf("her note is not shown as one: %+v", c)
		}
		desk.catchUp().say(call.Close, "")
		her.everywhere("closed")
	}
}

func TestHerNoteReopensACallThatWasClosedSinceSheLooked(t *testing.T) {
	her, _, desk := called(t, call.Intent{})
	version := her.call().Version
	desk.say(call.Close, "")
	her.catchUp().do(call.Intent{Act: call.Note, Text: "Still here", Version: version})
	her.everywhere("open")
}

func TestANoteThatAnswersAnEndUndoesNothing(t *testing.T) {
	for end, want := range map[call.Act]string{call.Close: "closed", call.Resolved: "open, 1 say resolved"} {
		her, _, desk := called(t, call.Intent{})
		desk.say(end, "")
		her.catchUp().say(call.Note, "Thank you")
		her.everywhere(want)
	}
}

func TestAHandWrittenCloseMustNameHerNote(t *testing.T) {
	her, _, desk := called(t, call.Intent{})
	update := her.say(call.Update, "Rising")
	heard := her.call().Heard
	note := her.say(call.Note, "The door is red")
	desk.byHand(call.Body{Act: call.Close, Seen: update.ID, Heard: heard})
	her.everywhere("open")
	desk.byHand(call.Body{Act: call.Close, Seen: update.ID})
	her.everywhere("open")
	desk.byHand(call.Body{Act: call.Close, Seen: note.ID})
	her.everywhere("closed")
}

func plainNote(her *node) {
	her.byHand(call.Body{Act: call.Note, Text: "We are still on the roof", Seq: 1})
}

func TestNoCloseStandsOverANoteFromANodeOfAnEarlierRelease(t *testing.T) {
	her, crew, desk := called(t, call.Intent{})
	version := desk.call().Version
	desk.say(call.Close, "")
	plainNote(her)
	if c := crew.catchUp().call(); c.State != call.StateOpen || !c.Unseen {
		t.Errorf("the call is %+v", c)
	}
	desk.catchUp().do(call.Intent{Act: call.Close, Version: version})
	her.everywhere("open")
	desk.do(call.Intent{Act: call.Close, Version: desk.call().Version})
	plainNote(crew)
	her.everywhere("closed")
}

func TestEnoughClosesCoverAnyNumberOfPlainNotes(t *testing.T) {
	her, _, desk := called(t, call.Intent{})
	for range 15 {
		plainNote(her)
	}
	for _, want := range []string{"open", "closed"} {
		desk.catchUp().say(call.Close, "")
		her.everywhere(want)
	}
}

func TestAPlainNoteUndoesNeitherHerOwnEndNorACloseOfAnEarlierRelease(t *testing.T) {
	her, _, desk := called(t, call.Intent{})
	desk.byHand(call.Body{Act: call.Close, Stamp: call.Stamp{Run: "older", N: 1}})
	plainNote(her)
	her.everywhere("closed")
	desk.say(call.Close, "")
	her.say(call.Cancel, "")
	her.everywhere("cancelled")
}

func TestAFullDeskClosesACallWhoseEarlierUpdatesItHasGivenUp(t *testing.T) {
	for long, want := range map[int]string{1: "closed", 150: "open"} {
		her, _, desk := called(t, call.Intent{Text: "On the roof"})
		her.say(call.Update, "Two are hurt"+strings.Repeat(" very badly", long))
		desk.hear(her.say(call.Update, strings.Repeat("Rising ", long)))
		desk.GaveUp = true
		if shown := desk.call().First.Text; strings.Contains(shown, "Two are hurt") != (want == "closed") {
			t.Errorf("the desk is shown %.40q", shown)
		}
		desk.say(call.Close, "")
		her.everywhere(want)
	}
}

func TestARestatementSaysInWordsWhatEarlierReleasesReadOnlyInACall(t *testing.T) {
	her, _, _ := called(t, call.Intent{Text: "My mother", ForOther: true, At: at(2)})
	in := call.Intent{Moved: true}
	body, _ := call.Restate(call.Post{Body: call.Body{Text: call.BlankCall}}, new(her.call()), call.Speaker{}, in)
	body.Call = her.id
	if text, _, _ := strings.Cut(string(body.Encode()), "\x1e"); !strings.Contains(text, "someone else") || !strings.Contains(text, "1, 2") {
		t.Errorf("an earlier release shows %q", text)
	}
	if got := call.Parse(body.Encode()); got.Text != "My mother" || !got.ForOther || got.LastAt == nil {
		t.Errorf("this one reads %+v", got)
	}
}

func TestAnOutdatedCloseDoesNotKeepOneOfAnEarlierReleaseFromCounting(t *testing.T) {
	her, _, desk := called(t, call.Intent{})
	desk.say(call.Close, "")
	plainNote(her)
	update := her.say(call.Update, "Still here")
	her.everywhere("open")
	desk.byHand(call.Body{Act: call.Close, Seen: update.ID})
	her.everywhere("closed")
}
