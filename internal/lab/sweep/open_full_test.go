//go:build full

package sweep_test

import (
	"fmt"
	"testing"

	"floodlight.example/floodlight/internal/lab/judge"
	"floodlight.example/floodlight/internal/lab/record"
	"floodlight.example/floodlight/internal/lab/scenario"
	"floodlight.example/floodlight/internal/lab/worlds"
	"floodlight.example/floodlight/internal/support/draws"
	"floodlight.example/floodlight/internal/support/knownbug"
)

func preset(t *testing.T, name string, seed int64, perSecond float64) *scenario.Scenario {
	world, err := worlds.FromPreset(name, seed, perSecond)
	if err != nil {
		t.Fatal(err)
	}
	return world
}

func wantOnlyLate(t *testing.T, report *record.Report) {
	wantOnlyBroken(t, report, judge.Reach)
	wantNoneLost(t, report)
}

// wantAllInTheEnd is wantOnlyLate for messages that are over a minute late, since never-lost has a deadline too.
func wantAllInTheEnd(t *testing.T, report *record.Report) {
	wantOnlyBroken(t, report, judge.Reach, judge.NeverLost)
	wantNoneLost(t, report)
}

// checked is one draw of a world, which may be late but must pass a check.
func checked(world *scenario.Scenario, check func(*testing.T, *record.Report)) func(*testing.T, int64) error {
	return func(t *testing.T, draw int64) error {
		report := run(t, redrawn(world, draw))
		check(t, report)
		return report.Err()
	}
}

// A few worlds in a thousand deliver some messages a few seconds late.
func TestKnownBugAFewPlainWorldsAreLate(t *testing.T) {
	t.Parallel()
	for _, seed := range []int64{122753, 700044} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			knownbug.Shows(t, draws.FirstMiss(t, 100, checked(worlds.Random(worlds.Plain, seed), wantOnlyLate)))
		})
	}
}

// In this valley boats heal in 51 to 60 s. With a sixth more messages, which their radios could carry, most draws are late.
func TestKnownBugBluetoothBoatsHealLate(t *testing.T) {
	if t.Parallel(); testing.Short() {
		t.Skip("it takes two million hand-overs")
	}
	knownbug.Shows(t, draws.FirstMiss(t, 20, checked(preset(t, "bluetooth-boats", 2614, 140), func(t *testing.T, report *record.Report) {
		wantOnlyBroken(t, report, judge.Reach, judge.NeverLost) // both fall due a minute after the return
		wantNoneLost(t, report)
	})))
}

// It is offered more than fits. Status should be refused, and all that is saved should come in time.
func TestKnownBugFullPhoneBluetoothBreaksReach(t *testing.T) {
	if t.Parallel(); testing.Short() {
		t.Skip("it takes half a million hand-overs")
	}
	knownbug.Shows(t, draws.FirstMiss(t, 200, lateness(preset(t, "phone-surge", 2, 0))))
}

func TestKnownBugOverloadedHubsHoldStatusUp(t *testing.T) {
	t.Parallel()
	knownbug.Shows(t, draws.FirstMiss(t, 100, checked(lengthened(worlds.Random(worlds.Overload, 9300013)), wantAllInTheEnd)))
}

// The mesh is in small pieces for 20 s, and each has status to save.
func TestPiecesOfOverloadedHubsSaveLittleThatIsLate(t *testing.T) {
	t.Parallel()
	world := lengthened(worlds.Random(worlds.Overload, 9300013))
	draws.Usually(t, 2, 12, func(t *testing.T, draw int64) error {
		report := run(t, redrawn(world, draw))
		if wantAllInTheEnd(t, report); report.Broken[judge.NeverLost] == 0 && report.Broken[judge.Reach] < 100 {
			return nil
		}
		return report.Err()
	})
}

// SOS alone take two thirds of a relay's radio, so a phone that falls behind has little room to catch up.
func TestSOSThatFillPhoneBluetoothAreOnTime(t *testing.T) {
	if t.Parallel(); testing.Short() {
		t.Skip("it takes a third of a million hand-overs")
	}
	const count = 40
	world, late, meanS := preset(t, "phone-sos", 12, 0), make([]error, count), 0.0
	for _, p99S := range draws.Each(t, count, func(t *testing.T, draw int64) float64 {
		report := runToTheEnd(t, redrawn(world, draw))
		late[draw] = report.Err()
		return report.SpreadP99S
	}) {
		meanS += p99S / count
	}
	if draws.Few(t, 2, late); meanS > 11.5 {
		t.Errorf("the mean of their p99 is %.1f s", meanS)
	}
}

// Boats that drift off the valley's end catch up slowly, and status is held back for them.
func TestKnownBugTownOnPhoneBluetoothRefusesStatusOrIsLate(t *testing.T) {
	if t.Parallel(); testing.Short() {
		t.Skip("it takes two million hand-overs")
	}
	knownbug.Shows(t, draws.FirstMiss(t, 100, func(t *testing.T, draw int64) error {
		report := runToTheEnd(t, preset(t, "phone-town", 2+draw, 0))
		if report.Kept && (report.SpreadP99S > 20 || report.Refused > 0) {
			return fmt.Errorf("its p99 is %.1f s, and it refuses %d", report.SpreadP99S, report.Refused)
		}
		return report.Err()
	}))
}
