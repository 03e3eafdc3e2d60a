package sendqueue_test

import (
	"testing"
	"time"

	"floodlight.example/floodlight/internal/mesh/link"
)

// idleAt lets the gauge work on an idle link that carries some times the rate that the radio says,
// and returns the rate that it finds in the same terms.
func (r *rig) idleAt(times float64, period time.Duration) float64 {
	told := float64(r.limits.BitsPerSecond) / 8
	for end := r.now + period; r.now < end; r.now += gaugeTick {
		r.Gauge(r.now, link.Only(0), link.Only(0))
		for r.Flush(r.now); len(r.ends[0].frames) > 0; r.Flush(r.now) {
			r.now += time.Duration(float64(len(r.ends[0].frames[0])) / (times * told) * float64(time.Second))
			r.carry(0)
		}
	}
	return r.Rate() / told
}

func TestRateThatBusyNeighboursSpoiledIsMeasuredAgain(t *testing.T) {
	r := newRig(t, wifi)
	if spoiled, later := r.idleAt(0.1, 6*time.Second), r.idleAt(1, time.Minute); spoiled > 0.3 || later < 0.9 {
		t.Errorf("the rate was put at %.2f of the truth, and then at %.2f", spoiled, later)
	}
}

func TestIdleRadioIsFoundFasterThanItSays(t *testing.T) {
	slow := bluetooth
	slow.BitsPerSecond /= 5
	if times := newRig(t, slow).idleAt(5, 30*time.Second); times < 3 || times > 7 {
		t.Errorf("a radio of five times its word is put at %.2f times", times)
	}
}

func TestNeighbourThatAcknowledgesNothingIsFoundSlow(t *testing.T) {
	r := newRig(t, wifi)
	for end := r.now + 30*time.Minute; r.now < end; r.now += gaugeTick {
		r.Gauge(r.now, link.Only(0), link.Only(0))
		r.Flush(r.now)
		r.Drained(0, r.ends[0].queued)
		r.ends[0] = farEnd{}
	}
	if bits := 8 * r.Rate(); bits > float64(wifi.BitsPerSecond)/50 {
		t.Errorf("its rate is put at %.0f bits a second", bits)
	}
}

func TestRadioThatHasProvedFasterThanItSaysIsMeasuredAgain(t *testing.T) {
	slow := bluetooth
	slow.BitsPerSecond /= 5
	r := newRig(t, slow)
	if spoiled, later := r.idleAt(2, 15*time.Second), r.idleAt(5, time.Minute); spoiled > 2.5 || later < 3.5 {
		t.Errorf("a radio of five times its word was put at %.2f times, and then at %.2f", spoiled, later)
	}
}

func TestTheWaitForTheCPUIsNotTakenForASlowRadio(t *testing.T) {
	r := newRig(t, wifi)
	r.SetStarved(true)
	starved := r.idleAt(0.1, 40*time.Second)
	r.SetStarved(false)
	if after := r.idleAt(1, 5*time.Second); starved != 1 || after != 1 {
		t.Errorf("the rate was put at %.2f of the truth, and then at %.2f", starved, after)
	}
}

func TestAPhoneThatIsAlwaysLateStillFindsItsRadioSlow(t *testing.T) {
	r := newRig(t, wifi)
	r.SetStarved(true)
	if times := r.idleAt(0.1, 70*time.Second); times > 0.3 {
		t.Errorf("a radio of a tenth of its word is put at %.2f times", times)
	}
}

func TestOneLostTrainDoesNotSetTheRateForGood(t *testing.T) {
	r := newRig(t, wifi)
	r.Gauge(r.now, link.Only(0), link.Only(0))
	r.Flush(r.now)
	r.ends[0] = farEnd{}
	r.Lost(0)
	r.Linked(r.now, 0, 1)
	var times float64
	for range 30 * time.Second / gaugeTick {
		r.Received(0, 20_000) // a twelfth of the radio
		times = r.idleAt(1, gaugeTick)
	}
	if times < 0.9 {
		t.Errorf("under light traffic, the rate stays at %.3f of the truth", times)
	}
}
