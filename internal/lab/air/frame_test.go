package air

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"testing"
	"time"

	"floodlight.example/floodlight/radio"
)

// At 20 Mbit/s, with 40 bytes of overhead, this frame takes a millisecond of airtime.
var millisecondFrame = make([]byte, 2460)

// saturate keeps a link's queue at the window, as a node with a backlog does.
func (p *probe) saturate(link radio.Link) {
	queued := 0
	p.onEvent = func(e *radio.Event) {
		if e.Kind == radio.Drained {
			queued -= e.Bytes
		}
		for ; queued < p.Limits().WindowBytes(); queued += len(millisecondFrame) {
			p.Send(link, millisecondFrame)
		}
	}
	p.onEvent(&radio.Event{})
}

func TestHopIsBothAirtimesAndTheLatency(t *testing.T) {
	b := newBench(t, row(0, 50))
	link := b.link(0, 1)
	b.phones[0].Send(link, make([]byte, 210))
	b.run(time.Second)
	for range 3 {
		b.phones[0].Send(link, millisecondFrame)
	}
	b.run(time.Second)
	b.phones[1].expect(radio.Received, 3010*ms+200*time.Microsecond, 4012*ms, 4013*ms, 4014*ms)
	if sent, _ := b.phones[0].Airtime(); sent != 7750 {
		t.Errorf("sent %d bytes", sent)
	}
	if _, received := b.phones[1].Airtime(); received != 7750 {
		t.Errorf("received %d bytes", received)
	}
}

func TestSlowPhoneHasItsOwnBudgetAndIsToldTheUsualOne(t *testing.T) {
	s := row(0, 50)
	s.Phones[1].MbitS = 2
	b := newBench(t, s)
	link := b.link(0, 1)
	for from := range 2 {
		for range 2 {
			b.phones[from].Send(link, millisecondFrame)
		}
		b.run(time.Second)
	}
	b.phones[1].expect(radio.Received, 3021*ms, 3031*ms)
	b.phones[0].expect(radio.Received, 4021*ms, 4031*ms)
	if told := b.phones[1].Limits().BitsPerSecond; told != 20e6 {
		t.Errorf("the slow phone is told %d bit/s", told)
	}
}

func TestAirtimeThatIsBookedPastTheEndOfTheRunIsNotCounted(t *testing.T) {
	for slow := range 2 {
		s := row(0, 50)
		s.DurationS, s.Phones[slow].MbitS = 5.5, 0.02 // a frame a second
		b := newBench(t, s)
		link := b.link(0, 1)
		for range 6 {
			b.phones[0].Send(link, millisecondFrame)
		}
		b.run(2500 * ms)
		sent, received := b.phones[slow].Airtime()
		near(t, "the slow phone's airtime in 2.5 s", float64(sent+received), 6249, 2)
	}
}

func TestLossRetriesAndJitter(t *testing.T) {
	s := row(0, 90)
	s.Radio.LossNear, s.Radio.LossEdge, s.Radio.JitterMS = 0.01, 0.2, 4
	s.DurationS = 2010
	b := newBench(t, s)
	link := b.link(0, 1)
	const frames, gap = 20000, 100 * ms
	for range frames {
		b.phones[0].Send(link, make([]byte, 460))
		b.run(gap)
	}
	loss := 0.01 + 0.19*0.75*0.75*0.75*0.75
	tries, tookMS := 1/(1-loss), 0.0
	for i, at := range b.phones[1].times(radio.Received) {
		tookMS += (at - 3*time.Second - time.Duration(i)*gap).Seconds() * 1000
	}
	sent, _ := b.phones[0].Airtime()
	near(t, "the mean of tries", float64(sent)/500/frames, tries, 0.006)
	near(t, "the mean hop in ms", tookMS/frames, 12+2*0.2*tries+10*(tries-1), 0.07)
}

func TestRetryDelaysTheFramesBehindButKeepsTheOrder(t *testing.T) {
	s := row(0, 50)
	s.Radio.LossNear, s.Radio.LossEdge, s.Radio.JitterMS = 0.3, 0.3, 4
	b := newBench(t, s)
	link := b.link(0, 1)
	for i := range 2000 {
		b.phones[0].Send(link, binary.BigEndian.AppendUint16(nil, uint16(i)))
		b.run(ms)
	}
	b.run(time.Second)
	got := b.phones[1].of(radio.Received)
	for i, e := range got {
		if int(binary.BigEndian.Uint16(e.Frame)) != i {
			t.Fatalf("frame %d is out of order", i)
		}
	}
	if instants := len(slices.Compact(b.phones[1].times(radio.Received))); len(got) != 2000 || instants > 1000 {
		t.Errorf("%d frames came, at %d instants", len(got), instants)
	}
}

func TestOneBudgetForAllLinksAndBothDirections(t *testing.T) {
	b := newBench(t, row(0, 10, 20, 30))
	in1, in2, out := b.link(1, 0), b.link(2, 0), b.link(0, 3)
	b.phones[1].saturate(in1)
	b.phones[2].saturate(in2)
	b.phones[0].saturate(out)
	b.run(10 * time.Second)
	through := len(b.phones[0].of(radio.Received)) + len(b.phones[3].of(radio.Received))
	near(t, "the frames through the hub", float64(through), 10000, 30)
	// The senders could do three times as much, so the hub must have pushed back.
	sent, _ := b.phones[1].Airtime()
	near(t, "one sender's frames", float64(sent)/2500, 3333, 300)
}

func TestOneWindowFillsALink(t *testing.T) {
	b := newBench(t, row(0, 10))
	b.phones[0].saturate(b.link(0, 1))
	b.run(time.Second)
	near(t, "the frames in a second", float64(len(b.phones[1].of(radio.Received))), 990, 5)
}

func TestDeadLinkGivesNoHint(t *testing.T) {
	use := func(kill func(b *bench)) ([]time.Duration, int64) {
		b := newBench(t, row(0, 50))
		b.phones[0].saturate(b.link(0, 1))
		b.run(time.Second)
		kill(b)
		b.run(time.Second)
		sent, _ := b.phones[0].Airtime()
		return b.phones[0].times(radio.Drained), sent
	}
	aliveTimes, aliveBytes := use(func(*bench) {})
	deadTimes, deadBytes := use(func(b *bench) { b.phones[1].Crash(b.now) })
	if !slices.Equal(aliveTimes, deadTimes) || aliveBytes != deadBytes {
		t.Errorf("a dead link took %d bytes, and a live one %d, or they drained at different times", deadBytes, aliveBytes)
	}
	_, lostBytes := use(func(b *bench) {
		b.drop = func(*Signal) bool { return true }
		b.run(5 * ms)
		b.phones[0].Lose(b.now, func(int) bool { return true })
	})
	near(t, "the bytes sent to a lost machine", float64(lostBytes), float64(aliveBytes), 30000)
}

func TestDrainedIsHeldBackOnlyUnderTheWindow(t *testing.T) {
	b := newBench(t, row(0, 50))
	a, link := b.phones[0], b.link(0, 1)
	a.Send(link, make([]byte, 3000))
	b.run(5 * ms)
	a.expect(radio.Drained)
	a.Send(link, make([]byte, 2000))
	b.run(0)
	a.expect(radio.Drained, 3005*ms)
}

func TestDrainedIsUnderTwoMillisecondsLate(t *testing.T) {
	for size := 100; size <= 4000; size += 300 {
		b := newBench(t, row(0, 50))
		a, link := b.phones[0], b.link(0, 1)
		frames := a.Limits().WindowBytes()/size + 1
		for range frames {
			a.Send(link, make([]byte, size))
		}
		b.run(time.Second)
		drained, airtime := a.of(radio.Drained)[0], b.model.pace(0).airtime(size+40)
		exact := 3*time.Second + time.Duration(drained.Bytes/size+1)*airtime
		if late := drained.at - exact; late < 0 || late >= 2*ms {
			t.Errorf("frames of %d bytes were reported %v late", size, late)
		}
	}
}

func TestLimitsAreEnforced(t *testing.T) {
	b := newBench(t, row(0, 50))
	a, link := b.phones[0], b.link(0, 1)
	a.Send(link, make([]byte, 4097))
	for range 4 {
		a.Send(link, make([]byte, 4096))
	}
	a.Send(link, make([]byte, 1))
	a.SetBeacon(make([]byte, 65))
	a.SetFilter(radio.Filter{Mask: []byte{1}})
	b.run(time.Second)
	if !slices.EqualFunc(a.misuses, []error{ErrFrameTooLong, ErrQueueOverrun, ErrBeaconTooLong, ErrBadFilter}, errors.Is) {
		t.Errorf("reported %v", a.misuses)
	}
	if got := len(b.phones[1].of(radio.Received)); got != 4 {
		t.Errorf("%d frames came", got)
	}
}

func FuzzSignal(f *testing.F) {
	sample, _ := (&Signal{Kind: kindCarry, At: 5, Link: 7, To: 1, Tries: 2, Frame: []byte("frame")}).AppendBinary(nil)
	f.Add(sample)
	f.Fuzz(func(t *testing.T, data []byte) {
		var s Signal
		if s.UnmarshalBinary(data) != nil {
			return
		}
		if again, _ := s.AppendBinary(nil); !bytes.Equal(again, data) {
			t.Errorf("%x came back as %x", data, again)
		}
	})
}
