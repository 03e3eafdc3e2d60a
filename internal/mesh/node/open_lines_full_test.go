//go:build full

package node_test

import (
	"testing"

	"floodlight.example/floodlight/internal/lab/sim"
	"floodlight.example/floodlight/internal/support/draws"
	"floodlight.example/floodlight/internal/support/knownbug"
)

func TestKnownBugThinLineIsMeasuredAsWiderAndHoldsBackStatus(t *testing.T) {
	t.Parallel()
	knownbug.Shows(t, draws.FirstMiss(t, 300, func(t *testing.T, draw int64) error {
		s := busyBesideALine(draw+1, 3)
		report, _, _ := lastStatuses(t, s, markedAt(-1))
		return savedAtLeast(report, len(s.Sends))
	}))
}

func TestKnownBugSlowPhoneThatJoinsTwoGroupsOverratesItsRadio(t *testing.T) {
	t.Parallel()
	knownbug.Shows(t, draws.FirstMiss(t, 600, func(t *testing.T, draw int64) error {
		s := twoGroups(draw+1, 10, 20)
		report, _ := finally(t, s, s.DurationS)
		return lateAtWorst(t, report, sim.Floodlight)
	}))
}

func TestKnownBugStatusIsRarelyLateOnAFullNarrowLine(t *testing.T) {
	t.Parallel()
	knownbug.Shows(t, draws.FirstMiss(t, 300, func(t *testing.T, draw int64) error {
		report, _ := overLines(t, twoLANs(draw+1, 10, 20, 60))
		return lateAtWorst(t, report, untoldNodes(true))
	}))
}
