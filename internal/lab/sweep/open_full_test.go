//go:build full

package sweep_test

import (
	"fmt"
	"slices"
	"testing"

	"floodlight.example/floodlight/internal/lab/judge"
	"floodlight.example/floodlight/internal/lab/record"
	"floodlight.example/floodlight/internal/lab/scenario"
	"floodlight.example/floodlight/internal/lab/sim"
	"floodlight.example/floodlight/internal/lab/worlds"
	"floodlight.example/floodlight/internal/support/knownbug"
)

func preset(t *testing.T, name string, seed int64, perSecond float64) *scenario.Scenario {
	world, err := worlds.FromPreset(name, seed, perSecond)
	if err != nil {
		t.Fatal(err)
	}
	return world
}

func run(t *testing.T, world *scenario.Scenario) *record.Report {
	if err := world.Prepare(); err != nil {
		t.Fatal(err)
	}
	report, err := sim.Run(t.Context(), world, sim.Options{})
	if err != nil {
		t.Fatal(err)
	}
	return report
}

func wantOnlyBroken(t *testing.T, report *record.Report, rules ...judge.Rule) {
	for rule := range report.Broken {
		if !slices.Contains(rules, rule) {
			t.Fatalf("it is worse than late: %v", report.Broken)
		}
	}
}

func wantOnlyLate(t *testing.T, report *record.Report) {
	wantOnlyBroken(t, report, judge.Reach)
	wantNoneLost(t, report)
}

// runToTheEnd runs a world, which may be late. If that ends with a message still owed, it goes on for long enough to tell whether it is lost.
func runToTheEnd(t *testing.T, world *scenario.Scenario) *record.Report {
	report := run(t, world)
	wantOnlyBroken(t, report, judge.Reach, judge.NeverLost) // which has a deadline too
	if slices.ContainsFunc(report.Promises, func(p judge.Promise) bool { return p.NeverCame > 0 }) {
		longer := *world
		longer.Contacts = slices.Clone(world.Contacts)
		wantNoneLost(t, run(t, lengthened(&longer)))
	}
	return report
}

// firstLate runs a world on one draw of the radio after another until it is late, since any change of timing moves that.
func firstLate(t *testing.T, draws int, world *scenario.Scenario, check func(*testing.T, *record.Report)) error {
	for range draws {
		report := run(t, world)
		check(t, report)
		if world.Seed++; report.Err() != nil {
			return report.Err()
		}
	}
	return nil
}

func firstLateToTheEnd(t *testing.T, draws int, world *scenario.Scenario) (late error) {
	for ; draws > 0 && late == nil; draws-- {
		late = runToTheEnd(t, world).Err()
		world.Seed++
	}
	return late
}

// A few worlds in a thousand deliver some messages a few seconds late.
func TestKnownBugAFewPlainWorldsAreLate(t *testing.T) {
	for _, seed := range []int64{122753, 700044} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			knownbug.Shows(t, firstLate(t, 100, worlds.Random(worlds.Plain, seed), wantOnlyLate))
		})
	}
}

// In this valley boats heal in 51 to 60 s. With a sixth more messages, which their radios could carry, most draws are late.
func TestKnownBugBluetoothBoatsHealLate(t *testing.T) {
	if t.Parallel(); testing.Short() {
		t.Skip("it takes two million hand-overs")
	}
	knownbug.Shows(t, firstLate(t, 20, preset(t, "bluetooth-boats", 2614, 140), func(t *testing.T, report *record.Report) {
		wantOnlyBroken(t, report, judge.Reach, judge.NeverLost) // both fall due a minute after the return
		wantNoneLost(t, report)
	}))
}

// It is offered more than fits. Status should be refused, and all that is saved should come in time.
func TestKnownBugFullPhoneBluetoothBreaksReach(t *testing.T) {
	if t.Parallel(); testing.Short() {
		t.Skip("it takes half a million hand-overs")
	}
	knownbug.Shows(t, firstLateToTheEnd(t, 60, preset(t, "phone-surge", 2, 0)))
}

func TestKnownBugOverloadedHubsHoldStatusUp(t *testing.T) {
	knownbug.Shows(t, firstLate(t, 100, lengthened(worlds.Random(worlds.Overload, 9300013)), wantOnlyLate))
}

// SOS alone take two thirds of a relay's radio, so a phone that falls behind has little room to catch up.
func TestSOSThatFillPhoneBluetoothAreOnTime(t *testing.T) {
	if t.Parallel(); testing.Short() {
		t.Skip("it takes a third of a million hand-overs")
	}
	if err := firstLate(t, 40, preset(t, "phone-sos", 12, 0), func(*testing.T, *record.Report) {}); err != nil {
		t.Error(err)
	}
}

// Boats that drift off the valley's end catch up slowly, and status waits for them.
func TestKnownBugTownOnPhoneBluetoothIsLate(t *testing.T) {
	if t.Parallel(); testing.Short() {
		t.Skip("it takes two million hand-overs")
	}
	var late error
	for seed := int64(2); seed < 42 && late == nil; seed++ {
		report := runToTheEnd(t, preset(t, "phone-town", seed, 0))
		if late = report.Err(); late == nil && report.SpreadP99S > 20 {
			late = fmt.Errorf("seed %d has a p99 of %.1f s", seed, report.SpreadP99S)
		}
	}
	knownbug.Shows(t, late)
}
