package air

import (
	"testing"
	"time"

	"floodlight.example/floodlight/internal/lab/scenario"
	"floodlight.example/floodlight/radio"
)

func TestDialIsAskedHalfway(t *testing.T) {
	b := newBench(t, row(0, 50))
	a, z := b.phones[0], b.phones[1]
	a.Dial(AddrOf(1))
	b.run(999 * ms)
	a.expectRecord(Slot)
	z.expectRecord()
	b.run(5 * time.Second)
	z.expect(radio.Asked, time.Second)
	for _, p := range b.phones {
		p.expect(radio.Up, 2*time.Second)
		p.expectRecord(Slot, Up)
	}
}

func TestRadioProtectsNobody(t *testing.T) {
	b := newBench(t, row(0, 50))
	for range 3 {
		b.phones[0].Dial(AddrOf(1))
		b.phones[1].Dial(AddrOf(0))
	}
	b.run(3 * time.Second)
	if links := len(b.phones[0].of(radio.Up)); links != 6 {
		t.Errorf("a phone with a cap of 4 got %d of its 6 links to one peer", links)
	}
}

func TestDialsThatFail(t *testing.T) {
	for name, test := range map[string]struct {
		act                  func(b *bench)
		diallerDown, zDown   []time.Duration
		diallerRecord, zSaid []LinkEvent
	}{
		"refused": {func(b *bench) {
			b.phones[1].onEvent = func(e *radio.Event) { b.phones[1].Close(e.Link) }
			b.phones[0].Dial(AddrOf(1))
		}, []time.Duration{1010 * ms}, nil, []LinkEvent{Slot, Free}, nil},
		"out of range": {func(b *bench) { b.phones[0].Dial(AddrOf(2)) },
			[]time.Duration{2000 * ms}, nil, []LinkEvent{Slot, Free}, nil},
		"nobody's address": {func(b *bench) { b.phones[0].Dial(12345) },
			[]time.Duration{2000 * ms}, nil, []LinkEvent{Slot, Free}, nil},
		"peer is off": {func(b *bench) {
			b.phones[1].Crash(0)
			b.phones[0].Dial(AddrOf(1))
		}, []time.Duration{2000 * ms}, nil, []LinkEvent{Slot, Free}, nil},
		"closed before the ask": {func(b *bench) {
			link := b.phones[0].Dial(AddrOf(1))
			b.run(500 * ms)
			b.phones[0].Close(link)
		}, nil, nil, []LinkEvent{Slot, Free}, nil},
		"closed at the last moment": {func(b *bench) {
			link := b.phones[0].Dial(AddrOf(1))
			b.run(1995 * ms)
			b.phones[0].Close(link)
		}, nil, []time.Duration{2000 * ms}, []LinkEvent{Slot, Free}, []LinkEvent{Slot, Free}},
		"dialler crashes": {func(b *bench) {
			b.phones[0].Dial(AddrOf(1))
			b.run(1500 * ms)
			b.phones[0].Crash(b.now)
		}, nil, []time.Duration{2000 * ms}, []LinkEvent{Slot, Free}, []LinkEvent{Slot, Free}},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBench(t, row(0, 120, 120.1))
			test.act(b)
			b.run(time.Minute)
			b.phones[0].expect(radio.Down, test.diallerDown...)
			b.phones[1].expect(radio.Down, test.zDown...)
			b.phones[0].expectRecord(test.diallerRecord...)
			b.phones[1].expectRecord(test.zSaid...)
		})
	}
}

func TestChanceOfDialsAndLinks(t *testing.T) {
	s := row(0, 50)
	s.Radio.DialS, s.Radio.DialFailure, s.Radio.LinkMeanLifeS = [2]float64{1, 3}, 0.1, 20
	b := newBench(t, s)
	const dials = 3000
	for range dials {
		b.phones[0].Dial(AddrOf(1))
	}
	b.run(10 * time.Minute)
	upAt, dialS, lifeS := map[radio.Link]time.Duration{}, 0.0, 0.0
	for _, e := range b.phones[0].of(radio.Up) {
		upAt[e.Link], dialS = e.at, dialS+e.at.Seconds()
		near(t, "a dial's time", e.at.Seconds(), 2, 1)
	}
	for _, e := range b.phones[0].of(radio.Down) {
		if from, wasUp := upAt[e.Link]; wasUp {
			lifeS += (e.at - from).Seconds() - s.Radio.LinkTimeoutS
		}
	}
	links := float64(len(upAt))
	near(t, "the share of dials that fail", 1-links/dials, 0.1, 0.02)
	near(t, "the mean time of a dial", dialS/links, 2, 0.05)
	near(t, "the mean life of a link", lifeS/links, 20, 1.5)
	b.phones[1].expect(radio.Down, b.phones[0].times(radio.Down)...)
}

func TestCloseIsHeardAfterOneLatency(t *testing.T) {
	b := newBench(t, row(0, 50))
	b.phones[0].Close(b.link(0, 1))
	b.phones[0].expectRecord(Free)
	b.run(time.Minute)
	b.phones[1].expect(radio.Down, 3010*ms)
}

// Every break here strikes at 4 s, with a frame in flight each way.
func TestBreaksAreSilentUntilTheTimeout(t *testing.T) {
	const at, timedOut = 4 * time.Second, 9 * time.Second
	for name, test := range map[string]struct {
		plan   func(s *scenario.Scenario)
		strike func(b *bench, z *probe)
		zDown  []time.Duration
	}{
		"range": {plan: func(s *scenario.Scenario) {
			s.Moves = []scenario.Move{{At: 2 * at, Phone: 1, X: 140}}
		}, zDown: []time.Duration{timedOut}},
		"crash":     {strike: func(_ *bench, z *probe) { z.Crash(at) }},
		"radio off": {strike: func(_ *bench, z *probe) { z.SetRadio(at, false) }, zDown: []time.Duration{timedOut}},
		"pause": {strike: func(b *bench, z *probe) {
			z.Pause(at)
			b.run(20 * time.Second)
			z.Resume(b.now)
		}, zDown: []time.Duration{24 * time.Second}},
		"a close that is not heard": {strike: func(_ *bench, z *probe) {
			z.SetRadio(at, false)
			z.Close(z.ends[0].link)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s := row(0, 100)
			if test.plan != nil {
				test.plan(s)
			}
			b := newBench(t, s)
			link := b.link(0, 1)
			b.run(995 * ms)
			b.phones[0].Send(link, []byte("lost"))
			b.phones[1].Send(link, []byte("lost"))
			if b.run(5 * ms); test.strike != nil {
				test.strike(b, b.phones[1])
			}
			b.run(time.Minute)
			downs := b.phones[0].times(radio.Down)
			if len(downs) != 1 || (downs[0]-timedOut).Abs() > time.Microsecond {
				t.Fatalf("the live end learnt at %v", downs)
			}
			if test.plan != nil {
				test.zDown = downs
			}
			b.phones[1].expect(radio.Down, test.zDown...)
			for _, p := range b.phones {
				p.expect(radio.Received)
				p.expectRecord(Free)
			}
		})
	}
}

func TestScheduledFaultLosesAFrameInItsLastMoment(t *testing.T) {
	s := row(0, 50)
	s.Faults = []scenario.Fault{{At: 3010 * ms, Phone: 0, Kind: scenario.Crash}}
	b := newBench(t, s)
	b.phones[0].Send(b.link(0, 1), []byte("due 35 µs after the crash"))
	b.run(10 * ms)
	b.phones[0].Crash(b.now)
	b.run(time.Second)
	b.phones[1].expect(radio.Received)
}

func TestAddresses(t *testing.T) {
	b := newBench(t, row(make([]float64, 1000)...))
	rises := 0
	for phone := range b.phones {
		if got, ok := b.model.phoneAt(AddrOf(phone), 0); !ok || got != phone {
			t.Fatalf("phone %d's address leads to %d", phone, got)
		}
		if AddrOf(phone) < AddrOf(phone+1) {
			rises++
		}
	}
	near(t, "the count of addresses under the next phone's", float64(rises), 500, 50)
	if _, ok := b.model.phoneAt(0, 0); ok {
		t.Error("a phone has the address zero")
	}
}
