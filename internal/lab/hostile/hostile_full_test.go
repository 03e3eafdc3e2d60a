//go:build full

package hostile_test

import (
	"strings"
	"testing"

	"floodlight.example/floodlight/internal/lab/hostile"
	"floodlight.example/floodlight/internal/lab/scenario"
	"floodlight.example/floodlight/internal/lab/sim"
	"floodlight.example/floodlight/internal/support/draws"
	"floodlight.example/floodlight/internal/support/knownbug"
)

func TestHonestPhonesKeepThePromises(t *testing.T) {
	honest := run(t, village(t), sim.Options{})
	for _, way := range hostile.Ways() {
		t.Run(way, func(t *testing.T) {
			t.Parallel()
			world, request := village(t), way
			if strings.HasPrefix(way, "spam") {
				if request += ":1"; testing.Short() {
					t.Skip("signs and checks many thousands of messages")
				}
			}
			if report := withstand(t, world, request); report.SlotsPerPhone == honest.SlotsPerPhone && report.SpreadP99S == honest.SpreadP99S {
				t.Error("the strangers made no difference")
			}
		})
	}
}

func TestKnownBugHonestSOSCanBeLateUnderALongFloodOfSpam(t *testing.T) {
	if t.Parallel(); testing.Short() {
		t.Skip("it can take hundreds of draws to show")
	}
	knownbug.Shows(t, draws.FirstMiss(t, 1200, func(t *testing.T, draw int64) error {
		_, late := breachesIn(t, spammedRow(draw, "spam"))
		return late
	}))
}

// The flood comes no faster, and under no more keys, than so many phones could honestly send it.
func TestKnownBugSpamBuriesHonestSOSInALargeMeshOnASlowRadio(t *testing.T) {
	if t.Parallel(); testing.Short() {
		t.Skip("one draw checks so many signatures that it outlasts all else under the race detector")
	}
	knownbug.Shows(t, draws.FirstMiss(t, 30, func(t *testing.T, draw int64) error {
		world := spammedRow(draw, "spam")
		for i := range 260 {
			world.Phones = append(world.Phones, scenario.Phone{X: float64(400 + i), Y: float64(i % 7 * 5), Cap: 5})
		}
		_, late := breachesIn(t, world)
		return late
	}))
}
