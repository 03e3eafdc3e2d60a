//go:build full

package act_test

import (
	"errors"
	"testing"

	"floodlight.example/floodlight/internal/dispatch/act"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/support/knownbug"
)

func twoIDs(tries []act.Saved) error {
	if tries[0] != tries[1] {
		return errors.New("the tries have two ids")
	}
	return nil
}

func TestKnownBugARetryIsASecondCallAtANodeThatLostBothItAndItsName(t *testing.T) {
	var tries []act.Saved
	for _, name := range []string{"Lincoln School", ""} {
		saved, err := newNode(t, 9).Call(t.Context(), call.Speaker{Devices: []string{"~ann"}, Via: name}, call.Intent{}, "key")
		check(t, err)
		tries = append(tries, saved)
	}
	knownbug.Shows(t, twoIDs(tries))
}

func TestKnownBugAnActGetsAnotherIDAtANodeThatLostItsFirstTry(t *testing.T) {
	n := newNode(t, 9)
	id := n.sos("ann", call.Intent{})
	restored := newNode(t, 9).hear(n)
	var tries []act.Saved
	for _, at := range []*node{n, restored} {
		saved, err := at.Act(t.Context(), id, phone("ann"), call.Intent{Act: call.Update}, "key")
		check(t, err)
		tries = append(tries, saved)
	}
	if len(n.hear(restored).group(id).Updates) != 1 {
		t.Fatal("readers count the tries apart")
	}
	knownbug.Shows(t, twoIDs(tries))
}

func TestKnownBugACallFromBeforeAWipeAndTheOneThatContinuesItAreTwoRows(t *testing.T) {
	n, wiped := newNode(t, 8), newNode(t, 9)
	wiped.again("ann", n.sos("ann", call.Intent{}), "At the church", "")
	var symptom error
	if newNode(t, 1).hear(wiped.hear(n)).followUp().rows("").Total == 2 {
		symptom = errors.New("she has two open rows")
	}
	knownbug.Shows(t, symptom)
}
