//go:build full

package sweep_test

import (
	"testing"

	"floodlight.example/floodlight/internal/lab/worlds"
	"floodlight.example/floodlight/internal/support/draws"
	"floodlight.example/floodlight/internal/support/knownbug"
)

// Their links take turns. In 20068 and 20168, phones start in the middle of the overload. In 41370, a turn is shorter than a tick.
func TestOverloadedWorldsOfTurnsSaveOnlyWhatArrivesInTime(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		family      worlds.Family
		seed        int64
		most, draws int
	}{
		{worlds.Overload, 20068, 2, 8}, {worlds.Unequal, 20001, 2, 8},
		{worlds.Overload, 20168, 2, 8}, {worlds.Unequal, 20400, 2, 8}, {worlds.Overload, 41370, 2, 8},
	} {
		world := worlds.Random(c.family, c.seed)
		t.Run(world.Name, func(t *testing.T) {
			t.Parallel()
			draws.Usually(t, c.most, c.draws, func(t *testing.T, draw int64) error {
				report := runToTheEnd(t, redrawn(world, draw))
				if report.Refused == 0 {
					t.Error("none was refused")
				}
				return report.Err()
			})
		})
	}
}

// Pieces that each admit their fill and then merge, and one slow phone that falls behind.
func TestKnownBugOverloadedWorldsOfUnequalRadiosAreLate(t *testing.T) {
	t.Parallel()
	for _, seed := range []int64{7140, 30457} {
		world := worlds.Random(worlds.Unequal, seed)
		t.Run(world.Name, func(t *testing.T) {
			t.Parallel()
			knownbug.Shows(t, draws.FirstMiss(t, 100, checked(lengthened(world), wantAllInTheEnd)))
		})
	}
}

// Seventy-five origins begin together, where one status takes half a second of the room.
func TestKnownBugSuddenOverloadOfVerySlowRadiosIsLate(t *testing.T) {
	t.Parallel()
	knownbug.Shows(t, draws.FirstMiss(t, 40, checked(lengthened(worlds.Random(worlds.Overload, 3)), wantOnlyLate)))
}

func TestKnownBugSomeHardWorldsAreLateOnMostDraws(t *testing.T) {
	t.Parallel()
	for seed, family := range map[int64]worlds.Family{7280: worlds.Overload, 7245: worlds.Unequal} {
		world := worlds.Random(family, seed)
		t.Run(world.Name, func(t *testing.T) {
			t.Parallel()
			knownbug.Shows(t, draws.FirstMiss(t, 100, lateness(world)))
		})
	}
}

func TestKnownBugPhonesWithUnderFourLinksAreLate(t *testing.T) {
	t.Parallel()
	knownbug.Shows(t, draws.FirstMiss(t, 1000, func(t *testing.T, draw int64) error {
		if world := worlds.Random(worlds.Plain, 1+draw); hasFewLinks(world) {
			return runToTheEnd(t, world).Err()
		}
		return nil
	}))
}
