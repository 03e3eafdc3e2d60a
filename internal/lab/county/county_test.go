package county_test

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/gateway"
	"floodlight.example/floodlight/internal/lab/county"
	"floodlight.example/floodlight/internal/lab/packet"
	"floodlight.example/floodlight/internal/lab/scenario"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/support/draws"
	"floodlight.example/floodlight/internal/support/mark"
)

const s = time.Second

// onSeeds plays a ground on several draws. Each must bring every call everywhere in time, and nothing else, and pass the check.
func onSeeds(t *testing.T, build func(*county.Builder), check func(*county.Builder, *county.Result) error) {
	t.Helper()
	draws.AtMost(t, 0, 7, func(t *testing.T, draw int64) error {
		seed := 100*mark.Shift + draw
		b := county.NewBuilder(seed)
		build(b)
		r := b.Play(seed)
		if lost := slices.IndexFunc(r.Got, func(got []time.Duration) bool { return slices.Contains(got, scenario.Never) }); lost >= 0 || r.Strays > 0 {
			t.Errorf("call %d is not everywhere, or there are %d strays", lost, r.Strays)
		}
		if r.Missed > 0 {
			return fmt.Errorf("%d calls took over ten minutes", r.Missed)
		} else if check != nil {
			return check(b, r)
		}
		return nil
	})
}

func few(b *county.Builder) *county.Builder { return b.Scatter(8, 180*s, 1000*s) }

func TestEveryCallCrossesAndThenTheChannelRests(t *testing.T) {
	for name, build := range map[string]func(*county.Builder){
		"valley":        func(b *county.Builder) { b.Valley().Scatter(30, 180*s, 1200*s) },
		"pair":          func(b *county.Builder) { b.Chain(2, 0.2).Flood() },
		"chain":         func(b *county.Builder) { few(b.Chain(7, 0.2)) },
		"hidden":        func(b *county.Builder) { few(b.Star(10, 0.15)) },
		"crowd":         func(b *county.Builder) { few(b.Crowd(20, 0.15)) },
		"half lost":     func(b *county.Builder) { few(b.Chain(2, 0.5)) },
		"moving":        func(b *county.Builder) { few(b.Drifting()) },
		"small packets": func(b *county.Builder) { few(b.Chain(3, 0.1)).Packet.PacketBytes = gateway.MinPacketBytes },
		"slow":          func(b *county.Builder) { few(b.Valley()).Packet.BitS = 600 },
		"low duty":      func(b *county.Builder) { few(b.Valley()).Packet.Duty = 0.05 },
	} {
		t.Run(name, func(t *testing.T) {
			onSeeds(t, build, func(_ *county.Builder, r *county.Result) error {
				if r.Idle > 0.02 {
					return fmt.Errorf("the idle load is %.1f%%", 100*r.Idle)
				}
				return nil
			})
		})
	}
}

func TestMoreGatewaysThanAreFollowed(t *testing.T) {
	b := county.NewBuilder(mark.Shift).Crowd(80, 0.1).Scatter(3, 300*s, 400*s)
	b.Duration = 1000 * s
	if r := b.Play(mark.Shift); r.Missed > 0 {
		t.Errorf("%d calls missed", r.Missed)
	}
}

func TestCallsOfEveryLengthCross(t *testing.T) {
	onSeeds(t, func(b *county.Builder) {
		b.Chain(3, 0.15)
		whole := b.Packet.PacketBytes - message.OverheadBytes
		for i, bytes := range []int{1, whole - 7, whole - 6, whole - 5, whole, 900, message.MaxBodyBytes} {
			b.Call(time.Duration(i+1)*150*s, i%3, bytes)
		}
	}, nil)
}

func TestTrialDependsOnlyOnItsSeed(t *testing.T) {
	play := func(seed int64) *county.Result { return few(county.NewBuilder(1).Valley()).Play(seed) }
	if first := play(1); !reflect.DeepEqual(first, play(1)) || reflect.DeepEqual(first, play(2)) {
		t.Error("the same seed gave another trial, or another seed the same")
	}
}

func TestOneSendingServesAllWhoHearIt(t *testing.T) {
	onSeeds(t, func(b *county.Builder) { few(b.Crowd(12, 0)) }, func(b *county.Builder, r *county.Result) error {
		if long := carrying(r, 0); long > 2*len(b.Calls) {
			return fmt.Errorf("%d packets carried %d calls", long, len(b.Calls))
		}
		return nil
	})
}

// carrying counts the packets from some time on that are long enough to hold a message.
func carrying(r *county.Result, from time.Duration) (count int) {
	for _, p := range r.Sent {
		if p.At >= from && p.Bytes > message.OverheadBytes {
			count++
		}
	}
	return count
}

func last(r *county.Result, call int) time.Duration { return slices.Max(r.Got[call]) }

// overtaken counts the calls, from first on, that were everywhere later than one other.
func overtaken(r *county.Result, by, first int) (count int) {
	for call := first; call < len(r.Got); call++ {
		if last(r, call) > last(r, by) {
			count++
		}
	}
	return count
}

func TestUrgencyGoesBeforeAge(t *testing.T) {
	for _, urgency := range []gateway.Urgency{gateway.Critical, gateway.Usual} {
		onSeeds(t, func(b *county.Builder) {
			b.Chain(3, 0).Call(210*s, 0, 80).Urgency = urgency
			for range 30 {
				b.Call(200*s, 0, 80).Urgency = urgency + 1
			}
		}, func(_ *county.Builder, r *county.Result) error {
			if n := overtaken(r, 0, 1); n < 15 {
				return fmt.Errorf("a call of urgency %d overtook only %d of 30", urgency, n)
			}
			return nil
		})
	}
}

func TestWhatStaysHomeIsNeverSent(t *testing.T) {
	b := county.NewBuilder(1).Chain(2, 0)
	b.Call(200*s, 0, 80).Urgency = gateway.StayHome
	if r := b.Play(1); r.Got[0][1] != scenario.Never || carrying(r, 0) > 0 {
		t.Error("it crossed")
	}
}

func TestFleetingMessageCrossesAndNobodyCatchesUpOnIt(t *testing.T) {
	draws.AtMost(t, 0, 7, func(t *testing.T, draw int64) error {
		seed := 100*mark.Shift + draw
		b := county.NewBuilder(seed).Chain(3, 0.1)
		b.Call(200*s, 0, 80).Urgency = gateway.Fleeting
		b.Call(200*s, 0, 400).Urgency = gateway.Fleeting
		b.Outages = []county.Outage{{Span: scenario.Span{From: 800 * s, To: 900 * s}, Gateway: 2, Wiped: true}}
		r := b.Play(seed)
		if carrying(r, 800*s) > 0 || r.Got[0][2] != scenario.Never {
			t.Error("it was sent again")
		}
		if r.Got[0][1] > 300*s || r.Got[1][1] > 400*s || r.Idle > 0.02 {
			return fmt.Errorf("they came at %v, and the idle load is %.3f", r.Got, r.Idle)
		}
		return nil
	})
}

func TestTalkerDoesNotStarveOthers(t *testing.T) {
	const talk = 120
	onSeeds(t, func(b *county.Builder) {
		b.Chain(3, 0.05).Call(230*s, 0, 80)
		b.Call(230*s, 2, 80)
		for i := range talk {
			b.CallAs(1000, 200*s+time.Duration(i)*s/10, 0, 80).Patient = i >= 5
		}
	}, func(_ *county.Builder, r *county.Result) error {
		if n := min(overtaken(r, 0, 2), overtaken(r, 1, 2)); n < talk/2 {
			return fmt.Errorf("a caller overtook only %d of the talker's %d", n, talk)
		}
		return nil
	})
}

func TestFloodFromOneCallerPushesNoOtherOutOfTheQueue(t *testing.T) {
	b := county.NewBuilder(mark.Shift).Chain(2, 0)
	b.Call(200*s, 0, 80)
	for range 600 {
		b.CallAs(1000, 200*s, 0, 80).Patient = true
	}
	b.Duration = 3000 * s
	if r := b.Play(mark.Shift); r.Missed > 0 || overtaken(r, 0, 1) < 590 {
		t.Errorf("%d were missed, and the caller overtook only %d of 600", r.Missed, overtaken(r, 0, 1))
	}
}

func TestGatewayCatchesUpAfterACrashOrAWipe(t *testing.T) {
	for _, wiped := range []bool{false, true} {
		onSeeds(t, func(b *county.Builder) {
			b.Chain(3, 0.15).Scatter(40, 100*s, 600*s).Duration = 4000 * s
			b.Outages = []county.Outage{{Span: scenario.Span{From: 1200 * s, To: 2500 * s}, Gateway: 2, Wiped: wiped}}
			for i := range 10 {
				b.Call(1300*s+time.Duration(i)*100*s, 0, 80)
			}
		}, nil)
	}
}

func TestWipedGatewayGetsTheMostUrgentFirst(t *testing.T) {
	onSeeds(t, func(b *county.Builder) {
		b.Chain(2, 0).Call(100*s, 0, 80).Urgency = gateway.Critical
		b.Scatter(50, 100*s, 600*s).Outages = []county.Outage{{Span: scenario.Span{From: 1200 * s, To: 1300 * s}, Gateway: 1, Wiped: true}}
	}, func(_ *county.Builder, r *county.Result) error {
		if n := overtaken(r, 0, 1); n < 45 {
			return fmt.Errorf("it overtook only %d of 50", n)
		}
		return nil
	})
}

func TestRestartSendsNothingTwice(t *testing.T) {
	onSeeds(t, func(b *county.Builder) {
		b.Chain(2, 0).Scatter(20, 300*s, 400*s).Outages = []county.Outage{{Span: scenario.Span{From: 600 * s, To: 630 * s}, Gateway: 1}}
		b.Call(610*s, 0, 80)
	}, func(_ *county.Builder, r *county.Result) error {
		if n := carrying(r, 630*s); n > 2 {
			return fmt.Errorf("%d packets brought it one call", n)
		}
		return nil
	})
}

func TestGatewayThatHasHeardNobodyYetHoldsNoCallBack(t *testing.T) {
	onSeeds(t, func(b *county.Builder) {
		b.Chain(2, 0).Outages = []county.Outage{{Span: scenario.Span{From: 1, To: 600 * s}}}
		b.Call(660*s, 0, 80)
	}, func(_ *county.Builder, r *county.Result) error {
		if took := last(r, 0) - 660*s; took > 20*s {
			return fmt.Errorf("it took %v", took)
		}
		return nil
	})
}

func TestCallsThatWaitedCrossSoonAfterARestart(t *testing.T) {
	onSeeds(t, func(b *county.Builder) {
		b.Chain(2, 0).Outages = []county.Outage{{Span: scenario.Span{From: 300 * s, To: 400 * s}}}
		b.Call(100*s, 0, 80)
		b.Call(310*s, 1, 80)
	}, func(_ *county.Builder, r *county.Result) error {
		if took := last(r, 1) - 400*s; took > 12*s {
			return fmt.Errorf("it took %v", took)
		}
		return nil
	})
}

func TestCallMadeWhileItsGatewayWasDownIsNewsAtEveryHop(t *testing.T) {
	onSeeds(t, func(b *county.Builder) {
		b.Chain(6, 0.1).Outages = []county.Outage{{Span: scenario.Span{From: 100 * s, To: 700 * s}, Gateway: 5}}
		b.Call(200*s, 5, 80)
		b.Scatter(30, 600*s, 1000*s)
	}, func(_ *county.Builder, r *county.Result) error {
		if took := last(r, 0) - r.Got[0][4]; took > 240*s {
			return fmt.Errorf("the last four hops took %v", took)
		}
		return nil
	})
}

func TestOldGapInALongHistoryIsFound(t *testing.T) {
	onSeeds(t, func(b *county.Builder) {
		// Each has the same 600 calls from its island. One more, the oldest, came only to the first, while it was down.
		b.Chain(2, 0.1).Outages = []county.Outage{{Span: scenario.Span{From: 1, To: 700 * s}}, {Span: scenario.Span{From: 1, To: 700 * s}, Gateway: 1}}
		b.Call(s, 0, 80)
		for i := range 600 {
			c := b.Call(time.Duration(i+2)*s, 0, 80)
			c.Reaches = append(c.Reaches, county.Arrival{At: c.At, Gateway: 1})
		}
	}, nil)
}

func TestDifferenceThatCannotBeMendedFallsSilentAndDelaysNoCall(t *testing.T) {
	const day = 24 * time.Hour
	for name, spoil := range map[string]func(*county.Call){
		"given up": func(c *county.Call) { c.GivenUp = true },
		"refused":  func(c *county.Call) { c.Refusers = []int{1} },
		"sound":    nil,
	} {
		t.Run(name, func(t *testing.T) {
			draws.AtMost(t, 0, 7, func(_ *testing.T, draw int64) error {
				seed := 100*mark.Shift + draw
				b := county.NewBuilder(seed).Crowd(4, 0.1)
				b.Outages, b.Duration = []county.Outage{{Span: scenario.Span{From: 1, To: 700 * s}}}, 3*day
				if c := b.Call(s, 0, 80); spoil != nil {
					spoil(c)
				}
				r := b.Scatter(10, day, 2*day).Play(seed)
				for call, c := range b.Calls[1:] {
					if took := last(r, call+1) - c.At; took > 400*s {
						return fmt.Errorf("a call took %v", took)
					}
				}
				// A sign of life has 11 bytes, but for 96 a day that have links. To go on asking takes over 12,000 packets.
				others := slices.DeleteFunc(r.Sent, func(p packet.Sent) bool { return p.At < 2*day || p.Bytes <= 11 })
				if len(others) > 500 {
					return fmt.Errorf("the last day had %d packets that were no sign of life", len(others))
				}
				return nil
			})
		})
	}
}

func TestAskingLeavesDutyForWhatCanWait(t *testing.T) {
	draws.AtMost(t, 0, 7, func(_ *testing.T, draw int64) error {
		seed := 100*mark.Shift + draw
		b := county.NewBuilder(seed).Chain(5, 0.3)
		b.Packet.PacketBytes, b.Packet.Duty, b.Duration = 51, 0.05, 4*time.Hour
		for i := range 20 {
			b.Call(time.Duration(200+50*i)*s, i%5, 150).Urgency = gateway.Spare
		}
		r := b.Play(seed)
		if slices.Contains(slices.Concat(r.Got...), scenario.Never) || r.Idle > 0.02 {
			return fmt.Errorf("some never crossed, or the idle load is %.3f", r.Idle)
		}
		return nil
	})
}

func TestAnyGroundComesLevelAndRests(t *testing.T) {
	draws.AtMost(t, 0, 40, func(_ *testing.T, draw int64) error {
		seed := 100*mark.Shift + draw
		b, random := county.NewBuilder(seed), rand.New(rand.NewPCG(uint64(seed), 1))
		gateways := 2 + random.IntN(9)
		for i := 1; i < gateways; i++ {
			for j, sure := 0, random.IntN(i); j < i; j++ {
				if j == sure || random.IntN(4) == 0 {
					b.Join(j, i, 0.45*random.Float64(), county.Always())
				}
			}
		}
		for _, down := range random.Perm(gateways)[:random.IntN(3)] {
			from := time.Duration(100+random.IntN(1500)) * s
			b.Outages = append(b.Outages, county.Outage{Span: scenario.Span{From: from, To: from + time.Duration(5+random.IntN(1200))*s}, Gateway: down})
		}
		b.Packet.PacketBytes, b.Packet.Duty, b.Duration = []int{51, 100, 230}[random.IntN(3)], []float64{0.05, 0.1, 1}[random.IntN(3)], 4*time.Hour
		for range 1 + random.IntN(20) {
			b.Call(time.Duration(180+random.IntN(1800))*s, random.IntN(gateways), 1+random.IntN(300)).Urgency = gateway.Urgency(random.IntN(int(gateway.StayHome)))
		}
		r := b.Play(seed)
		for call, c := range b.Calls {
			if c.Urgency != gateway.Fleeting && last(r, call) == scenario.Never {
				return fmt.Errorf("call %d is not everywhere", call)
			}
		}
		if r.Idle > 0.02 || r.Strays > 0 {
			return fmt.Errorf("the idle load is %.3f, and there are %d strays", r.Idle, r.Strays)
		}
		return nil
	})
}

func TestCountiesThatMeetShareTheirHistory(t *testing.T) {
	b := county.NewBuilder(mark.Shift)
	b.Duration = 2700 * s
	b.Join(0, 1, 0.1, county.Always())
	b.Join(2, 3, 0.1, county.Always())
	b.Join(1, 2, 0.1, scenario.Span{From: 2100 * s, To: b.Duration})
	for call, got := range b.Scatter(20, 100*s, 1000*s).Play(mark.Shift).Got {
		if slices.Contains(got, scenario.Never) {
			t.Errorf("call %d got to the gateways at %v", call, got)
		}
	}
}

func TestDamagedPacketsBringNothingFalseAndStopNothing(t *testing.T) {
	onSeeds(t, func(b *county.Builder) {
		few(b.Crowd(4, 0.05)).Call(300*s, 3, 900)
		random := rand.New(rand.NewPCG(b.Calls[0].Message.Key.Tag, 0))
		b.Noise = func(number int, packet []byte) []byte {
			if packet = slices.Clone(packet); number == 3 && random.IntN(3) == 0 {
				packet[random.IntN(len(packet))] ^= 1 << random.IntN(8)
			}
			return packet
		}
	}, nil)
}
