package county_test

import (
	"fmt"
	"testing"

	"floodlight.example/floodlight/internal/lab/county"
	"floodlight.example/floodlight/internal/support/knownbug"
	"floodlight.example/floodlight/internal/support/mark"
)

func TestKnownBugSmallPacketsLeaveCallsOfAFloodBehind(t *testing.T) {
	var symptom error
	for seed := mark.Shift; seed < mark.Shift+20 && symptom == nil; seed++ {
		b := county.NewBuilder(seed).Valley().Flood()
		b.Packet.PacketBytes = 100
		if r := b.Play(seed); r.Strays > 0 {
			t.Errorf("seed %d: %d strays", seed, r.Strays)
		} else if r.Missed > 0 {
			symptom = fmt.Errorf("seed %d: %d calls missed", seed, r.Missed)
		}
	}
	knownbug.Shows(t, symptom)
}
