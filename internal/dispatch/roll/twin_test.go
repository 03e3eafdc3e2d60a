package roll

import (
	"testing"
	"time"

	"floodlight.example/floodlight/internal/dispatch/call"
)

func TestACopyOfADeskThatIsNoStationLeavesTheDeskListed(t *testing.T) {
	w := newTown(t)
	w.check(NewHerald(w.desk, w.desk.index, t.TempDir()).Set(t.Context(), Setting{Name: "Courthouse", Kind: Desk}))
	w.say(call.Announce, "mill", 6*time.Hour)
	spare := w.node(1)
	for _, e := range w.desk.Entries {
		spare.Arrive(e.Message, w.now, true)
	}
	w.now = w.now.Add(Period)
	w.check(NewHerald(spare, spare.index, t.TempDir()).showClock(t.Context()))
	if w.shelter.hear(spare, false); len(w.shelter.stations()) != 2 {
		t.Errorf("the shelter lists %v", w.shelter.stations())
	}
}
