//go:build full

package lan

import (
	"errors"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/support/knownbug"
)

func TestKnownBugDialStaysOnTheWeakerOfTwoPaths(t *testing.T) {
	t.Parallel()
	p := newSlowPath(t, 100*time.Millisecond)
	p.hearAt(p.far.LocalAddr())
	var symptom error
	if p.link(t); p.taken.Load() {
		symptom = errors.New("it has taken the slow one, which it heard first")
	}
	knownbug.Shows(t, symptom)
}
