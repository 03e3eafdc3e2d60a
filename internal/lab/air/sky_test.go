package air

import (
	"math"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"floodlight.example/floodlight/internal/lab/scenario"
	"floodlight.example/floodlight/radio"
)

const us = time.Microsecond

// sharing is line on one channel. A byte takes 1 µs of air beyond 91 m, and 1 ns of a phone's own budget.
func sharing(places ...float64) *scenario.Scenario {
	s := row(places...)
	s.Air.Channels, s.Air.BasicMbitS, s.Radio.DeviceMbitS = 1, 8, 8000
	return s
}

// withHeader is a frame that makes so many bytes with its header.
func withHeader(bytes int) []byte { return make([]byte, bytes-80) }

// expectLeft checks how long after a time each frame that the phone got had left its sender.
func (p *probe) expectLeft(since time.Duration, want ...time.Duration) {
	p.bench.t.Helper()
	var got []time.Duration
	for _, at := range p.times(radio.Received) { // less the latency, and the receiver's few µs
		got = append(got, (at - since - 10*ms).Truncate(20*us))
	}
	if !slices.Equal(got, want) {
		p.bench.t.Errorf("phone %d's frames left after %v, want %v", p.number, got, want)
	}
}

func (p *probe) expectUsed(want ...scenario.AirUse) {
	p.bench.t.Helper()
	if got := p.AirUsed(); !slices.Equal(got, want) {
		p.bench.t.Errorf("phone %d used %+v, want %+v", p.number, got, want)
	}
}

func TestBurstsWaitForEachOtherOnlyIfOnePostHearsBoth(t *testing.T) {
	for _, test := range []struct {
		shareM, firstX, secondX float64
		want                    time.Duration
	}{
		{0, 0, 240, 3400 * us}, // the post at 120 m hears both, so 2.2 ms are left to wait
		{0, 0, 241, 1200 * us},
		{0, -1, 181, 1200 * us}, // nearer, but one reaches only to 60 m and the other to 120 m
		{200, 0, 400, 3400 * us},
		{200, 0, 401, 1200 * us},
	} {
		s := sharing(test.firstX, test.firstX-100, test.secondX, test.secondX+100)
		s.Air.ShareM = test.shareM
		b := newBench(t, s)
		first, second := b.link(0, 1), b.link(2, 3)
		b.phones[0].Send(first, withHeader(3000))
		b.run(ms)
		b.phones[2].Send(second, withHeader(1000))
		b.run(time.Second)
		b.phones[1].expectLeft(6000*ms, 3200*us)
		b.phones[3].expectLeft(6001*ms, test.want)
	}
}

func TestPostServesInOrderAndABurstLeavesWithItsLastPost(t *testing.T) {
	b := newBench(t, sharing(0, -100, 480, 580, 240, 340, -1, 99))
	links := []radio.Link{b.link(0, 1), b.link(2, 3), b.link(4, 5), b.link(6, 7)}
	for i, bytes := range []int{3000, 4000, 1000, 500} {
		b.phones[2*i].Send(links[i], withHeader(bytes))
		b.run(ms)
	}
	b.run(time.Second)
	// The third burst has the post at 120 m from 3.2 to 4.4 ms, and that at 360 m from 5.2 to 6.4.
	// The fourth is too far west for either, and waits only for the first.
	for i, want := range []time.Duration{3200 * us, 5200 * us, 6400 * us, 3900 * us} {
		b.phones[2*i+1].expectLeft(12*time.Second, want)
	}
}

func TestPhoneThatMovesQueuesWhereItIs(t *testing.T) {
	s := sharing(0, 100, 1000, 1100)
	s.Moves = []scenario.Move{{At: 20 * time.Second, Phone: 2, X: 10}, {At: 20 * time.Second, Phone: 3, X: 110}}
	b := newBench(t, s)
	still, moving := b.link(0, 1), b.link(2, 3)
	for range 2 {
		b.phones[0].Send(still, withHeader(3000))
		b.run(ms)
		b.phones[2].Send(moving, withHeader(1000))
		b.run(20*time.Second - ms)
	}
	b.phones[3].expectLeft(6001*ms, 1200*us, 20*time.Second+3400*us)
}

func TestLinksWaitOnlyForTheirOwnChannel(t *testing.T) {
	outcomes := map[bool]int{}
	for delay := range time.Duration(8) {
		s := sharing(0, 100, 1, 101)
		s.Air.Channels = 2
		b := newBench(t, s)
		b.run(delay * ms) // links are numbered by the time
		first, second := b.link(0, 1), b.link(2, 3)
		sent := b.now
		b.phones[0].Send(first, withHeader(3000))
		b.run(ms)
		b.phones[2].Send(second, withHeader(1000))
		b.run(time.Second)
		b.phones[3].Send(second, withHeader(1000))
		b.run(time.Second)
		b.phones[3].expectUsed(b.phones[2].AirUsed()...) // both ways are on one channel
		same := b.phones[0].AirUsed()[0].Channel == b.phones[2].AirUsed()[0].Channel
		b.phones[3].expectLeft(sent, map[bool]time.Duration{true: 4400 * us, false: 2200 * us}[same])
		outcomes[same]++
	}
	if len(outcomes) != 2 {
		t.Errorf("pairs of links on the same channel, or not: %v", outcomes)
	}
}

func TestOnePhonesLinksFallEvenlyOnTheChannels(t *testing.T) {
	s, counts := &sky{Air: scenario.Air{Channels: 12}}, make([]float64, 12)
	for dial := range uint64(12_000) {
		counts[s.channelOf(dial*1200+7)]++ // of 1,200 phones, which the channels divide
	}
	for _, count := range counts {
		near(t, "the links of a channel", count, 1000, 120)
	}
}

func TestRateGoesByTheSignal(t *testing.T) {
	// Each step reaches 120 m / 10^(dB / 25).
	for distanceM, times := range map[float64]float64{
		0: 10, 22.8: 10, 22.9: 9, 25: 9, 25.1: 8, 27.4: 8, 27.5: 6, 39.7: 6, 39.8: 4,
		57.4: 4, 57.5: 3, 75.7: 3, 75.8: 2, 91: 2, 91.1: 1, 120: 1,
	} {
		b := newBench(t, sharing(0, distanceM))
		b.phones[0].Send(b.link(0, 1), withHeader(3600))
		b.run(time.Second)
		near(t, "the airtime in µs", b.phones[0].AirUsed()[0].Airtime.Seconds()*1e6, 200+3600/times, 0.002)
	}
	s := sharing(0, 0)
	s.Radio.RangeM = 2 // the strongest signal is then 7.5 dB above that at the edge
	near(t, "the ns a byte", float64(newSky(s).paceOver(0)), 1000./3, 1e-9)
}

func TestBurstIsTheOldestFrameAndAsManyOfItsLinkAsFit(t *testing.T) {
	b := newBench(t, sharing(0, 100, -100))
	east, west := b.link(0, 1), b.link(0, 2)
	for _, frame := range []struct {
		link  radio.Link
		bytes int
	}{{east, 1500}, {west, 1000}, {east, 2500}, {east, 100}, {west, 4100}, {west, 100}} {
		b.phones[0].Send(frame.link, withHeader(frame.bytes))
	}
	b.run(time.Second)
	// Two frames fill 4 ms exactly. One that is too long goes alone, and none overtakes it on its link.
	b.phones[1].expectLeft(6*time.Second, 4200*us, 4200*us, 5700*us)
	b.phones[2].expectLeft(6*time.Second, 5400*us, 10_000*us, 10_300*us)
}

func TestAirtimeCountsTriesAndCrossings(t *testing.T) {
	s := sharing(0, 100)
	s.Air.Crossings, s.Air.AccessUS, s.Air.HeaderBytes, s.Air.BurstMS = 2, 150, 30, 5
	b := newBench(t, s)
	link := b.link(0, 1)
	b.phones[0].await(outgoing{link: link, frame: make([]byte, 470), tries: 2})
	b.phones[0].await(outgoing{link: link, frame: make([]byte, 1170), tries: 3})
	b.run(time.Second)
	// 2 × (150 × 3 + 2 × 500 + 3 × 1200) µs. Each retry then adds its 10 ms.
	b.phones[0].expectUsed(scenario.AirUse{Airtime: 10_100 * us, Bytes: 4600})
	b.phones[1].expectLeft(3*time.Second, 20_100*us, 30_100*us)
}

func TestFramesWaitForTheSendersOwnBudgetToo(t *testing.T) {
	s := sharing(0, 100)
	s.Phones[0].MbitS, s.Radio.FrameOverheadBytes = 0.8, 80
	b := newBench(t, s)
	link := b.link(0, 1)
	b.phones[0].Send(link, withHeader(3000))
	b.phones[0].Send(link, withHeader(2000))
	b.run(29 * ms)
	b.phones[0].expectUsed(scenario.AirUse{Airtime: 3200 * us, Bytes: 3000}) // the first is still under way
	b.run(time.Second)
	b.phones[1].expectLeft(3*time.Second, 30*ms, 50*ms)
}

func TestFramesThatWaitForAirCountAgainstTheQueue(t *testing.T) {
	b := newBench(t, sharing(0, 100))
	link := b.link(0, 1)
	for range 5 {
		b.phones[0].Send(link, withHeader(4000))
	}
	b.run(7 * ms)
	if drained := b.phones[0].of(radio.Drained); len(b.phones[0].misuses) != 1 || len(drained) != 0 {
		t.Errorf("before two frames have left: misuses %v, and drained %v", b.phones[0].misuses, drained)
	}
	b.run(3 * ms)
	if drained := b.phones[0].of(radio.Drained); len(drained) != 1 || drained[0].Bytes != 2*3920 {
		t.Errorf("after that, drained %v", drained)
	}
}

func TestPhoneThatIsOffTheAirTakesNone(t *testing.T) {
	for name, stop := range map[string]func(*probe, radio.Link){
		"radio off": func(p *probe, _ radio.Link) { p.SetBeacon([]byte("here")); p.SetRadio(p.now, false) },
		"pause":     func(p *probe, _ radio.Link) { p.SetBeacon([]byte("here")); p.Pause(p.now) },
		"crash":     func(p *probe, _ radio.Link) { p.Crash(p.now); p.Start(p.now) },
		"close":     func(p *probe, link radio.Link) { p.Close(link) },
	} {
		t.Run(name, func(t *testing.T) {
			b := newBench(t, sharing(0, 100))
			link := b.link(0, 1)
			for range 3 {
				b.phones[0].Send(link, withHeader(3000))
			}
			b.run(ms)
			stop(b.phones[0], link)
			b.run(3 * time.Second)
			b.phones[0].expectUsed(scenario.AirUse{Airtime: 3200 * us, Bytes: 3000}) // it had begun
			b.phones[1].expect(radio.Received)
		})
	}
}

func TestBeaconsTakeAirAtTheBasicRateAndWaitForNothing(t *testing.T) {
	s := sharing(0, 1)
	s.Air.Crossings = 2
	b := newBench(t, s)
	b.phones[0].SetBeacon(make([]byte, 20))
	b.run(20 * time.Second)
	b.phones[0].expectUsed( // ten a period, of 2 × (200 + 100) µs
		scenario.AirUse{Airtime: 6 * ms, Bytes: 1000}, scenario.AirUse{Period: 1, Airtime: 6 * ms, Bytes: 1000})

	s = sharing(0, 100)
	s.Air.AccessUS, s.Air.Crossings = 999_900, 2 // a beacon takes two seconds, and one is due each second
	b = newBench(t, s)
	link := b.link(0, 1)
	b.phones[0].SetBeacon(make([]byte, 20))
	b.run(3 * time.Second)
	if scans := b.phones[1].of(radio.Scanned); len(scans) != 3 || len(scans[0].Sightings) != 1 {
		t.Errorf("on full air, the scans were %v", scans)
	}
	b.phones[1].Send(link, withHeader(100))
	b.run(10 * time.Second)
	b.phones[0].expectLeft(b.phones[0].times(radio.Scanned)[0], 8*time.Second) // behind three beacons
}

func TestAirIsOnTheRecordOfThePeriodInWhichItEnds(t *testing.T) {
	s := sharing(0, 100)
	s.DurationS = 20
	b := newBench(t, s)
	link := b.link(0, 1)
	for _, at := range []time.Duration{9990 * ms, 9999 * ms, 19_999 * ms} {
		b.run(at - b.now)
		b.phones[0].Send(link, withHeader(1000))
	}
	b.run(ms)
	b.phones[0].expectUsed(
		scenario.AirUse{Airtime: 1200 * us, Bytes: 1000}, scenario.AirUse{Period: 1, Airtime: 1200 * us, Bytes: 1000})
}

func TestCrowdThatSendsInStepGetsOneChannelAndSharesItFairly(t *testing.T) {
	const pairs = 10
	b := newBench(t, sharing(slices.Repeat([]float64{0, 100}, pairs)...))
	var links []radio.Link
	for i := range pairs {
		links = append(links, b.link(2*i, 2*i+1))
	}
	for i, link := range links {
		b.phones[2*i].saturate(link)
	}
	b.run(10 * time.Second)
	for i := range pairs { // each frame is a burst of 200 + 2,540 µs
		near(t, "a pair's frames", float64(len(b.phones[2*i+1].of(radio.Received))), 1e7/2740/pairs, 2)
	}
}

func TestLatenessForgivesNoAirtimeInAnyOrder(t *testing.T) {
	type joiner struct{ at, airtime time.Duration }
	joiners := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) joiner {
		return joiner{ms + time.Duration(rapid.IntRange(0, 999).Draw(t, "at"))*us, time.Duration(rapid.IntRange(0, 5000).Draw(t, "air")) * us}
	}), 1, 20)
	for seed := range 200 {
		bursts := joiners.Example(seed)
		freeAt := func() time.Duration {
			var c channel
			for _, b := range bursts {
				c.join(ms, b.at, b.airtime)
			}
			return c.join(2*ms, 2*ms, us)
		}
		got, first, sum := freeAt(), never, time.Duration(0)
		for _, b := range bursts {
			if first, sum = min(first, b.at), sum+b.airtime; got < b.at+b.airtime {
				t.Fatalf("%v: free at %v, with a burst under way", bursts, got)
			}
		}
		if slices.Reverse(bursts); got < first+sum || got > 2*ms+sum || freeAt() != got {
			t.Fatalf("%v: free at %v, and at %v in the other order", bursts, freeAt(), got)
		}
	}
}

func TestNodeLearnsNothingOfTheAirButByLinkSignal(t *testing.T) {
	received := func(change func(*scenario.Air)) ([]seen, radio.Limits) {
		s := sharing(0, 100)
		s.Radio.SignalNoiseDB, s.Radio.JitterMS = 6, 4
		change(&s.Air)
		b := newBench(t, s)
		b.phones[0].saturate(b.link(0, 1))
		b.run(10 * time.Second)
		return b.phones[1].of(radio.Received), b.phones[1].Limits()
	}
	plain, limits := received(func(*scenario.Air) {})
	read, _ := received(func(a *scenario.Air) { a.LinkSignal = true })
	unshared, unsharedLimits := received(func(a *scenario.Air) { a.Channels, a.LinkSignal = 0, true })
	if limits != unsharedLimits || unshared[0].SignalDBm == 0 {
		t.Errorf("unshared air has the limits %v against %v, and the signal %v", unsharedLimits, limits, unshared[0].SignalDBm)
	}
	var sum, squares float64
	for i, e := range read {
		if plain[i].SignalDBm != 0 || plain[i].at != e.at {
			t.Fatalf("without link_signal, frame %d came at %v and not %v, with %v dBm", i, plain[i].at, e.at, plain[i].SignalDBm)
		}
		noise := float64(e.SignalDBm) + 90 // 100 m away
		sum, squares = sum+noise, squares+noise*noise
	}
	near(t, "the mean noise", sum/float64(len(read)), 0, 0.4)
	near(t, "its deviation", math.Sqrt(squares/float64(len(read))), 6, 0.3)
}
