package capxml

import (
	"slices"
	"strings"
	"testing"

	"floodlight.example/floodlight/internal/web/api/schema"
)

func TestEveryWordOfALongCancelIsShown(t *testing.T) {
	advice := "Do NOT return." + strings.Repeat(" Boil all water.", 130) + " Wires are down."
	words := "<headline>It is off</headline><instruction>" + advice + "</instruction>" + parameterXML("CMAMtext", "Order lifted")
	d, cancel := newDesk(t), alert(20, "Cancel", "<info><event>Evacuation</event>"+words+"</info>", 10)
	d.read(alert(10, "Alert", nowhere("Evacuation")), cancel)
	said := len(d.log)
	if d.read(cancel); len(d.log) != said {
		t.Error("reading it again sent more")
	}
	var standing []string
	for _, n := range d.notices() {
		if n.InForce(at(30)) {
			standing = append(standing, n.Text)
		}
	}
	if len(standing) != 1 || !strings.Contains(standing[0], advice) || !strings.Contains(standing[0], "It is off") || !strings.HasPrefix(standing[0], "CANCELLED. Evacuation") {
		t.Errorf("in force: %.80q", standing)
	}
}

func TestARegionsLanguageKeepsBlocksWithNoRegion(t *testing.T) {
	doc := alert(10, "Alert", block("Flood", "Ash", "")+block("Fire", "Birch", "<language>en</language>")+block("Fuego", "Birch", inSpanish))
	if text := bulletin(t, doc, "en-US").Text(); !strings.Contains(text, "Fire") || strings.Contains(text, "Fuego") {
		t.Errorf("the text is %q", text)
	}
}

func cancelWithAdvice(sentences int) string {
	return alert(20, "Cancel", "<info><event>Evacuation</event><headline>Go home</headline><instruction>"+strings.Repeat("Boil all water. ", sentences)+"</instruction></info>", 10)
}

func (d *desk) expectAlone(start string) {
	d.t.Helper()
	var standing []string
	for _, n := range d.notices() {
		if n.InForce(at(30)) {
			standing = append(standing, n.Text)
		}
	}
	if len(standing) != 1 || !strings.HasPrefix(standing[0], start) {
		d.t.Errorf("in force: %.40q, want only %q", standing, start)
	}
}

func TestAnOrderThatReplacesALongCancelEndsItsWords(t *testing.T) {
	first, cancel, again := alert(10, "Alert", nowhere("Evacuation")), cancelWithAdvice(130), alert(30, "Update", nowhere("Leave again"), 10, 20)
	for _, docs := range [][]string{{first, cancel, again}, {again, cancel, first}, {first, again, cancel, cancel}} {
		d := newDesk(t)
		d.read(docs...)
		d.expectAlone("Leave again")
		if due, err := d.Implied(); len(due) > 0 || err != nil {
			t.Errorf("%d withdrawals were not sent: %v", len(due), err)
		}
	}
}

func TestACancelWithMoreWordsThanANoticeHoldsStillCancels(t *testing.T) {
	d := newDesk(t)
	if result := d.read(alert(10, "Alert", nowhere("Evacuation")), cancelWithAdvice(5000)); len(result.Notes) != 1 {
		t.Errorf("the desk is told %q", result.Notes)
	}
	d.expectAlone("CANCELLED. Evacuation")
}

func TestALongCancelsWordsGiveWayToAnyLaterOrder(t *testing.T) {
	first, cancel, again := alert(10, "Alert", nowhere("Evacuation")), cancelWithAdvice(130), alert(25, "Alert", nowhere("Leave again"))
	for _, docs := range [][]string{{first, cancel, again}, {again, cancel, first}} {
		d := newDesk(t)
		d.read(docs...)
		d.expectAlone("Leave again")
		if !slices.ContainsFunc(d.notices(), func(n schema.Notice) bool { return strings.Count(n.Text, "Boil all water.") == 130 }) {
			t.Error("they can no longer be read")
		}
	}
}

func TestWordsWithinTagsAreKept(t *testing.T) {
	words := "<instruction>Do <b><i>not</i></b> return<br/>to Mill Lane.</instruction>"
	text := bulletin(t, alert(10, "Alert", "<info><event>Evacuation</event>"+words+"</info>"), "").Text()
	if !strings.Contains(strings.Join(strings.Fields(text), " "), "Do not return to Mill Lane.") {
		t.Errorf("the text is %q", text)
	}
}

func TestAnAlertSaysThatItsCallerHasLeftAnAddress(t *testing.T) {
	c := schema.Call{Post: schema.Post{Text: "At 12 Mill Road", Moved: true}}
	if doc := string(FromCall(c).Encode()); !strings.Contains(doc, "has moved") {
		t.Errorf("the alert is %s", doc)
	}
}

func TestTagsNeitherSplitAWordNorShowWhatIsStruckOut(t *testing.T) {
	words := "<instruction><style>p {}</style>Go to 5<sup>th</sup> Street<del> or <b>Mill</b> Lane</del>.</instruction>"
	text := bulletin(t, alert(10, "Alert", "<info><event>Evacuation</event>"+words+"</info>"), "").Text()
	if !strings.Contains(text, "Go to 5th Street.") || strings.Contains(text, "{}") {
		t.Errorf("the text is %q", text)
	}
}
