package sendqueue_test

import (
	"testing"
	"time"

	"floodlight.example/floodlight/internal/mesh/sendqueue"
	"floodlight.example/floodlight/internal/mesh/wire"
)

func TestSurveyOnFullAirFindsALineAndNotAChannelsQueue(t *testing.T) {
	const bare = 2 // probes go ahead of the trains
	for added, narrow := range map[time.Duration]bool{400 * time.Millisecond: false, 3 * time.Second: true} {
		r := onFullAir(t, 25*time.Millisecond, sendqueue.Backbone)
		r.Doubt(r.now, 0)
		for probe := 0; r.Path(0).Surveying() && probe < 20; probe++ {
			if r.Flush(r.now); probe >= bare {
				r.now += added
			}
			r.Acked(r.now, 0, wire.Ack{Timed: true, Clock: uint16(r.now.Milliseconds())})
		}
		if path := r.Path(0); path.Surveying() || path.Narrow() != narrow {
			t.Errorf("at a price of %v, trains that add %v give %.0f bytes a second", r.air.Spacing(), added, path.Rate())
		}
	}
}
