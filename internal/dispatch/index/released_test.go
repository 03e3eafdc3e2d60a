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

func TestAReleasedCursorFromBetweenPagesGoesOnAndSkipsNoEnd(t *testing.T) {
	first, second, open := sos(1, 1, "Roof"), sos(2, 2, "Barn"), Filter{States: []call.State{call.StateOpen}}
	released := newRig(t, first).feed("start", open, 9).Next // marked as far as its own place
	released.began = 4
	tree := sos(5, 6, "Tree")
	got := newRig(t, first, second, say(1, 5, call.Cancel, first), tree).feed(released.String(), open, 9)
	if got.Restarted || !slices.Contains(got.Left, first.ID) || !slices.Contains(got.ids, second.ID) || !slices.Contains(got.ids, tree.ID) {
		t.Errorf("it gives %v, and %+v", got.ids, got.Feed)
	}
}

func TestAReleasedCursorFromBetweenPagesMissesNoCallWhoseUpdateARestoreTookAway(t *testing.T) {
	roof, barn, open := sos(1, 1, "Roof"), sos(2, 2, "Barn"), Filter{States: []call.State{call.StateOpen}}
	before := newRig(t, roof, barn, sos(3, 3, "Car"), say(1, 4, call.Update, roof))
	page := before.feed("start", open, 1)
	if slices.Contains(page.ids, roof.ID) {
		t.Fatal("the first page has the call")
	}
	released := before.view().moveTo(Cursor{}, page.Next.From)
	released.began = page.Next.began
	if got := newRig(t, roof, barn).feed(released.String(), open, 9); !slices.Contains(got.ids, roof.ID) {
		t.Errorf("it gives %v, and %+v", got.ids, got.Feed)
	}
}
