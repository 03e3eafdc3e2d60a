//go:build full

package hostile_test

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"

	"floodlight.example/floodlight/internal/lab/hostile"
	"floodlight.example/floodlight/internal/lab/scenario"
	"floodlight.example/floodlight/internal/lab/sim"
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
	var late [8]error // of the draws that run side by side
	for first := 0; first < 1200 && errors.Join(late[:]...) == nil; first += len(late) {
		var draws sync.WaitGroup
		for i := range late {
			draws.Go(func() {
				t.Run(fmt.Sprint(first+i), func(t *testing.T) { _, late[i] = underSpam(t, int64(first+i)) })
			})
		}
		draws.Wait()
	}
	knownbug.Shows(t, errors.Join(late[:]...))
}

// The flood comes no faster, and under no more keys, than so many phones could honestly send it.
func TestKnownBugSpamBuriesHonestSOSInALargeMeshOnASlowRadio(t *testing.T) {
	t.Parallel()
	var late error
	for draw := int64(0); draw < 30 && late == nil; draw++ {
		world := spammedRow(draw, "spam")
		for i := range 260 {
			world.Phones = append(world.Phones, scenario.Phone{X: float64(400 + i), Y: float64(i % 7 * 5), Cap: 5})
		}
		_, late = breachesIn(t, world)
	}
	knownbug.Shows(t, late)
}
