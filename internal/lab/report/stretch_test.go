package report_test

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/lab/judge"
	"floodlight.example/floodlight/internal/lab/record"
	"floodlight.example/floodlight/internal/lab/report"
	"floodlight.example/floodlight/internal/lab/scenario"
)

// script is a run whose links a test sets by hand.
type script struct {
	*scenario.Scenario
	links []scenario.Contact
	more  []func(*record.Recorder)
}

func span(fromS, toS float64) scenario.Span {
	return scenario.Span{From: scenario.Seconds(fromS), To: scenario.Seconds(toS)}
}

// newScript has phones at these places on a line.
func newScript(durationS float64, places ...float64) *script {
	s := &script{Scenario: scenario.New()}
	s.DurationS = durationS
	for _, x := range places {
		s.Phones = append(s.Phones, scenario.Phone{X: x, Cap: 4, Role: scenario.Resident})
	}
	return s
}

// chain links each of some phones to the next, for a while.
func (s *script) chain(fromS, toS float64, phones ...int) {
	for i := range phones[1:] {
		s.links = append(s.links, scenario.Contact{Span: span(fromS, toS), A: phones[i], B: phones[i+1]})
	}
}

func (s *script) record(t *testing.T) (string, *record.Report) {
	t.Helper()
	if err := s.Prepare(); err != nil {
		t.Fatal(err)
	}
	recorder, dir := record.New(s.Scenario, record.Options{}), t.TempDir()
	for _, add := range s.more {
		add(recorder)
	}
	for now := time.Duration(0); now <= s.Duration(); now += time.Second {
		for i, l := range s.links {
			for _, change := range map[time.Duration][]judge.LinkChange{l.From: {judge.Slot, judge.Up}, l.To: {judge.Free}}[now] {
				recorder.Link(l.A, now, l.B, uint64(i), change)
				recorder.Link(l.B, now, l.A, uint64(i), change)
			}
		}
	}
	verdict, err := recorder.Finish(dir)
	if err != nil {
		t.Fatal(err)
	}
	return dir, verdict
}

func (s *script) finish(t *testing.T) (page string, rows []string) {
	t.Helper()
	dir, verdict := s.record(t)
	for _, c := range verdict.CutOffs.Worst {
		rows = append(rows, c.When()+": "+c.Who()+". "+c.Where()+" "+c.Story())
	}
	return "file://" + filepath.Join(dir, report.FileName), rows
}

func TestRowsFollowClusters(t *testing.T) {
	t.Parallel()
	const quiet = " Nothing was sent anywhere meanwhile. "
	const hamlet = "20 to 120 s: 3 phones (4-6). Around x 600 m, y 0 m, and 200 m across. Out of range at "
	const unlinked = "In range of another phone, but not linked to it. At 110 s that is cut off too: "
	const again = "Some or all were cut off before that too, in another cluster." + quiet + "Still cut off at the end."
	valley := func() *script { // a town of four, and a hamlet of three
		s := newScript(120, 0, 100, 200, 300, 500, 600, 700)
		s.chain(1, 120, 4, 5)
		s.chain(1, 120, 2, 3)
		return s
	}
	for name, c := range map[string]struct {
		change func(*script)
		want   []string
	}{
		"the town shrinks below the hamlet": {
			func(s *script) {
				s.chain(1, 120, 5, 6)
				s.chain(1, 90, 0, 1, 2)
				s.Faults = []scenario.Fault{{At: scenario.Seconds(90), Kind: scenario.Crash}, {At: scenario.Seconds(90), Phone: 1, Kind: scenario.Crash}}
			},
			[]string{hamlet + "70 s: the gap to the main cluster is 200 m, from phone 4 to phone 3, at x 300 m, y 0 m." + quiet + "Still cut off at the end."},
		},
		"a link in the hamlet is down at the middle of the time": {
			func(s *script) {
				s.chain(1, 120, 0, 1, 2)
				s.chain(1, 66, 5, 6)
				s.chain(74, 120, 5, 6)
			},
			[]string{hamlet + "74 s: the gap to the main cluster is 200 m, from phone 4 to phone 3, at x 300 m, y 0 m." + quiet + "Still cut off at the end."},
		},
		"a phone passes within range at the middle of the time": {
			func(s *script) {
				s.chain(1, 120, 0, 1, 2)
				s.chain(1, 120, 5, 6)
				s.Moves = []scenario.Move{{At: scenario.Seconds(65), Phone: 3, X: 300}, {At: scenario.Seconds(70), Phone: 3, X: 390}, {At: scenario.Seconds(75), Phone: 3, X: 300}}
			},
			[]string{hamlet + "90 s: the gap to the main cluster is 200 m, from phone 4 to phone 3, at x 300 m, y 0 m." + quiet + "Still cut off at the end."},
		},
		"long links fail it": {
			func(s *script) {
				s.chain(1, 120, 1, 2)
				s.chain(1, 120, 5, 6)
				s.Faults = []scenario.Fault{{Kind: scenario.Crash}}
				s.LongLinks = []scenario.LongLink{{Contact: scenario.Contact{Span: span(0, 120), A: 0, B: 6}}, {Contact: scenario.Contact{Span: span(0, 15), A: 5, B: 1}}}
			},
			[]string{hamlet + "70 s: the gap to the main cluster is 200 m, from phone 4 to phone 3, at x 300 m, y 0 m. The long link from phone 6 to phone 0 had its far end " +
				"off the air. The long link from phone 5 to phone 1 was out of service." + quiet + "Still cut off at the end."},
		},
		"a phone leaves the town for the hamlet, which then splits": {
			func(s *script) {
				s.Phones = append(s.Phones, scenario.Phone{X: 400, Cap: 4}, scenario.Phone{X: 700, Cap: 4}, scenario.Phone{X: 50, Cap: 4}, scenario.Phone{X: 50, Cap: 4})
				s.Moves = []scenario.Move{{At: scenario.Seconds(30), Phone: 7, X: 400}, {At: scenario.Seconds(35), Phone: 7, X: 450}}
				s.chain(1, 120, 9, 10, 0, 1, 2)
				s.chain(1, 120, 6, 8)
				s.chain(1, 32, 3, 7)
				s.chain(36, 120, 7, 4)
				s.chain(1, 100, 5, 6)
			},
			[]string{
				"20 to 99 s: 5 phones (4-8). Around x 575 m, y 0 m, and 250 m across. Out of range at 76 s: the gap to the main cluster is 150 m, from phone 7 to phone 3, " +
					"at x 300 m, y 0 m. Cut off for only part of that time: phone 7." + quiet + "Then it split.",
				"100 to 120 s: 3 phones (4-5, 7). Around x 525 m, y 0 m, and 150 m across. " + unlinked +
					"the gap to the main cluster is 150 m, from phone 7 to phone 3, at x 300 m, y 0 m. " + again,
				"100 to 120 s: 2 phones (6, 8). At x 700 m, y 0 m. " + unlinked +
					"the gap to the main cluster is 400 m, from phone 6 to phone 3, at x 300 m, y 0 m. " + again,
			},
		},
	} {
		s := valley()
		c.change(s)
		if _, got := s.finish(t); !slices.Equal(got, c.want) {
			t.Errorf("when %s, the rows are\n%q, want\n%q", name, got, c.want)
		}
	}
}
