package report_test

import (
	"testing"

	"floodlight.example/floodlight/internal/lab/scenario"
)

func TestReportSaysWhichIslandsTheGatewaysJoin(t *testing.T) {
	s := newScript(120, 0, 100, 200, 5000, 5100, 9000, 9100, 15_000, 15_100, 20_000)
	s.chain(1, 120, 0, 1, 2)
	s.chain(1, 120, 3, 4)
	s.chain(1, 120, 5, 6)
	s.chain(1, 120, 7, 8)
	for _, l := range []struct {
		a, b int
		loss float64
	}{{2, 3, 0.1}, {3, 5, 0.5}, {5, 7, 0.8}} {
		s.PacketLinks = append(s.PacketLinks, scenario.PacketLink{Contact: scenario.Contact{Span: span(0, 120), A: l.a, B: l.b}, Loss: l.loss})
	}
	s.sos(30, 6, map[int]float64{5: 31, 3: 35, 4: 36, 0: 42, 1: 42, 2: 41})
	s.sos(40, 8, map[int]float64{7: 41})
	facts := []string{
		"gateways joined 2 islands to the main cluster, and together those had 7 of 10 phones on the air",
		"It is 2 hops from the main cluster. Its gateway, phone 5, hears 1 other. 1 of its 1 SOS reached the main cluster. The slowest took 12 s.",
		"No gateway joins it to the main cluster. Its gateway, phone 7, hears 0 others. 0 of its 1 SOS reached the main cluster.",
		"A gateway joined it to the main cluster, for SOS.",
	}
	s.expect(t, facts...)
	s.expectOnPage(t, append(facts, "phone 9:</strong> At x 20000 m", `"long_links":[{"ends":[2,3]`)...)
}
