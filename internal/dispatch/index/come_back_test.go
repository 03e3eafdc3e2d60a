package index

import (
	"slices"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/dispatch/call"
)

func TestAFollowerHearsOfMessagesThatAreBackAtTheirOldPlaces(t *testing.T) {
	roof, barn, open := sos(1, 1, "Roof"), sos(2, 2, "Barn"), Filter{States: []call.State{call.StateOpen}}
	cancel := say(2, 3, call.Cancel, barn)
	r := newRig(t, roof, barn, cancel, sos(3, 4, "Car"))
	r.giveUp(roof, cancel)
	cursor := r.feed("start", open, 9).Next.String()
	r.GetBack()
	r.view()
	r.now = r.now.Add(time.Second)
	got := r.feed(cursor, open, 9)
	if !slices.Contains(got.ids, roof.ID) || !slices.Equal(got.Left, idsOf(barn)) {
		t.Errorf("it is given %v, and %+v", got.ids, got.Feed)
	}
	if r.now = r.now.Add(time.Second); len(r.feed(got.Next.String(), open, 9).ids) > 0 {
		t.Error("it is given them twice")
	}
}
