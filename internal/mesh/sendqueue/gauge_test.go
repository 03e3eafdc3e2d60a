package sendqueue_test

import (
	"testing"
	"time"

	"floodlight.example/floodlight/internal/mesh/link"
)

const gaugeTick = 100 * time.Millisecond

func TestRadioThatLosesEveryTrainIsFoundSlowThoughNoLinkIsIdle(t *testing.T) {
	r := newRig(t, wifi)
	for end := r.now + 30*time.Second; r.now < end; r.now += gaugeTick {
		r.Gauge(r.now, link.Only(0), 0)
		r.Flush(r.now)
		r.ends[0] = farEnd{}
		r.Lost(0)
		r.Linked(r.now, 0, 1)
	}
	if bits := 8 * r.Rate(); bits > float64(wifi.BitsPerSecond)/50 {
		t.Errorf("its rate is put at %.0f bits a second", bits)
	}
}

func TestRateRisesToWhatTheRadioCarries(t *testing.T) {
	r := newRig(t, bluetooth)
	const carried = 500_000 // bytes a second
	for end := r.now + 2*time.Second; r.now < end; r.now += gaugeTick {
		r.Received(0, int(carried*gaugeTick/time.Second))
		r.Gauge(r.now, 0, 0)
	}
	if rate := r.Rate(); rate < carried || rate > 1.25*carried {
		t.Errorf("its rate is put at %.0f bytes a second", rate)
	}
}
