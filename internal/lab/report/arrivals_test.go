package report_test

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"floodlight.example/floodlight/internal/lab/record"
	"floodlight.example/floodlight/internal/lab/report"
	"floodlight.example/floodlight/internal/lab/scenario"
	"floodlight.example/floodlight/internal/mesh/message"
)

// sos is sent at a time, later than the last, and is handed to some phones at these times.
func (s *script) sos(sentS float64, sender int, handedS map[int]float64) {
	row := len(s.Sends)
	s.Sends = append(s.Sends, scenario.Send{At: scenario.Seconds(sentS), Phone: sender, Kind: message.SOS, Bytes: 10})
	s.more = append(s.more, func(r *record.Recorder) {
		id := message.ID{byte(row + 1)}
		r.Saved(row, scenario.Seconds(sentS), id)
		r.Handed(sender, scenario.Seconds(sentS), id, r.Body(row))
		for phone, atS := range handedS {
			r.Handed(phone, scenario.Seconds(atS), id, r.Body(row))
			r.Airtime(phone, 100, 100)
		}
	})
}

// twoHamlets has a town (0-4), a hamlet 502 m from it (5-6), and another 200 m beyond that (7-8).
func twoHamlets() *script {
	s := newScript(120, -400, -300, -200, -100, 0, 502, 602, 802, 902)
	s.chain(1, 120, 0, 1, 2, 3, 4)
	s.chain(1, 120, 5, 6)
	s.chain(1, 120, 7, 8)
	s.sos(5, 8, map[int]float64{7: 6})
	s.sos(40, 0, map[int]float64{1: 41, 2: 42.5, 3: 43, 4: 44})
	s.sos(50, 7, map[int]float64{8: 51})
	return s
}

// splitTown is seven phones in a row, of which the last two have no link to the rest for a while.
func splitTown(fromS, toS float64) *script {
	s := newScript(120, 0, 100, 200, 300, 400, 500, 600)
	s.chain(1, 120, 0, 1, 2, 3, 4)
	s.chain(1, 120, 5, 6)
	s.chain(1, fromS, 4, 5)
	s.chain(toS, 121, 4, 5)
	return s
}

func (s *script) expect(t *testing.T, facts ...string) {
	t.Helper()
	_, verdict := s.record(t)
	var text strings.Builder
	if err := verdict.Print(&text); err != nil {
		t.Fatal(err)
	}
	for _, fact := range facts {
		if !strings.Contains(strings.Join(strings.Fields(text.String()), " "), fact) {
			t.Errorf("the verdict lacks %q:\n%s", fact, &text)
		}
	}
}

func TestVerdictLeadsWithTheSOSThatNeverLeftAndTheGapToTheTown(t *testing.T) {
	twoHamlets().expect(t,
		"120 s Calls for help: 2 of 3 SOS never reached the main cluster; 1 more missed 4 phones. "+
			"2 SOS from 2 phones (7-8), sent from 5.0 to 50.0 s. At the end, in a cluster of 2 phones. Around x 852 m, y 0 m, and 100 m across. "+
			"Out of range at 120 s: the gap to the main cluster is 802 m, from phone 7 to phone 4, at x 0 m, y 0 m.",
		"Reaching most of the main cluster took 2.50 s",
		"at 70 s: the gap to the main cluster is 502 m, from phone 5 to phone 4",
		"at 70 s: the gap to the main cluster is 802 m, from phone 7 to phone 4, at x 0 m, y 0 m. "+
			"The nearest other is phone 6, 200 m from phone 7, but it is cut off too. 2 SOS waited there, and never reached the main cluster.")
}

func TestGapIsGivenThoughAnotherCutOffClusterIsInRange(t *testing.T) {
	s := twoHamlets()
	s.Phones[7].X, s.Phones[8].X = 700, 800
	s.expect(t, "In range of another phone, but not linked to it. At 70 s that is cut off too: the gap to the main cluster is 700 m, from phone 7")
}

func TestRowCountsEverySOSThatWaitedInIt(t *testing.T) {
	s := splitTown(50, 80)
	s.sos(30, 6, map[int]float64{5: 31, 4: 31, 3: 31, 2: 31, 1: 31, 0: 31}) // got out in time
	s.sos(48, 6, map[int]float64{5: 49, 4: 81, 3: 81, 2: 82, 1: 83, 0: 84}) // saved in the main cluster, which did not hear
	s.sos(60, 0, map[int]float64{1: 61, 2: 61, 3: 61, 4: 61, 5: 81, 6: 81}) // was never there
	s.sos(70, 5, map[int]float64{6: 71})
	s.expect(t, "1 of 4 SOS never reached the main cluster. 1 SOS from phone 5, sent at 70.0 s. In the main cluster at the end,",
		"took 1.00 s at the median and 33.00 s at most",
		"50 to 79 s: 2 phones (5-6)", "2 SOS waited there, of which 1 never reached the main cluster. Then it joined")
}

func TestSOSOutlivesItsSenderInTheReport(t *testing.T) {
	s := twoHamlets()
	s.Faults = []scenario.Fault{{At: scenario.Seconds(60), Phone: 8, Kind: scenario.Crash}}
	s.expect(t, "1 SOS from phone 8, sent at 5.0 s. Off the air at the end. At x 902 m, y 0 m. Out of range at 60 s: the gap to the main cluster is 902 m",
		"1 SOS from phone 7, sent at 50.0 s. Alone at the end.", "2 SOS waited there")
}

func TestOneLatePhoneDoesNotSetEveryTimeAtTheTop(t *testing.T) {
	s := splitTown(2, 3)
	s.Faults = []scenario.Fault{{Phone: 6, Kind: scenario.RadioOff}, {At: scenario.Seconds(95), Phone: 6, Kind: scenario.RadioOn}}
	s.sos(40, 0, map[int]float64{1: 41, 2: 42, 3: 43, 4: 44, 5: 45, 6: 97})
	s.expect(t, "1 of 1 SOS reached everyone. Reaching most of the main cluster took 3.00 s",
		"SOS got to every phone in 5.00 s. Reaching everyone took 57.00 s")
}

func TestLongLinkThatTookTurnsIsNotCalledUnused(t *testing.T) {
	s := twoHamlets()
	s.LongLinks = []scenario.LongLink{{Contact: scenario.Contact{Span: span(0, 120), A: 4, B: 5}}, {Contact: scenario.Contact{Span: span(0, 120), A: 4, B: 7}}}
	s.chain(30, 32, 5, 4)
	s.chain(60, 61, 4, 5)
	s.expect(t, "The long link from phone 5 to phone 4 was used at other times: 2 turns in the run, for 3.0 s in all.",
		"The long link from phone 7 to phone 4 was in service, but never used.")
}

// busyMinute has two phones crash and start, just before three boats return.
func busyMinute() *script {
	s := splitTown(2, 3)
	strike := func(atS float64, kind scenario.FaultKind, phones ...int) {
		for _, phone := range phones {
			s.Faults = append(s.Faults, scenario.Fault{At: scenario.Seconds(atS), Phone: phone, Kind: kind})
		}
	}
	s.Phones[4].Role, s.Phones[5].Role, s.Phones[6].Role = scenario.Boat, scenario.Boat, scenario.Boat
	strike(0, scenario.RadioOff, 4, 5, 6)
	strike(57, scenario.Crash, 0, 1)
	strike(59, scenario.Start, 0, 1)
	strike(60, scenario.RadioOn, 4, 5, 6)
	return s
}

func TestNoMarkOnAPlotHidesAnother(t *testing.T) {
	dir, _ := busyMinute().record(t)
	page, err := os.ReadFile(filepath.Join(dir, report.FileName))
	if err != nil {
		t.Fatal(err)
	}
	var labels []string
	for _, match := range regexp.MustCompile(`rotate\(-90\)[^>]*>([^<]*)`).FindAllSubmatch(page, -1) {
		labels = append(labels, string(match[1]))
	}
	if want := []string{"2 phones crash, 57 s", "2 phones start, 59 s", "3 boats return, 60 s"}; !slices.Equal(labels, want) {
		t.Errorf("the marks are %q, want %q", labels, want)
	}
}
