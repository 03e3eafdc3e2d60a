//go:build full

package sweep_test

import (
	"testing"

	"floodlight.example/floodlight/internal/lab/worlds"
)

// Their links take turns. In the first two, phones start in the middle of the overload.
func TestOverloadedWorldsOfTurnsSaveOnlyWhatArrivesInTime(t *testing.T) {
	for seed, family := range map[int64]worlds.Family{20068: worlds.Overload, 20168: worlds.Overload, 20400: worlds.Unequal} {
		world := worlds.Random(family, seed)
		t.Run(world.Name, func(t *testing.T) {
			t.Parallel()
			if report := run(t, world); report.Err() != nil || report.Refused == 0 {
				t.Errorf("%d were refused: %v", report.Refused, report.Err())
			}
		})
	}
}
