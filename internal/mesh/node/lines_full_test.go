//go:build full

package node_test

import (
	"testing"

	"floodlight.example/floodlight/internal/support/knownbug"
)

// Each named peer keeps a slot, and nothing tells a node that they all lie behind one line.
func TestKnownBugManyLinksCrossALineIfEveryNodeNamesTheFarOnes(t *testing.T) {
	t.Parallel()
	_, across, eager := joinSwitches(t, 1, true)
	knownbug.Shows(t, symptomIf(across > 4, "%d links cross, and %d carry every message", across, eager))
}
