package capxml

import (
	"slices"
	"strings"
	"testing"
)

func TestAnAllClearForOneStreetEndsNoMoreThoughItsTranslationIsNotMarked(t *testing.T) {
	lifted := func(area string) []string {
		d := newDesk(t)
		d.read(first, alert(10, "Update", block("Safe", area, allClear)+block("Seguro", area, inSpanish), 0))
		return d.standing()
	}
	isOrder := func(line string) bool { return strings.HasPrefix(line, "First") }
	if all := lifted("Ash"); !slices.ContainsFunc(all, isOrder) {
		t.Errorf("the order for Birch has ended: %q", all)
	}
	if all := lifted("Ash; Birch"); slices.ContainsFunc(all, isOrder) {
		t.Errorf("the order outlasts an all-clear for all of its places: %q", all)
	}
}

// .NET writes such a file when a program saves an XML string.
func TestAnAlertInUTF8MayDeclareUTF16(t *testing.T) {
	doc := alert(0, "Alert", block("Evacuación", "Ash", ""))
	for _, label := range []string{"utf-16", "UTF-16BE", "Unicode"} {
		if got := bulletin(t, `<?xml version="1.0" encoding="`+label+`"?>`+doc, "").Text(); got != bulletin(t, doc, "").Text() {
			t.Errorf("with %s, it says %q", label, got)
		}
	}
}
