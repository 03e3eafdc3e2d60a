package sweep_test

import (
	"testing"

	"floodlight.example/floodlight/internal/lab/scenario"
	"floodlight.example/floodlight/internal/lab/sim"
	"floodlight.example/floodlight/internal/lab/worlds"
)

func TestFixedWorldsKeepEveryPromiseAndRefuseNothing(t *testing.T) {
	for _, world := range []*scenario.Scenario{worlds.Hubs(1, 3, 7), worlds.Crowds(1, 3, 30), worlds.EveryFault(1)} {
		t.Run(world.Name, func(t *testing.T) {
			t.Parallel()
			report, err := sim.Run(t.Context(), world, sim.Options{})
			if err != nil {
				t.Fatal(err)
			}
			if report.Err() != nil || report.Refused != 0 || report.MostOwed == 0 {
				t.Errorf("%d refused, %d owed: %v", report.Refused, report.MostOwed, report.Err())
			}
		})
	}
}
