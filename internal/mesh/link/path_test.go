package link_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/mesh/link"
)

const lanRate = 6e6

// surveyed is a LAN's path after a survey, in which a probe behind some bytes is delayed as given.
func surveyed(t *testing.T, delay func(bytes int) time.Duration) (p *link.Path, padded int) {
	t.Helper()
	p = &link.Path{Ceiling: lanRate}
	now, padding := time.Hour, 0
	for p.Doubt(now); p.Surveying(); padded += padding {
		took := delay(padding)
		now += took
		const offset = 65_400 // between the two clocks, so that the difference wraps
		padding = p.Timed(now, link.Timing{Trip: took, Ahead: padding, Delay: uint16(offset + took.Milliseconds())})
		if padded > 100_000 {
			t.Fatal("the survey does not end")
		}
	}
	return p, padded
}

func line(bytesPerSecond float64, latency, jitter time.Duration) func(int) time.Duration {
	random := rand.New(rand.NewPCG(1, 1))
	return func(bytes int) time.Duration {
		return latency + time.Duration(random.Float64()*float64(jitter)+float64(bytes)/bytesPerSecond*float64(time.Second))
	}
}

func TestSurveyFindsANarrowPathsRateWithLittlePadding(t *testing.T) {
	for _, rate := range []float64{125, 1250, 12_500, 60_000} {
		p, padded := surveyed(t, line(rate, 300*time.Millisecond, 20*time.Millisecond))
		if got := p.NarrowRate(); got < 0.8*rate || got > 1.25*rate || float64(padded) > 2000+rate*3 {
			t.Errorf("a path of %.0f bytes a second is measured at %.0f, with %d bytes", rate, got, padded)
		}
	}
}

func TestLongOrUnevenPathIsNotNarrow(t *testing.T) {
	for _, delay := range []func(int) time.Duration{line(1e6, 2*time.Second, 0), line(1e6, 20*time.Millisecond, 90*time.Millisecond)} {
		if p, _ := surveyed(t, delay); p.Narrow() || p.Rate() != lanRate || p.Turn() != 0 || p.Cost(lanRate) != 0 {
			t.Errorf("it is measured at %.0f bytes a second", p.Rate())
		}
	}
}

func TestPathThatCarriesMoreThanItWasMeasuredAtWidens(t *testing.T) {
	p, _ := surveyed(t, line(1250, 0, 0))
	now := 2 * time.Hour
	carry := func(bytesPerSecond int) {
		for range 20 {
			now += time.Second
			p.Delivered(now, bytesPerSecond)
		}
	}
	if carry(1250); p.Rate() > 1300 {
		t.Errorf("its own rate has raised it to %.0f", p.Rate())
	}
	if carry(1e6); p.Narrow() {
		t.Errorf("it is still held to %.0f", p.Rate())
	}
}

func TestNeighboursTimingsBuyItOnlySoMuchTime(t *testing.T) {
	p, _ := surveyed(t, line(20, 0, 0))
	if p.Timeout(4000) > 8*time.Second || p.Airtime(1<<20) > 8*time.Second || p.Turn() > 2*time.Second || p.Window(4000) < 400 {
		t.Errorf("it gets a timeout of %v, and a turn of %v", p.Timeout(4000), p.Turn())
	}
	if p.Claimed = 1e9; !p.Narrow() || p.Doubt(time.Hour+time.Minute) {
		t.Error("its word has raised its rate, or it can have survey after survey")
	}
}

func TestSurveyFindsNoLessThanThePathHasJustCarried(t *testing.T) {
	p, now := &link.Path{Ceiling: lanRate}, time.Hour
	for range 20 {
		now += time.Second
		p.Delivered(now, 1600)
	}
	for p.Doubt(now); p.Surveying(); now += time.Second { // behind a queue, a train seems to take a second
		for padding := 0; p.Surveying(); {
			padding = p.Timed(now, link.Timing{Ahead: padding, Delay: uint16(2 * padding)})
		}
	}
	if p.Thin() || p.Rate() < 1500 {
		t.Errorf("it is measured at %.0f bytes a second", p.Rate())
	}
}

// Under load, a survey can say only that the rate is between that of its padding and that of all which was unacknowledged.
func TestSurveyUnderLoadKeepsTheRateOfAnEarlierLink(t *testing.T) {
	const rate = 1250
	p := link.Path{Ceiling: 1e7}
	p.Recall(rate)
	p.Doubt(0)
	for padding := p.Timed(0, link.Timing{}); p.Surveying(); {
		padding = p.Timed(0, link.Timing{Ahead: 9 * padding, Delay: uint16(1000 * padding / rate)})
	}
	if p.Rate() > 1.1*rate || p.Rate() < 0.9*rate {
		t.Errorf("it was measured at %.0f bytes a second", p.Rate())
	}
}
