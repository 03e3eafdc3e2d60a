//go:build full

package node_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/lab/scenario"
	"floodlight.example/floodlight/internal/lab/sim"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/support/knownbug"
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

func TestKnownBugStatusShutsSOSOutOfANarrowLine(t *testing.T) {
	t.Parallel()
	report, _ := finally(t, twoLANs(1, 10, 20, 60), 0)
	knownbug.Shows(t, symptomIf(report.SOSSpreadP99S > 30, "the SOS p99 is %.0f s, and %d status were refused", report.SOSSpreadP99S, report.Refused))
}

// Every node hears every other, as where a line joins two switches.
func TestKnownBugManyLinksCrossBetweenTwoNetworks(t *testing.T) {
	t.Parallel()
	s := twoLANs(1, 500, 0, 0)
	line := s.LongLinks[0]
	s.LongLinks, line.LatencyMS = nil, 10
	for line.A = range lanNodes {
		for line.B = lanNodes; line.B < 2*lanNodes; line.B++ {
			s.LongLinks = append(s.LongLinks, line)
		}
	}
	_, statuses := finally(t, s, s.DurationS)
	across := 0
	for _, status := range statuses[:lanNodes] {
		for _, l := range status.Links {
			if l.RoundTrip >= 20*time.Millisecond {
				across++
			}
		}
	}
	knownbug.Shows(t, symptomIf(across > 4, "%d links cross", across))
}

func TestKnownBugIdleLineKeepsCarryingPadding(t *testing.T) {
	t.Parallel()
	s := twoLANs(1, 400, 0, 115)
	s.Phones = []scenario.Phone{s.Phones[0], s.Phones[lanNodes]}
	s.LongLinks[0].B, s.LongLinks[0].LatencyMS = 1, 500
	var before, after uint64
	simulate(t, s, sim.Options{Observe: func(view sim.View) {
		n, now := view.Node(0)
		status := n.Status(now)
		if after = status.BytesSent + status.BytesReceived; view.Now <= time.Minute {
			before = after
		}
	}})
	rate := float64(after-before) / (s.DurationS - 60)
	knownbug.Shows(t, symptomIf(rate > 500, "it carries %.0f bytes a second", rate))
}
