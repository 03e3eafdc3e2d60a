//go:build full

package sweep_test

import (
	"fmt"
	"testing"

	"floodlight.example/floodlight/internal/lab/record"
	"floodlight.example/floodlight/internal/support/draws"
	"floodlight.example/floodlight/internal/support/knownbug"
)

// In about one valley of six, some phones lack history a minute after the boats have returned.
func TestKnownBugReturnOnPhoneBluetoothIsLate(t *testing.T) {
	if t.Parallel(); testing.Short() {
		t.Skip("each valley takes a quarter of a million hand-overs")
	}
	knownbug.Shows(t, draws.FirstMiss(t, 200, func(t *testing.T, draw int64) error {
		return runToTheEnd(t, preset(t, "phone-return", 2+draw, 0)).Err()
	}))
}

// firstMiss runs one draw of a preset after another, until a figure is over its limit.
func firstMiss(t *testing.T, name string, limit float64, figure func(*record.Report) float64) error {
	if t.Parallel(); testing.Short() {
		t.Skip("each valley takes over a hundred thousand hand-overs")
	}
	return draws.FirstMiss(t, 200, func(t *testing.T, draw int64) error {
		if report := runToTheEnd(t, preset(t, name, 2+draw, 0)); figure(report) > limit {
			return fmt.Errorf("it took %.1f s", figure(report))
		}
		return nil
	})
}

// What the boats bring crosses the tree at the pace of its relays with three copies.
func TestKnownBugReturnOnPhoneBluetoothHealsSlowly(t *testing.T) {
	knownbug.Shows(t, firstMiss(t, "phone-return", 45, func(r *record.Report) float64 { return r.HealP99S }))
}

// A few phones lose their last link, and then a dial or two fail.
func TestKnownBugVillageOnPhoneBluetoothHasALongTail(t *testing.T) {
	knownbug.Shows(t, firstMiss(t, "phone-village", 8, func(r *record.Report) float64 { return r.SpreadP99S }))
}
