package capxml

import (
	"strings"
	"testing"
)

func TestAnEndSparesWhatItDoesNotNameOrSaysSo(t *testing.T) {
	over := strings.Replace(continued, "CON", "CAN", 1)
	stories{
		"a VTEC code for one area, beside a block with none": {
			lines{alert(0, "Alert", block("Flood", "Ash", continued)+nowhere("Boil")), alert(10, "Update", block("Over", "Ash", over), 0)},
			lines{"Boil", "Over Ash"},
		},
		"a translation that ends later": {
			lines{alert(0, "Alert", places("Flood", "", "Ash")+places("Crecida", inSpanish+laterEnd, "Fresno")), alert(10, "Cancel", places("Over", "", "Ash"), 0)},
			lines{"Crecida Fresno [elsewhere: Over Ash] ?"},
		},
	}.run(t)
}

func TestABlockWithNoAreaKeepsAnOrderStandingOnlyIfItsLanguageIsKept(t *testing.T) {
	order := alert(0, "Alert", block("Flood", "Ash", "")+strings.Replace(nowhere("Hervir"), "<info>", "<info>"+inSpanish, 1))
	// The order is read with each language in turn, and the last reading corrects the others.
	for _, languages := range [][]string{{"en"}, {"es"}, {""}, {"", "en"}, {"en", ""}, {"en", "es"}} {
		d := newDesk(t)
		for _, d.language = range languages {
			d.read(order)
		}
		d.read(cancel(10, "Ash", 0))
		if got := d.standing(); (len(got) == 0) != (d.language == "en") {
			t.Errorf("with the languages %q, in force are %q", languages, got)
		}
	}
}
