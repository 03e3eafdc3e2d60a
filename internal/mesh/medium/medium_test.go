package medium_test

import (
	"testing"
	"time"

	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/medium"
	"floodlight.example/floodlight/internal/mesh/wire"
)

const (
	links = 3
	wifi  = 20_000_000
	ms    = time.Millisecond
)

// place is what a node meets: ten frames a second on each link.
type place struct {
	crowd       int
	delay       func(frame int) time.Duration
	told        [links]wire.Timing
	cpu, unread time.Duration
}

// listen spends ten seconds there. The neighbours' clocks wrap round meanwhile.
func (p place) listen(t *testing.T) *medium.Medium {
	m := medium.New(links, wifi)
	m.SetProcessorWait(p.cpu)
	m.SetUnread(p.unread)
	for frame := range 100 {
		sent, delay := time.Duration(frame)*100*ms, time.Duration(0)
		if frame > 0 {
			delay = p.delay(frame)
		}
		for s, timing := range p.told {
			timing.Clock = uint16((sent + time.Minute).Milliseconds())
			if err := m.OnTiming(sent+delay, link.Slot(s), wire.AppendTiming(nil, timing)[1:]); err != nil {
				t.Fatal(err)
			}
		}
		m.Review(100*ms, wifi/8, p.crowd)
	}
	return m
}

func waiting(wait time.Duration) place {
	told := wire.Timing{Wait: wait, LinkWait: wait}
	return place{60, func(int) time.Duration { return wait }, [links]wire.Timing{told, told, told}, 0, 0}
}

func TestPriceRisesWithTheWaitAndOldMessagesYieldFirst(t *testing.T) {
	busy, full := waiting(20*ms).listen(t), waiting(60*ms).listen(t)
	if busy.Gap() == 0 || full.Spacing() <= busy.Spacing() || !full.Crowded() || full.Period(0) < time.Second {
		t.Errorf("the prices are %v and %v", busy.Spacing(), full.Spacing())
	}
	busyStatus, busyOld := busy.Room(0)
	if status, old := full.Room(0); status >= busyStatus || old >= busyOld || old > status/10 {
		t.Errorf("the room goes from %.0f and %.0f to %.0f and %.0f", busyStatus, busyOld, status, old)
	}
}

func TestOnlyACrowdsWaitHasAPrice(t *testing.T) {
	few, stalls, liar := waiting(60*ms), waiting(2*ms), waiting(2*ms)
	few.crowd, liar.told[0].Wait = 5, 250*ms
	stalls.told[0].Wait, stalls.told[1].Wait = 250*ms, 250*ms // so the node's own figure decides
	stalls.delay = func(frame int) time.Duration { return time.Duration(frame%10/9) * 400 * ms }
	for name, p := range map[string]place{"jitter": waiting(4 * ms), "few phones": few, "stalls": stalls, "one liar": liar} {
		if m := p.listen(t); m.Spacing() != 0 || m.Gap() != 0 || m.Crowding() != 0 {
			t.Errorf("%s: the price is %v, and crowding %.2f", name, m.Spacing(), m.Crowding())
		}
	}
}

func TestOldMessagesYieldOnTheFullerChannel(t *testing.T) {
	p := waiting(20 * ms)
	p.told[1].LinkWait = 60 * ms
	m := p.listen(t)
	_, usual := m.Room(0)
	if _, old := m.Room(1); old > usual/10 {
		t.Errorf("it has room for %.0f bytes a second, and the others for %.0f", old, usual)
	}
}

func TestAWaitForTheProcessorIsNoWaitForAir(t *testing.T) {
	p := waiting(60 * ms)
	p.told[0].Wait = 0 // so the node's own figure decides
	if !p.listen(t).Crowded() {
		t.Fatal("the same delay does not count as full air")
	}
	p.cpu = 60 * ms
	if m := p.listen(t); m.Spacing() != 0 || m.Crowding() != 0 {
		t.Errorf("the price is %v, and crowding %.2f", m.Spacing(), m.Crowding())
	}
}

func TestFramesThatWereGatheredShowOnlyALongerWait(t *testing.T) {
	gathered, full := waiting(90*ms), waiting(200*ms)
	for _, p := range []*place{&gathered, &full} {
		p.unread, p.told[0].Wait, p.told[1].Wait = 100*ms, 0, 250*ms
		p.told[2].Wait = 250 * ms // so the node's own figure decides
	}
	if m := gathered.listen(t); m.Spacing() != 0 || m.Jam(0) != 0 {
		t.Errorf("its own wait has the price %v, and jams a link by %v", m.Spacing(), m.Jam(0))
	}
	if !full.listen(t).Crowded() {
		t.Error("a longer wait has no price")
	}
}

func TestJamOutlastsItsQueueAndThenFades(t *testing.T) {
	if jam := waiting(200 * ms).listen(t).Jam(0); jam > 50*ms {
		t.Errorf("full air alone makes a jam of %v", jam)
	}
	p := waiting(0)
	p.delay = func(frame int) time.Duration { return time.Duration(1-frame/50) * 250 * ms }
	m := p.listen(t)
	soon := m.Jam(0)
	if m.Review(time.Minute, wifi/8, p.crowd); soon < 150*ms || m.Jam(0) > 50*ms {
		t.Errorf("the jam is %v after five seconds, and %v a minute later", soon, m.Jam(0))
	}
}

func TestWordOfFullAirDoesNotKeepItselfAlive(t *testing.T) {
	m := waiting(0).listen(t)
	if m.Expect(1); !m.Crowded() || m.Spacing() != 0 {
		t.Errorf("crowding is %.2f, and the price %v", m.Crowding(), m.Spacing())
	}
	for range 60 {
		echo := m.Crowding()
		m.Review(time.Minute, wifi/8, 60)
		m.Expect(echo)
	}
	if m.Crowding() > 0.01 {
		t.Errorf("an hour later, crowding is %.2f", m.Crowding())
	}
}

func TestDensityFollowsTheCensusInSteps(t *testing.T) {
	m := medium.New(1, 20_000_000)
	for _, c := range []struct{ phones, density float64 }{{0, 1}, {40, 0}, {66, 0}, {97.5, 0.5}, {102, 0.5}, {195, 2}, {400, 3}} {
		if m.SetCensus(c.phones); m.Density() != c.density {
			t.Errorf("among %v phones the density is %v", c.phones, m.Density())
		}
	}
}
