//go:build valleys

package valleys

import (
	"runtime"
	"runtime/debug"
	"testing"

	"floodlight.example/floodlight/internal/lab/scenario"
	"floodlight.example/floodlight/internal/lab/sim"
	"floodlight.example/floodlight/internal/lab/worlds"
)

func TestHardestValleysKeepEveryPromise(t *testing.T) {
	debug.SetGCPercent(sim.LargeGCPercent)
	presets := []string{"tidewater-heavy", "tidewater-mixed"}
	cores := max(runtime.GOMAXPROCS(0)/len(presets), 1)
	for _, preset := range presets {
		t.Run(preset, func(t *testing.T) {
			t.Parallel()
			report, err := sim.Run(t.Context(), fromFiles(t, preset), sim.Options{Protocol: sim.DefaultProtocol, Dir: t.TempDir(), Cores: cores})
			if err != nil {
				t.Fatal(err)
			}
			if err := report.Print(t.Output()); err != nil {
				t.Fatal(err)
			}
			if err := report.Err(); err != nil {
				t.Error(err)
			}
		})
	}
}

// fromFiles is the preset as "floodlight scenario new" writes it, so that "floodlight sim" can repeat a failure.
func fromFiles(t *testing.T, preset string) *scenario.Scenario {
	dir := t.TempDir()
	world, err := worlds.FromPreset(preset, worlds.Tidewater().Seed, 0)
	if err == nil {
		err = world.Write(dir)
	}
	if err == nil {
		world, err = scenario.Read(dir)
	}
	if err != nil {
		t.Fatal(err)
	}
	return world
}
