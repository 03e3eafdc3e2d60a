package capxml

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"floodlight.example/floodlight/internal/support/knownbug"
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

func TestKnownBugABlockInALanguageThatIsLeftOutKeepsAnOrderInDoubt(t *testing.T) {
	d := newDesk(t)
	d.language = "en"
	d.read(alert(0, "Alert", block("Flood", "Ash", "")+strings.Replace(nowhere("Hervir"), "<info>", "<info>"+inSpanish, 1)), cancel(10, "Ash", 0))
	var symptom error
	if got := d.standing(); slices.Equal(got, lines{"Flood Ash [part: Over Ash] ?"}) {
		symptom = errors.New("the order stands beside its Cancel, and the desk is asked")
	} else if len(got) > 0 {
		t.Fatalf("in force are %q", got)
	}
	knownbug.Shows(t, symptom)
}
