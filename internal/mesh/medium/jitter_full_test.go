//go:build full

package medium_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"floodlight.example/floodlight/internal/mesh/medium"
	"floodlight.example/floodlight/internal/support/knownbug"
)

// The mesh sends a fifth as much as before the jitter began, and that has not shortened the wait.
func TestKnownBugJitterThatBeginsInABusyMeshHasAPrice(t *testing.T) {
	l := laptop{Medium: medium.New(links, wifi), random: rand.New(rand.NewPCG(1, 2))}
	l.spend(t, 50_000, 0, ms)
	for range 10 {
		l.spend(t, 10_000, 0, 200*ms)
	}
	var symptom error
	if l.Spacing() > 0 {
		symptom = fmt.Errorf("after minutes it has a price of %v", l.Spacing())
	}
	knownbug.Shows(t, symptom)
}

func TestKnownBugWavesOfAnIdleMeshOnVerySlowAirPassForJitter(t *testing.T) {
	l := laptop{Medium: medium.New(links, wifi), random: rand.New(rand.NewPCG(1, 2))}
	l.spend(t, 500, 0, 150*ms)
	l.SetTraffic(true)
	l.spend(t, 3000, 0, 3000*ms) // a burst shows that the air is slow
	var symptom error
	if l.spend(t, 3000, 0, 200*ms); l.Spacing() == 0 {
		symptom = errors.New("the queue that is left has no price")
	}
	knownbug.Shows(t, symptom)
}
