package api

import (
	"testing"

	"floodlight.example/floodlight/internal/dispatch/call"
)

func TestAPreviewShowsANoteThatIsHerLastWord(t *testing.T) {
	r := shelterOn(t, t.TempDir())
	made := r.callAs(Resident, `{"device":"ann"}`)
	for _, word := range []struct{ act, text string }{{"update", "Two of us"}, {"note", "This is real"}, {"update", "Hurry"}} {
		r.actAs(Resident, made, `{"device":"ann","act":"`+word.act+`","text":"`+word.text+`"}`).acted()
		if got := r.preview("?unmarked=true").Latest[0].Updates[0].Text; got != word.text {
			t.Errorf("after her %s, the preview shows %q", word.act, got)
		}
	}
}

func TestAPreviewShowsAHandWrittenNote(t *testing.T) {
	r := shelterOn(t, t.TempDir())
	r.say(call.Body{Act: call.Note, Call: r.say(call.Body{Text: "A drill", Device: "ann"}), Device: "ann", Text: "This is real", Seq: 1})
	if got := r.preview("?unmarked=true").Latest[0].Updates; len(got) != 1 || got[0].Text != "This is real" {
		t.Errorf("the preview shows %+v", got)
	}
}

func TestAScriptFindsANoteThatItsCloseMustNameAmongTheUpdates(t *testing.T) {
	r := shelterOn(t, t.TempDir())
	made := r.callAs(Resident, `{"device":"ann"}`)
	note := r.actAs(Resident, made, `{"device":"ann","act":"note","text":"The door is red"}`).acted()
	c := r.now(made)
	if len(c.Updates) != 1 || c.Updates[0].ID != note.ID || len(c.UpdateLines())+len(c.ReplyLines()) != 1 {
		t.Errorf("the call is %+v", c)
	}
}
