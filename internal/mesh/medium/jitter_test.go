package medium_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/medium"
	"floodlight.example/floodlight/internal/mesh/wire"
)

// laptop is one of 16 on a network. Its neighbours meet the wait that it does.
type laptop struct {
	*medium.Medium
	now    time.Duration
	random *rand.Rand
}

// spend has it carry so many bytes a second for 20 s, in frames that wait for some time and up to some jitter more.
func (l *laptop) spend(t *testing.T, bytesPerSecond int, wait, jitter time.Duration) {
	for range 40 {
		l.now += 500 * ms
		for s := range link.Slot(links) {
			timing, _ := l.Stamp(l.now, s)
			timing.Clock = uint16(l.now.Milliseconds())
			if err := l.OnTiming(l.now+wait+time.Duration(l.random.Int64N(int64(jitter))), s, wire.AppendTiming(nil, timing)[1:]); err != nil {
				t.Fatal(err)
			}
		}
		l.Carried(bytesPerSecond / 2)
		l.Review(500*ms, wifi/8, 15)
	}
}

func TestJitterThatAnIdleMeshMeetsTooHasNoPrice(t *testing.T) {
	const idle, busy = 1000, 50_000
	for _, jitter := range []time.Duration{100 * ms, 200 * ms, 400 * ms} {
		l := laptop{Medium: medium.New(links, wifi), random: rand.New(rand.NewPCG(1, 2))}
		l.spend(t, idle, 0, jitter)
		if l.spend(t, busy, jitter/2, jitter/2); l.Spacing() != 0 {
			t.Errorf("jitter of %v has a price of %v", jitter, l.Spacing())
		}
		if l.spend(t, busy, 3*jitter, jitter); l.Spacing() == 0 {
			t.Errorf("jitter of %v hides a far longer queue", jitter)
		}
		l.spend(t, idle, 0, ms)
		if l.spend(t, busy, 40*ms, ms); l.Spacing() == 0 {
			t.Errorf("jitter of %v is still excused once it has ended", jitter)
		}
	}
}

func TestUnevenWaitOfABusyMeshHasAPrice(t *testing.T) {
	l := laptop{Medium: medium.New(links, wifi), random: rand.New(rand.NewPCG(1, 2))}
	if l.spend(t, 10_000, 0, 200*ms); l.Spacing() == 0 {
		t.Error("it has none")
	}
}

func TestQueueOfAFewMessagesOnVerySlowAirHasAPrice(t *testing.T) {
	l := laptop{Medium: medium.New(links, wifi), random: rand.New(rand.NewPCG(1, 2))}
	l.spend(t, 500, 0, ms)
	l.SetTraffic(true)
	if l.spend(t, 3000, 0, time.Second); l.Spacing() == 0 {
		t.Error("it has none")
	}
}
