package link_test

import (
	"fmt"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/support/knownbug"
)

// Real nodes have shown only the refusals. This is their likely cause.
func TestKnownBugStallsDuringASurveyLeaveALineFarTooSlow(t *testing.T) {
	const rate = 12_500
	plain := line(rate, 20*time.Millisecond, 0)
	p, _ := surveyed(t, func(bytes int) time.Duration {
		if bytes == 0 {
			return plain(bytes)
		}
		return plain(bytes) + 500*time.Millisecond
	})
	var symptom error
	if p.NarrowRate() < rate/4 && !p.Doubt(time.Hour+50*time.Second) {
		symptom = fmt.Errorf("a line of %d bytes a second counts as %.0f, and is not measured again for a minute", rate, p.NarrowRate())
	}
	knownbug.Shows(t, symptom)
}
