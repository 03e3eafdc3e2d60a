//go:build full

package node_test

import (
	"testing"

	"floodlight.example/floodlight/internal/support/knownbug"
)

func TestKnownBugStatusIsSavedThatANarrowLineCannotCarry(t *testing.T) {
	t.Parallel()
	report, _ := overLines(t, twoLANs(1, 10, 20, 60))
	knownbug.Shows(t, symptomIf(!report.Kept, "%d were refused, and reach broke: %v", report.Refused, report.Broken))
}
