package sim_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"floodlight.example/floodlight/internal/lab/scenario"
	"floodlight.example/floodlight/internal/lab/sim"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/support/draws"
)

// islands is three pairs of phones, far apart. Phones 0, 2 and 4 are gateways, and 0 cannot hear 4.
func islands(durationS float64) *scenario.Scenario {
	s := scenario.New()
	s.DurationS = durationS
	for i := range 6 {
		s.Phones = append(s.Phones, scenario.Phone{X: float64(i/2*8000 + i%2*50), Cap: 4})
	}
	for _, a := range []int{0, 2} {
		s.PacketLinks = append(s.PacketLinks, scenario.PacketLink{Contact: scenario.Contact{Span: scenario.Span{To: s.Duration()}, A: a, B: a + 2}, Loss: 0.2})
	}
	s.Sends = []scenario.Send{send(180, 1), send(200, 4), send(220, 5), send(230, 3)}
	s.Sends[2].Bytes, s.Sends[3].Kind = 900, message.Status
	return s
}

func TestGatewaysJoinIslandsThroughEveryFault(t *testing.T) {
	draws.AtMost(t, 0, 4, joinIslands)
}

// joinIslands wants every promise kept, and every call everywhere. It returns a miss if one was late, or the channel did not rest.
func joinIslands(t *testing.T, draw int64) error {
	s := islands(1700)
	s.Seed += 1000 * draw
	s.Processor = scenario.Processor{StallS: 0.2, StallEveryS: 5}
	s.Sends = append(s.Sends, send(620, 3), send(640, 1), send(720, 5), send(810, 1))
	s.Faults = []scenario.Fault{
		fault(600, 2, scenario.Crash), fault(660, 2, scenario.Start),
		fault(700, 4, scenario.Pause), fault(730, 4, scenario.Resume),
		fault(800, 0, scenario.RadioOff), fault(830, 0, scenario.RadioOn),
	}
	for _, phone := range []int{4, 5} {
		s.Faults = append(s.Faults, fault(900, phone, scenario.Crash), fault(901, phone, scenario.Wipe), fault(902, phone, scenario.Start))
	}
	report := run(t, s, sim.Options{})
	const calls, statusHandOvers = 7, 2
	if report.Err() != nil || report.CountyMessages == 0 {
		t.Errorf("%+v: %v", *report.County, report.Err())
	}
	if want := int64(6*calls + statusHandOvers); int64(report.Coverage*float64(report.CoveragePairs)+0.5) != want {
		t.Errorf("the phones have %v of %d pairs, and should have %d", report.Coverage, report.CoveragePairs, want)
	}
	if report.CountyMissed != 0 || report.IdlePacketLoad > 0.02 {
		return fmt.Errorf("%+v", *report.County)
	}
	return nil
}

func TestPacketsDoNotDependOnTheCores(t *testing.T) {
	packets := func(cores int) []byte {
		dir := t.TempDir()
		run(t, islands(240), sim.Options{Cores: cores, Dir: dir})
		text, err := os.ReadFile(filepath.Join(dir, "packets.csv"))
		if err != nil || bytes.Count(text, []byte("\n")) < 10 {
			t.Fatalf("%q: %v", text, err)
		}
		return text
	}
	if !bytes.Equal(packets(1), packets(2)) {
		t.Error("they do")
	}
}
