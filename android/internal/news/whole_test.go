package news

import (
	"strings"
	"testing"

	"floodlight.example/floodlight/internal/dispatch/call"
)

func TestALongUpdateHidesNoLaterWarning(t *testing.T) {
	inTown(t, func(w *town) {
		id := w.call(w.stranger)
		w.act(w.stranger, id, call.Update, strings.Repeat("The water is rising. ", 20))
		w.expect(0)
		w.act(w.phone, id, call.OnMyWay, "")
		w.expect(0)
		w.act(w.desk, id, call.Note, "Do not enter")
		if w.review(); len(w.sounded) != 1 || !strings.Contains(w.sounded[0], "Do not enter") || !strings.Contains(w.sounded[0], "rising") {
			t.Errorf("it sounded for %q", w.sounded)
		}
	})
}
