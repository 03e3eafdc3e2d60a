package act_test

import (
	"testing"

	"floodlight.example/floodlight/internal/dispatch/act"
)

func TestANewOrderMayHaveTheWordsThatAnotherHadBeforeItsUpdate(t *testing.T) {
	desk := newNode(t, 1)
	first, err := desk.SendNotice(t.Context(), act.Order{Text: "Leave"})
	check(t, err)
	_, err = desk.UpdateNotice(t.Context(), act.Order{Topic: first.Topic, Text: "Go home"})
	check(t, err)
	for range 2 { // the second is a retry
		_, err = desk.SendNotice(t.Context(), act.Order{Text: "Leave"})
		check(t, err)
	}
	if got := inForce(t, desk.index, noon); len(got) != 2 || len(desk.Entries) != 3 {
		t.Errorf("%d orders stand after %d messages", len(got), len(desk.Entries))
	}
}
