package index

import (
	"slices"
	"testing"

	"floodlight.example/floodlight/internal/dispatch/call"
)

func TestAReleasedCursorOutlastsANewIndex(t *testing.T) {
	const stored = "3.2a64gb.2bd" // which 8177236a gave after the first three messages
	first, second, third := sos(1, 1, "roof"), sos(2, 2, "car"), sos(3, 4, "tree")
	r := newRig(t, first, second, say(county, 3, call.Close, first))
	r.Add(third, say(2, 5, call.Cancel, second))
	if got := r.feed(stored, Filter{}, 9); got.Restarted || got.Missed || !slices.Equal(got.ids, idsOf(third, second)) {
		t.Errorf("it gives %v, and %+v", got.ids, got.Feed)
	}
}
