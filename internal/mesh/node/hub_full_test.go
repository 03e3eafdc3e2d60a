//go:build full

package node_test

import (
	"testing"

	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/internal/support/draws"
	"floodlight.example/floodlight/internal/support/knownbug"
)

func TestKnownBugManyDesksBehindAForgetfulHubAreLate(t *testing.T) {
	longRun(t)
	knownbug.Shows(t, draws.FirstMiss(t, 60, func(t *testing.T, draw int64) error {
		_, lackedFor := manyDesks(t, draw+2)
		return symptomIf(lackedFor > wire.BacklogFor, "a desk still lacks some after %v", lackedFor)
	}))
}
