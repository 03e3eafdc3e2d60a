package act_test

import (
	"testing"
	"time"

	"floodlight.example/floodlight/internal/dispatch/act"
	"floodlight.example/floodlight/internal/dispatch/call"
)

// Earlier releases know no lag, and go by the end alone.
func TestAnUpdateAfterTheDesksClockIsSetHasItsEndByTheNewClock(t *testing.T) {
	desk, sent := newNode(t, 1), noon.Add(-25*time.Hour)
	desk.hearOrder(1, call.Body{Act: call.Announce, Text: "Leave", UntilS: sent.Add(6 * time.Hour).Unix()}, sent, sent)
	desk.StepClock(24 * time.Hour)
	for range 2 {
		_, err := desk.UpdateNotice(t.Context(), act.Order{Topic: "mill", Text: "Leave by the north road"})
		check(t, err)
	}
	want := noon.Add(5 * time.Hour).Unix()
	if update := call.Parse(desk.Entries[1].Body); len(desk.Entries) != 2 || update.UntilS != want || update.LagS != 0 {
		t.Errorf("of %d messages, the update ends at %d with a lag of %d, want %d", len(desk.Entries), update.UntilS, update.LagS, want)
	}
	if got := inForce(t, desk.index, noon); len(got) != 1 || got[0].EndS() != want {
		t.Errorf("the desk has %+v", got)
	}
}
