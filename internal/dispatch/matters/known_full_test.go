//go:build full

package matters_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/station"
	"floodlight.example/floodlight/internal/support/knownbug"
)

// They are neither the most pressing nor the earliest.
func TestKnownBugFloodThatClaimsLivesPushesLaterCallsOffASmallPhone(t *testing.T) {
	const limit = 1 << 20
	h := newHistory(t)
	var honest []floodlight.ID
	for i := range 3200 {
		if h.say(2000+i, call.Body{Text: fmt.Sprintf("%1500d", i), Danger: call.Life}); i%80 == 0 {
			honest = append(honest, h.call(i/80, ""))
		}
	}
	h.close()
	s := must(station.Open(floodlight.Config{Dir: h.dir, MaxBytes: limit}, 0))
	defer s.Close()
	must(s.Node.Send(t.Context(), floodlight.KindSOS, []byte("help"), ""))
	for began := time.Now(); s.Node.Status().DiskBytes > limit; time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > 5*time.Minute {
			t.Fatalf("it has not met its limit: %+v", s.Node.Status())
		}
	}
	var symptom error
	if lost := slices.DeleteFunc(honest, func(id floodlight.ID) bool { _, _, held := s.Node.Find(id); return held }); len(lost) > 0 {
		symptom = fmt.Errorf("it has given up %d of 40 ordinary calls", len(lost))
	}
	knownbug.Shows(t, symptom)
}
