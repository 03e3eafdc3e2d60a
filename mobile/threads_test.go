package mobile

import (
	"strings"
	"testing"
)

func TestALineToADeskThatWasNeverHeardGoesOnlyOpen(t *testing.T) {
	n := must(Open(NewConfig(t.TempDir())))
	defer n.Close()
	must(0, n.Trust(strings.Repeat("ab", 32), "County"))
	if _, err := n.Say("", "Need fuel", false, ""); err == nil || !strings.HasPrefix(err.Error(), "cannot_seal") {
		t.Errorf("sealing gives %v", err)
	}
	id := must(n.Say("", "Need fuel", true, "key"))
	must(0, n.MarkRead("", id))
	own := must(n.Thread(must(n.Threads()).Get(0).ID, 10))
	if l := own.Get(0); own.Size() != 1 || own.Seals || l.ID != id || l.Text != "Need fuel" || l.To != "County" || !l.Open || l.Sent == 0 || l.Received+l.Read != 0 {
		t.Errorf("the thread is %+v, with %+v", own, l)
	}
}
