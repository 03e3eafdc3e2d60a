//go:build full

package sweep_test

import (
	"testing"

	"floodlight.example/floodlight/internal/lab/judge"
	"floodlight.example/floodlight/internal/lab/record"
	"floodlight.example/floodlight/internal/lab/worlds"
	"floodlight.example/floodlight/internal/support/knownbug"
)

// Their links take turns. In the first two, phones start in the middle of the overload. In the last, a turn is shorter than a tick.
func TestOverloadedWorldsOfTurnsSaveOnlyWhatArrivesInTime(t *testing.T) {
	for seed, family := range map[int64]worlds.Family{20068: worlds.Overload, 20168: worlds.Overload, 20400: worlds.Unequal, 41370: worlds.Overload} {
		world := worlds.Random(family, seed)
		t.Run(world.Name, func(t *testing.T) {
			t.Parallel()
			if report := run(t, world); report.Err() != nil || report.Refused == 0 {
				t.Errorf("%d were refused: %v", report.Refused, report.Err())
			}
		})
	}
}

// Pieces that each admit their fill and then merge, and one slow phone that falls behind.
func TestKnownBugOverloadedWorldsOfUnequalRadiosAreLate(t *testing.T) {
	for _, seed := range []int64{7140, 30457} {
		world := worlds.Random(worlds.Unequal, seed)
		t.Run(world.Name, func(t *testing.T) {
			t.Parallel()
			knownbug.Shows(t, firstLate(t, 20, lengthened(world), func(t *testing.T, report *record.Report) {
				wantOnlyBroken(t, report, judge.Reach, judge.NeverLost) // which has a deadline too
				wantNoneLost(t, report)
			}))
		})
	}
}

func TestKnownBugSomeHardWorldsAreLateOnMostDraws(t *testing.T) {
	for seed, family := range map[int64]worlds.Family{7280: worlds.Overload, 7245: worlds.Unequal, 20001: worlds.Unequal} {
		world := worlds.Random(family, seed)
		t.Run(world.Name, func(t *testing.T) {
			t.Parallel()
			knownbug.Shows(t, firstLateToTheEnd(t, 40, world))
		})
	}
}

func TestKnownBugPhonesWithUnderFourLinksAreLate(t *testing.T) {
	t.Parallel()
	var late error
	for seed := int64(1); seed < 400 && late == nil; seed++ {
		if world := worlds.Random(worlds.Plain, seed); hasFewLinks(world) {
			late = runToTheEnd(t, world).Err()
		}
	}
	knownbug.Shows(t, late)
}
