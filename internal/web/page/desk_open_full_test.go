//go:build full

package page_test

import (
	"errors"
	"strings"
	"testing"

	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/support/browsertest"
	"floodlight.example/floodlight/internal/support/knownbug"
)

// symptomIf is the symptom of a known bug, if that shows.
func symptomIf(shows bool, what string) error {
	if shows {
		return errors.New(what)
	}
	return nil
}

func TestKnownBugOnlyTheScreenThatSentAnOrderIsToldOfItsWithdrawal(t *testing.T) {
	v, p, other := twoDesks(t)
	p.say(call.Body{Act: call.Announce, Topic: "mill", Text: "Leave Mill Lane", Seq: 1})
	desk, spare := p.openDesk(laptop), other.openDesk(laptop)
	for _, tab := range []*browsertest.Tab{desk, spare} {
		tab.Keys("0")
		tab.See("#orders", "Leave Mill Lane")
	}
	v.Cut("desk", "spare")
	spare.Click("#orders .withdraw")
	spare.Click("#choices [name=do]")
	spare.See("#orders", "No order is in force")
	v.Connect("desk", "spare")
	desk.See("#orders", "No order is in force")
	p.say(call.Body{Text: "A later call", Device: guest("hers")})
	desk.See("#alerts", "A later call")
	knownbug.Shows(t, symptomIf(!strings.Contains(textOf(desk, "#alerts"), "Mill Lane"), "the desk's order has ended with no alert"))
}
