package node_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/lab/air"
	"floodlight.example/floodlight/internal/lab/record"
	"floodlight.example/floodlight/internal/lab/scenario"
	"floodlight.example/floodlight/internal/lab/sim"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/node"
	"floodlight.example/floodlight/internal/mesh/reason"
	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/internal/support/draws"
	"floodlight.example/floodlight/radio"
)

const lanNodes = 8

// twoLANs has a line between their first nodes, and from 30 s on some messages a second, of which a tenth are SOS.
// Its frames cost what they do in TCP, behind a socket's buffer.
func twoLANs(seed int64, kbit, perSecond, loadS float64) *scenario.Scenario {
	s := scenario.New()
	s.Seed, s.DurationS = seed, 30+loadS+35
	r := &s.Radio
	r.DeviceMbitS, r.LatencyMS, r.JitterMS, r.LossNear, r.LossEdge, r.LinkMeanLifeS = 50, 1, 0, 0, 0, 0
	r.DialS, r.DialFailure, r.FrameOverheadBytes, r.HiddenBufferBytes = [2]float64{0.01, 0.02}, 0, 150, 200_000
	for i := range 2 * lanNodes {
		s.Phones = append(s.Phones, scenario.Phone{X: float64(i/lanNodes*9000 + i%lanNodes), Cap: 7})
	}
	addLine(s, 0, kbit, 0)
	random := rand.New(rand.NewPCG(uint64(seed), 0))
	for i := range int(perSecond * loadS) {
		send := scenario.Send{At: scenario.Seconds(30 + float64(i)/perSecond), Phone: random.IntN(len(s.Phones)), Bytes: 110}
		if i%10 == 0 {
			send.Kind = message.SOS
		}
		s.Sends = append(s.Sends, send)
	}
	return s
}

func addLine(s *scenario.Scenario, from int, kbit float64, since time.Duration) {
	contact := scenario.Contact{Span: scenario.Span{From: since, To: time.Hour}, A: from, B: from + lanNodes}
	s.LongLinks = append(s.LongLinks, scenario.LongLink{Contact: contact, MbitS: kbit / 1000, LatencyMS: 5})
}

// untold is a node whose radio names no medium, as the LAN's cannot.
type untold struct {
	sim.Node
	named bool // the far ends of its lines are
}

func untoldNodes(named bool) sim.Factory {
	return func(phone int, now time.Duration, cfg node.Config) (sim.Node, error) {
		n, err := sim.Floodlight(phone, now, cfg)
		return untold{n, named}, err
	}
}

// routedNodes also say, as the LAN's radio does, that a link may cross other networks.
func routedNodes(phone int, now time.Duration, cfg node.Config) (sim.Node, error) {
	cfg.Limits.Routed = true
	return untoldNodes(true)(phone, now, cfg)
}

func (u untold) Radio(now time.Duration, event *radio.Event) {
	event.Medium = 0
	for i := range event.Sightings {
		seen := &event.Sightings[i]
		seen.Medium, seen.Named = 0, u.named && seen.Medium != 0
	}
	u.Node.Radio(now, event)
}

// overLines runs a world on such radios. It returns the link over the first line as it last was, or zero if that was down.
func overLines(t *testing.T, s *scenario.Scenario) (report *record.Report, line node.LinkStatus) {
	t.Helper()
	report = simulate(t, s, sim.Options{Factory: untoldNodes(true), Observe: func(view sim.View) {
		n, now := view.Node(0)
		line = node.LinkStatus{}
		for _, l := range n.Status(now).Links {
			if l.Peer == air.AddrOf(lanNodes) {
				line = l
			}
		}
	}})
	t.Logf("spread p99 %.1f s, SOS %.1f s, %d refused, broken %v; the line is %+v", report.SpreadP99S, report.SOSSpreadP99S, report.Refused, report.Broken, line)
	return report, line
}

func TestSOSCrossANarrowLineThatStatusFillsAndItsLinkStaysUp(t *testing.T) {
	for _, c := range []struct{ kbit, perSecond float64 }{{2, 1}, {10, 20}, {100, 150}} {
		t.Run(fmt.Sprint(c.kbit, " kbit"), func(t *testing.T) {
			onSeeds(t, func(t *testing.T, seed int64) {
				const loadS = 60
				report, line := overLines(t, twoLANs(seed, c.kbit, c.perSecond, loadS))
				if report.SOSMessages == 0 || report.SOSSpreadP99S > 20 || line.Age < (loadS+35)*time.Second {
					t.Error("an SOS is late, or the link has been down")
				}
				if rate := line.PathRate * 8 / 1000; rate < c.kbit/2 || rate > 2*c.kbit {
					t.Errorf("it is measured at %.1f kbit/s", rate)
				}
			})
		})
	}
}

func TestNarrowLineThatComesUpToABacklogIsLoadedGently(t *testing.T) {
	t.Parallel()
	draws.Usually(t, 2, 8, func(t *testing.T, draw int64) error {
		const kbit, upAt, withinS = 10, 70 * time.Second, 30
		s := twoLANs(draw+1, kbit, 100, 30)
		s.LongLinks[0].From, s.DurationS = upAt, upAt.Seconds()+withinS
		for i := range s.Sends {
			s.Sends[i].Phone %= lanNodes
		}
		var line node.LinkStatus
		var crossed uint64
		simulate(t, s, sim.Options{Factory: routedNodes, Observe: func(view sim.View) {
			far, now := view.Node(lanNodes)
			status := far.Status(now)
			line, crossed = node.LinkStatus{}, status.Received
			for _, l := range status.Links {
				if l.Peer == air.AddrOf(0) {
					line = l
				}
			}
		}})
		if crossed < 10 || line.Age < (withinS-5)*time.Second || line.RoundTrip > 8*time.Second {
			return fmt.Errorf("%d messages have crossed, and the line is %+v", crossed, line)
		}
		return nil
	})
}

func TestFrozenNeighbourOnAQuietLANIsClosedAsSoonAsOnAnyRadio(t *testing.T) {
	t.Parallel()
	closedAfter := func(routed bool) time.Duration {
		r := newRig(t, wifi)
		r.routed = routed
		r.start(wifi)
		r.link(wire.Child | wire.CaughtUp)
		r.run(40 * time.Second) // so that no train tries the next link
		p := r.link(wire.Child | wire.CaughtUp)
		frozenAt := r.now + time.Minute
		for ; !p.closed && r.now < frozenAt+time.Minute; r.run(100 * time.Millisecond) {
			p.silent = r.now >= frozenAt
			must(t, r.send(message.SOS))
		}
		return r.now - frozenAt
	}
	if usual, routed := closedAfter(false), closedAfter(true); routed <= 0 || routed > usual+time.Second {
		t.Errorf("it is closed after %v, and after %v on a radio with no routers", routed, usual)
	}
}

func TestFastLineThatComesLateTakesOverFromANarrowOne(t *testing.T) {
	for _, kbit := range []float64{10, 100} {
		t.Run(fmt.Sprint(kbit, " kbit"), func(t *testing.T) {
			t.Parallel()
			draws.Usually(t, 2, 9, func(t *testing.T, draw int64) error {
				s := twoLANs(draw+1, kbit, 150, 30)
				addLine(s, 1, 20_000, 20*time.Second)
				s.LongLinks[1].LatencyMS = 30 // so that it is no nearer
				report, line := overLines(t, s)
				if !report.Kept || report.SpreadP99S > 15 || line.Eager {
					t.Error("the traffic has stayed on the narrow line")
				}
				return savedAtLeast(report, len(s.Sends))
			})
		})
	}
}

// stalling is a node whose line brings nothing for a while, and then all at once, as TCP does after a few losses.
type stalling struct {
	sim.Node
	line        radio.Link
	from, until time.Duration
	held        []radio.Event
}

func (s *stalling) Radio(now time.Duration, event *radio.Event) {
	if event.Kind == radio.Up && event.Medium != 0 {
		s.line = event.Link
	}
	if event.Kind == radio.Received && event.Link == s.line && now >= s.from {
		if s.held = append(s.held, radio.Event{Kind: radio.Received, Link: s.line, Frame: slices.Clone(event.Frame)}); now < s.until {
			return
		}
		for i := range s.held {
			s.Node.Radio(now, &s.held[i])
		}
		s.held = nil
		return
	}
	s.Node.Radio(now, event)
}

func TestLinkOnANarrowLineOutlastsAStall(t *testing.T) {
	t.Parallel()
	var silent uint64
	report := simulate(t, twoLANs(1, 100, 10, 20), sim.Options{
		Factory: func(phone int, now time.Duration, cfg node.Config) (sim.Node, error) {
			n, err := sim.Floodlight(phone, now, cfg)
			return &stalling{Node: n, from: now + 40*time.Second, until: now + 45*time.Second}, err
		},
		Observe: func(view sim.View) {
			silent = 0
			for _, end := range []int{0, lanNodes} {
				n, now := view.Node(end)
				silent += n.Status(now).Reasons[reason.CloseSilent]
			}
		},
	})
	if !report.Kept || silent > 0 {
		t.Errorf("%d links were closed as silent; broken %v", silent, report.Broken)
	}
}

// joinSwitches runs two networks in which every node hears every other, as where a line joins two switches.
// It counts the links that cross at the end, and those of them that carry every message.
func joinSwitches(t *testing.T, seed int64, named bool) (report *record.Report, across, eager int) {
	s := twoLANs(seed, 500, 20, 30)
	line := s.LongLinks[0]
	s.LongLinks, line.LatencyMS = nil, 10
	for line.A = range lanNodes {
		for line.B = lanNodes; line.B < 2*lanNodes; line.B++ {
			s.LongLinks = append(s.LongLinks, line)
		}
	}
	report = simulate(t, s, sim.Options{Factory: untoldNodes(named), Observe: func(view sim.View) {
		across, eager = 0, 0
		for phone := range lanNodes {
			n, now := view.Node(phone)
			for _, l := range n.Status(now).Links {
				if l.RoundTrip >= 20*time.Millisecond {
					if across++; l.Eager {
						eager++
					}
				}
			}
		}
	}})
	return report, across, eager
}

func TestFewLinksJoinTwoNetworksThatHearEachOther(t *testing.T) {
	onSeeds(t, func(t *testing.T, seed int64) {
		if report, across, eager := joinSwitches(t, seed, false); !report.Kept || across > 4 || eager == 0 || eager > 2 {
			t.Errorf("%d links cross, of which %d carry every message; broken %v", across, eager, report.Broken)
		}
	})
}

// Each node tries the far ones, one after another. A link that has yet to be measured would seem to be a way round the line.
func TestTreeStaysOnOneLinkAcrossALineWhileOthersAreTried(t *testing.T) {
	draws.AtMost(t, 2, 16, func(t *testing.T, draw int64) error {
		report, _, _ := joinSwitches(t, draw, false)
		if all, _ := report.Diagnostics.(sim.Diagnostics); all.Counters.Duplicates > 0 {
			return fmt.Errorf("%d duplicates", all.Counters.Duplicates)
		}
		return nil
	})
}

func TestFewLinksCrossALineThoughEveryNodeNamesTheFarOnes(t *testing.T) {
	draws.AtMost(t, 1, 4, func(t *testing.T, draw int64) error {
		report, across, eager := joinSwitches(t, draw, true)
		if !report.Kept || eager == 0 {
			t.Errorf("%d links carry every message across; broken %v", eager, report.Broken)
		}
		if across > 4 {
			return fmt.Errorf("%d links cross, and %d carry every message", across, eager)
		}
		return nil
	})
}

func TestLineTakesNothingFromASlowRadio(t *testing.T) {
	onSeeds(t, func(t *testing.T, seed int64) {
		s := twoLANs(seed, 20_000, 4, 40)
		s.Radio.DeviceMbitS, s.Radio.FrameOverheadBytes = 0.1, 40
		report, statuses := finally(t, s, 100)
		if rate := statuses[0].Rate * 8; !report.Kept || rate > 150_000 {
			t.Errorf("the radio at its end is measured at %.0f bit/s", rate)
		}
	})
}

// Frames count as they cost in TCP. 10 MB a day is 116 bytes a second, and the driver needs about 40 of those.
func TestIdleLineCarriesLittle(t *testing.T) {
	for _, kbit := range []float64{20, 400, 20_000} {
		for _, each := range []int{1, lanNodes} {
			t.Run(fmt.Sprintf("%v kbit, %d a side", kbit, each), func(t *testing.T) {
				t.Parallel()
				s := twoLANs(1, kbit, 0, 1500)
				s.Phones = slices.Concat(s.Phones[:each], s.Phones[lanNodes:][:each])
				s.LongLinks[0].B, s.LongLinks[0].LatencyMS = each, 500
				ends := map[int]*metered{}
				simulate(t, s, sim.Options{Factory: func(phone int, now time.Duration, cfg node.Config) (sim.Node, error) {
					n, err := untoldNodes(true)(phone, now, cfg)
					ends[phone] = &metered{Node: n, from: now + 5*time.Minute}
					return ends[phone], err
				}, Cores: 1})
				rate := float64(ends[0].bytes+ends[each].bytes) / (s.DurationS - 300)
				if t.Logf("%.0f bytes a second", rate); rate == 0 || rate > 60 {
					t.Error("that is too much")
				}
			})
		}
	}
}

// metered is a node that counts what its line brings.
type metered struct {
	sim.Node
	line  radio.Link
	from  time.Duration
	bytes int
}

func (m *metered) Radio(now time.Duration, event *radio.Event) {
	if event.Kind == radio.Up && event.Medium != 0 {
		m.line = event.Link
	}
	if event.Kind == radio.Received && event.Link == m.line && now >= m.from {
		m.bytes += len(event.Frame) + 125
	}
	m.Node.Radio(now, event)
}
