package api

import "testing"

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
