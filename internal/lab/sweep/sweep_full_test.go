//go:build full

package sweep_test

import (
	"slices"
	"testing"

	"floodlight.example/floodlight/internal/lab/judge"
	"floodlight.example/floodlight/internal/lab/scenario"
	"floodlight.example/floodlight/internal/lab/sweep"
	"floodlight.example/floodlight/internal/lab/worlds"
	"floodlight.example/floodlight/internal/support/draws"
)

func TestRandomWorldsKeepEveryPromise(t *testing.T) {
	t.Parallel()
	options, ran, want := sweep.Options{From: 1, To: 36, LeastCap: 4}, 0, 0
	if testing.Short() {
		options.To = 9
	}
	for seed := options.From; seed <= options.To; seed++ {
		if !hasFewLinks(worlds.Random(worlds.Plain, seed)) {
			want++
		}
	}
	err := sweep.Run(t.Context(), options, func(o sweep.Outcome) {
		if ran++; o.Failure != nil {
			t.Errorf("%s: %v\nwrite it out with: floodlight scenario random --seed %d DIR", o.Name, o.Failure, o.Seed)
		}
	})
	if err != nil || ran != want || ran == 0 {
		t.Errorf("ran %d of %d worlds: %v", ran, want, err)
	}
}

func TestHardFamiliesKeepEveryPromise(t *testing.T) {
	t.Parallel()
	options, ran := sweep.Options{From: 1, To: 6, Families: worlds.Families()[1:], LeastCap: 4}, 0
	if testing.Short() {
		options.To = 1
	}
	err := sweep.Run(t.Context(), options, func(o sweep.Outcome) {
		if ran++; o.Failure != nil && (o.Family != worlds.Overload || o.Seed != 3) { // the next test has that one
			t.Errorf("%s: %v\nwrite it out with: floodlight scenario random --family %s --seed %d DIR", o.Name, o.Failure, o.Family, o.Seed)
		}
	})
	if err != nil || ran == 0 {
		t.Errorf("ran %d worlds: %v", ran, err)
	}
}

// About one draw in twenty is late, which is a known bug. None may be worse than late.
func TestSuddenOverloadOfVerySlowRadiosIsUsuallyInTime(t *testing.T) {
	t.Parallel()
	draws.Usually(t, 4, 20, checked(lengthened(worlds.Random(worlds.Overload, 3)), wantOnlyLate))
}

func hasFewLinks(world *scenario.Scenario) bool {
	return slices.ContainsFunc(world.Phones, func(p scenario.Phone) bool { return p.Cap < 4 })
}

// Phones with fewer than four links may miss the deadline.
func TestWithFewLinksEverythingArrivesInTheEnd(t *testing.T) {
	t.Parallel()
	for seed := range int64(24) {
		world := worlds.Random(worlds.Plain, seed+1)
		if !hasFewLinks(world) || testing.Short() && seed >= 6 {
			continue
		}
		t.Run(world.Name, func(t *testing.T) {
			t.Parallel()
			report := run(t, lengthened(world))
			delete(report.Broken, judge.Reach)
			delete(report.Broken, judge.NeverLost) // which has a deadline too
			if report.SpreadMaxS >= moreS || len(report.Broken) > 0 {
				t.Errorf("the slowest message took %.0f s, and these were broken: %v", report.SpreadMaxS, report.Broken)
			}
			// The spread leaves out small components, and messages whose origin has gone.
			wantNoneLost(t, report)
		})
	}
}

// It is offered three times what its air carries.
func TestFullShelterRefusesStatusAndKeepsEveryPromise(t *testing.T) {
	if t.Parallel(); testing.Short() {
		t.Skip("it takes a quarter of a million hand-overs")
	}
	if report := run(t, preset(t, "shelter", 1, 0)); report.Err() != nil || report.Refused == 0 || report.Refused > 5*report.Saved/2 {
		t.Errorf("%d were saved and %d refused: %v", report.Saved, report.Refused, report.Err())
	}
}

// Its SOS alone take two thirds of the air at its centre, and status is offered at four times their rate.
func TestFullTownSavesOnlyTheStatusThatItClearsInTime(t *testing.T) {
	if t.Parallel(); testing.Short() {
		t.Skip("it takes sixteen million hand-overs")
	}
	report := run(t, preset(t, "town-air-full", 1, 0))
	status := report.Saved - (report.SOS.Sent - report.SOS.NotSaved)
	if saved := float64(status) / float64(status+report.Refused); report.Err() != nil || report.SOSSpreadP99S > 12 || saved < 0.12 {
		t.Errorf("SOS took %.1f s, and %.3f of status was saved: %v", report.SOSSpreadP99S, saved, report.Err())
	}
}
