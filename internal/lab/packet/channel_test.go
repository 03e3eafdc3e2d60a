package packet_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/lab/packet"
	"floodlight.example/floodlight/internal/lab/scenario"
)

// bench is a channel on which a packet of 150 bytes takes 1.3 s.
type bench struct {
	*packet.Channel
	heard map[int][]time.Duration // by phone
}

func link(a, b int, loss float64) scenario.PacketLink {
	return scenario.PacketLink{Contact: scenario.Contact{Span: scenario.Span{To: 1000 * time.Hour}, A: a, B: b}, Loss: loss}
}

func newBench(duty float64, absent map[int][]scenario.Span, links ...scenario.PacketLink) *bench {
	settings := scenario.DefaultPacket()
	settings.Duty = duty
	return &bench{packet.New(settings, links, func(phone int) []scenario.Span { return absent[phone] }, 1), map[int][]time.Duration{}}
}

func (b *bench) runTo(end time.Duration) {
	for b.Next() < end {
		b.Step(func(at time.Duration, phone int, _ []byte) { b.heard[phone] = append(b.heard[phone], at) })
	}
}

// rounds has each sender hand over a packet at once, every 20 s.
func (b *bench) rounds(count int, senders ...int) {
	for i := range count {
		at := time.Duration(i) * 20 * time.Second
		for _, phone := range senders {
			b.Hand(at, phone, make([]byte, 150))
		}
		b.runTo(at + 20*time.Second)
	}
}

func near(t *testing.T, what string, got, want, within float64) {
	t.Helper()
	if math.Abs(got-want) > within {
		t.Errorf("%s is %v, and should be about %v", what, got, want)
	}
}

func TestPacketWaitsForItsSlotAndIsLostByChance(t *testing.T) {
	b := newBench(1, nil, link(0, 1, 0), link(0, 2, 0.3))
	b.rounds(2000, 0)
	var waited time.Duration
	for i, p := range b.Sent() {
		wait := p.At % (20 * time.Second)
		if waited += wait; wait == 0 || wait%(100*time.Millisecond) != 0 || b.heard[1][i] != p.At+1300*time.Millisecond {
			t.Fatalf("a packet began at %v, and was heard at %v", p.At, b.heard[1][i])
		}
	}
	near(t, "the mean wait", waited.Seconds()/2000, 0.4, 0.03)
	near(t, "the share heard", float64(len(b.heard[2]))/2000, 0.7, 0.04)
}

func TestModemHoldsOnePacketThatFits(t *testing.T) {
	b := newBench(1, nil, link(0, 1, 0))
	b.Hand(0, 0, make([]byte, 231))
	b.Hand(0, 0, make([]byte, 230))
	b.Hand(0, 0, make([]byte, 1))
	b.runTo(time.Minute)
	b.Hand(b.heard[1][0]-1, 0, make([]byte, 2)) // the channel has run on, but the modem was full then
	b.Hand(b.heard[1][0], 0, make([]byte, 3))
	b.runTo(2 * time.Minute)
	if sent := b.Sent(); len(sent) != 2 || sent[0].Bytes != 230 || sent[1].Bytes != 3 {
		t.Errorf("sent %v", sent)
	}
}

func TestNeighboursCollideOnlyWithinASlot(t *testing.T) {
	b := newBench(1, nil, link(0, 1, 0), link(0, 2, 0), link(1, 2, 0))
	b.rounds(2000, 0, 1)
	const together = 0.25 * 0.25 / (1 - 0.75*0.75)
	near(t, "the share that a third hears", float64(len(b.heard[2]))/4000, 1-together, 0.03)
	if len(b.heard[0])+len(b.heard[1]) != len(b.heard[2]) {
		t.Error("a gateway heard a packet while it was sending")
	}
}

func TestHiddenSenderSpoilsWhateverItsLoss(t *testing.T) {
	b := newBench(1, nil, link(0, 1, 0), link(1, 2, 1), link(0, 3, 0))
	b.rounds(1000, 0, 2)
	apart := 2 * math.Pow(0.75, 13) / 1.75 // their waits differ by a whole packet
	near(t, "the share heard between them", float64(len(b.heard[1]))/1000, apart, 0.02)
	if len(b.heard[3]) != 1000 {
		t.Errorf("%d of 1000 were heard on the far side", len(b.heard[3]))
	}
}

func TestDutyHoldsThroughAFault(t *testing.T) {
	b := newBench(0.01, map[int][]scenario.Span{0: {{From: 200 * time.Second, To: 210 * time.Second}}}, link(0, 1, 0))
	b.rounds(200, 0)
	sent := b.Sent()
	for i := range sent[4:] { // 6 s holds four packets, and some of a fifth
		if apart := sent[i+4].At - sent[i].At; apart < 599*time.Second || apart > 625*time.Second {
			t.Errorf("five packets began within %v", apart)
		}
	}
}

func TestFaultEmptiesTheModemAndSpoilsPackets(t *testing.T) {
	whole := newBench(1, nil, link(0, 1, 0))
	whole.rounds(1, 0)
	start := whole.Sent()[0].At
	for name, c := range map[string]struct {
		phone int
		at    time.Duration
		began int
	}{"held": {0, time.Millisecond, 0}, "sending": {0, start + time.Second, 1}, "hearing": {1, start + time.Second, 1}} {
		b := newBench(1, map[int][]scenario.Span{c.phone: {{From: c.at, To: c.at + time.Millisecond}}}, link(0, 1, 0))
		if b.rounds(2, 0); len(b.Sent()) != c.began+1 || len(b.heard[1]) != 1 || b.heard[1][0] < 20*time.Second {
			t.Errorf("%s: sent %v, heard at %v", name, b.Sent(), b.heard[1])
		}
	}
}

func TestLinkHoldsOnlyForItsPeriod(t *testing.T) {
	brief := link(0, 1, 0)
	brief.Span = scenario.Span{From: 15 * time.Second, To: 35 * time.Second}
	b := newBench(1, nil, brief)
	if b.rounds(3, 0); !slices.Equal(b.heard[1], []time.Duration{b.Sent()[1].At + 1300*time.Millisecond}) {
		t.Errorf("heard at %v", b.heard[1])
	}
}

func TestIdleLoadIsTheBusiestGatewaysInTheWorsePeriod(t *testing.T) {
	links, at := []scenario.PacketLink{link(0, 1, 0), link(1, 2, 0)}, scenario.Seconds
	sent := []packet.Sent{{At: at(100), Phone: 0, Bytes: 150}, {At: at(101), Phone: 2, Bytes: 150}, {At: at(950), Phone: 0, Bytes: 150}}
	near(t, "the load", packet.IdleLoad(scenario.DefaultPacket(), links, sent, at(180), at(1000)), 2.3/120, 1e-9)
	near(t, "the load after an early send", packet.IdleLoad(scenario.DefaultPacket(), links, sent, at(90), at(1000)), 0, 0)
}
