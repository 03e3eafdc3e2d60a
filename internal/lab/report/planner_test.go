package report_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"floodlight.example/floodlight/internal/lab/record"
	"floodlight.example/floodlight/internal/lab/report"
	"floodlight.example/floodlight/internal/lab/scenario"
	"floodlight.example/floodlight/internal/mesh/message"
)

func (s *script) expectOnPage(t *testing.T, facts ...string) {
	t.Helper()
	dir, _ := s.record(t)
	page, err := os.ReadFile(filepath.Join(dir, report.FileName))
	for _, fact := range facts {
		if !strings.Contains(string(page), fact) {
			t.Errorf("the page lacks %q (%v)", fact, err)
		}
	}
}

func TestAnSOSDoesNotReachATownThatHasLostPower(t *testing.T) {
	s := newScript(120, 0, 100, 200, 300, 1100, 1200)
	s.chain(1, 80, 0, 1, 2, 3)
	s.chain(1, 120, 4, 5)
	for phone := range 4 {
		s.Faults = append(s.Faults, scenario.Fault{At: scenario.Seconds(80), Phone: phone, Kind: scenario.Crash})
	}
	s.sos(85, 4, map[int]float64{5: 86})
	s.expect(t, "1 of 1 SOS never reached the main cluster")
}

func TestTheMainClusterIsTheLargestForMostOfTheRun(t *testing.T) {
	s := newScript(600, 0, 100, 200, 300, 400, 500, 600)
	s.chain(1, 600, 0, 1, 2)
	s.chain(1, 600, 3, 4)
	s.chain(1, 600, 5, 6)
	s.chain(1, 30, 2, 3)
	s.chain(1, 30, 4, 5)
	s.chain(48, 600, 4, 5)
	s.sos(100, 6, map[int]float64{5: 101, 4: 101, 3: 101})
	s.expect(t, "1 of 1 SOS reached the main cluster", "to 600 s: 3 phones (0-2)")
}

func TestATypicalSOSIsNoStrandedOne(t *testing.T) {
	twoHamlets().expectOnPage(t, `"title":"A typical SOS","origin":0,`)
}

func TestARowTellsItsOwnSOSFromCopies(t *testing.T) {
	s := newScript(120, 0, 100, 200, 300, 1100, 1200)
	s.chain(1, 120, 0, 1, 2, 3)
	s.chain(1, 10, 4, 5)
	s.sos(5, 4, map[int]float64{5: 6})
	s.expect(t, "1 SOS waited there, and never reached", "It had 1 SOS from elsewhere that the main cluster lacked.")
}

func TestTheGapOfADeadPhoneIsFromWhenItWasLastOn(t *testing.T) {
	s := twoHamlets()
	s.Faults = []scenario.Fault{{At: scenario.Seconds(60), Phone: 8, Kind: scenario.Crash}}
	s.expect(t, "Off the air at the end. At x 902 m, y 0 m. Out of range at 60 s")
}

func TestAnSOSOfTheLastMomentIsNotCalledLost(t *testing.T) {
	s := splitTown(2, 3)
	s.sos(119.9, 0, nil)
	s.expect(t, "1 of 1 SOS had not reached the main cluster when the run ended (1 may still have been on the way)")
}

func TestTheReportSaysWhenTheMainClusterIsSmall(t *testing.T) {
	s := newScript(120, 0, 100, 1000, 2000, 3000)
	s.chain(1, 120, 0, 1)
	s.sos(40, 0, map[int]float64{1: 41})
	s.expect(t, "The main cluster typically had only 2 of the 5 phones.")
}

func TestTheReportGivesTheShareOfStatusRefused(t *testing.T) {
	s := twoHamlets()
	s.sos(60, 0, nil)
	s.Sends[3].Kind = message.Status
	s.Sends = append(s.Sends, scenario.Send{At: scenario.Seconds(70), Kind: message.Status, Bytes: 10})
	s.more = append(s.more, func(r *record.Recorder) { r.Refused(4, scenario.Seconds(70)) })
	s.expect(t, "Status refused: 1 of the 2 answered (50%).")
}

func TestTheSummaryAccountsForPhonesInNoRow(t *testing.T) {
	all := report.CutOffs{Stretches: 1, Phones: 4, Worst: []report.CutOff{{View: report.View{Phones: []int{1, 2, 3}}}}}
	if got := all.Summary(); !strings.Contains(got, "The rows leave out 1 phone") {
		t.Error(got)
	}
}

func TestAReplayLastsUntilItsLastHandOver(t *testing.T) {
	s := twoHamlets()
	s.sos(55, 0, map[int]float64{1: 56, 2: 56, 3: 56, 4: 56, 5: 115})
	s.Sends[3].Kind = message.Status
	s.expectOnPage(t, `"title":"The slowest status","origin":0,"sent_s":55,"took_s":60,`)
}
