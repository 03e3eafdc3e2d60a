//go:build full

package node_test

import (
	"testing"
	"time"

	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/internal/support/knownbug"
)

func TestKnownBugManyDesksBehindAForgetfulHubAreLate(t *testing.T) {
	longRun(t)
	var lackedFor time.Duration
	for seed := int64(2); seed < 10 && lackedFor <= wire.BacklogFor; seed++ {
		_, lackedFor = manyDesks(t, seed)
	}
	knownbug.Shows(t, symptomIf(lackedFor > wire.BacklogFor, "a desk still lacks some after %v", lackedFor))
}
