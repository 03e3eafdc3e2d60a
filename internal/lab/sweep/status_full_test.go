//go:build full

package sweep_test

import (
	"fmt"
	"testing"

	"floodlight.example/floodlight/internal/support/knownbug"
)

// A mesh that pulls has carried two fifths of this status in time. The gate takes the slowness of pulling for an overload.
func TestKnownBugFullBluetoothSavesLessStatusThanFits(t *testing.T) {
	if t.Parallel(); testing.Short() {
		t.Skip("it takes five million hand-overs")
	}
	report := run(t, preset(t, "bluetooth", 1, 0))
	if err := report.Err(); err != nil {
		t.Fatal(err)
	}
	var few error
	if saved := report.Saved - (report.SOS.Sent - report.SOS.NotSaved); 3*saved < saved+report.Refused {
		few = fmt.Errorf("%d status were saved, and %d refused", saved, report.Refused)
	}
	knownbug.Shows(t, few)
}
