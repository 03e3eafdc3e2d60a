package capxml

import (
	"strings"
	"testing"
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
