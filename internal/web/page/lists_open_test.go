package page

import (
	"errors"
	"testing"

	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
	"floodlight.example/floodlight/internal/support/knownbug"
)

// How many passes it takes to time a page out depends on the machine, so this shows only the cause.
func TestKnownBugEachStepOfACrewThatSortsByDistanceTakesAPassOverAllCalls(t *testing.T) {
	from := func(lat float64) string {
		return listKey(index.Query{Order: index.ByDistance, Filter: index.Filter{From: call.Position{Lat: lat}}})
	}
	var symptom error
	if from(38) != from(38.00001) {
		symptom = errors.New("a metre further on, it needs a list of its own")
	}
	knownbug.Shows(t, symptom)
}
