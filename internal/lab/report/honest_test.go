package report_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/lab/judge"
	"floodlight.example/floodlight/internal/lab/record"
	"floodlight.example/floodlight/internal/lab/scenario"
	"floodlight.example/floodlight/internal/mesh/message"
)

// line is phones in a row, each of which sends an SOS at some time.
func line(t *testing.T, phones int, apartM, durationS, sendS float64, change func(*scenario.Scenario)) string {
	t.Helper()
	world := scenario.New()
	world.DurationS = durationS
	for i := range phones {
		world.Phones = append(world.Phones, scenario.Phone{X: apartM * float64(i), Cap: 4})
		world.Sends = append(world.Sends, scenario.Send{At: scenario.Seconds(sendS), Phone: i, Kind: message.SOS, Bytes: 10})
	}
	if change(world); world.Prepare() != nil {
		t.Fatal(world.Prepare())
	}
	_, verdict := simulate(t, world)
	var text strings.Builder
	if err := verdict.Print(&text); err != nil {
		t.Fatal(err)
	}
	return strings.Join(strings.Fields(text.String()), " ")
}

func TestVerdictDoesNotReassureWrongly(t *testing.T) {
	t.Parallel()
	asItIs := func(*scenario.Scenario) {}
	for name, c := range map[string]struct {
		printed    string
		has, lacks []string
	}{
		"phones far apart": {
			line(t, 12, 3000, 120, 40, asItIs),
			[]string{"120 s Calls for help: 12 of 12 SOS never reached the main cluster.", "at 120 s: there is no main cluster.",
				"Promises that this run does not test: Reach, Never lost, Links. 0 of 12 SOS reached everyone within reach, 12 reached nobody; " +
					"a typical one had 11 of the 12 phones out of reach.", "SOS spread p99 none measured", "12 phones, in 12 stretches"},
			[]string{"kept Reach", "kept Never lost", "kept Links"},
		},
		"a short run": {
			line(t, 3, 50, 40, 15, asItIs),
			[]string{"3 of 3 SOS reached everyone", "coverage none measured", "spread p99 none measured", "kept Links"},
			[]string{"0.00%", "0.000 s", "kept Reach"},
		},
		"no dial ends": {
			line(t, 3, 50, 125, 40, func(s *scenario.Scenario) { s.Radio.DialS = [2]float64{200, 200} }),
			[]string{"125 s Calls for help: 3 of 3 SOS never reached the main cluster.", "Promises broken: Reach (6 violations).",
				"0 of 3 SOS reached everyone, 3 reached nobody", "missed 2 phones within reach",
				"SOS spread p99 never", "3 never got round", "BROKEN Reach", "In range of another phone, but not linked"},
			[]string{"125.000 s"},
		},
		"a boat is away": {
			line(t, 4, 50, 125, 35, func(s *scenario.Scenario) {
				s.Phones[3].Role = scenario.Boat
				s.Faults = []scenario.Fault{{Phone: 3, Kind: scenario.RadioOff}, {At: 80 * time.Second, Phone: 3, Kind: scenario.RadioOn}}
			}),
			[]string{"4 of 4 SOS reached everyone.", "Reaching everyone took 4", "(3 of 4 phones)", "for 3 of 4 SOS", "At 80 s, 1 boat returned (3).", "kept Reach"},
			nil,
		},
		"batteries run out": {
			line(t, 4, 50, 125, 35, func(s *scenario.Scenario) {
				s.Phones[2].X, s.Phones[3].X = 5000, 5050
				s.Faults = []scenario.Fault{{At: 66 * time.Second, Phone: 2, Kind: scenario.Crash}, {At: 66 * time.Second, Phone: 3, Kind: scenario.Crash}}
			}),
			[]string{"4 of 4 SOS reached everyone within reach; a typical one had 2 of the 4 phones out of reach", "0 of 4 SOS reached everyone.", "running at the end (2 of 4)"},
			nil,
		},
		"a phone is dead from the start": {
			line(t, 3, 50, 125, 35, func(s *scenario.Scenario) { s.Faults = []scenario.Fault{{Phone: 2, Kind: scenario.Crash}} }),
			[]string{"2 of 3 SOS reached everyone, 1 could not be sent", "running at the end (2 of 3)"},
			[]string{"missed"},
		},
		"a late SOS": {
			line(t, 3, 50, 100, 99.99, asItIs),
			[]string{"3 reached nobody", "3 came from the last 30 s"},
			nil,
		},
	} {
		for _, want := range c.has {
			if !strings.Contains(c.printed, want) {
				t.Errorf("%s: the verdict lacks %q: %s", name, want, c.printed)
			}
		}
		for _, wrong := range c.lacks {
			if strings.Contains(c.printed, wrong) {
				t.Errorf("%s: the verdict has %q: %s", name, wrong, c.printed)
			}
		}
	}
}

// Phone 2 is linked for a fifth of a second in every eight, and phone 3 once.
func TestBriefLinksEndACutOff(t *testing.T) {
	world := scenario.New()
	world.Phones = []scenario.Phone{{Cap: 4}, {X: 10, Cap: 4}, {X: 20, Cap: 4}, {X: 30, Cap: 4}}
	if err := world.Prepare(); err != nil {
		t.Fatal(err)
	}
	recorder := record.New(world, record.Options{})
	change := func(link int, atS float64, peer int, changes ...judge.LinkChange) {
		for _, change := range changes {
			recorder.Link(0, scenario.Seconds(atS), peer, uint64(link), change)
			recorder.Link(peer, scenario.Seconds(atS), 0, uint64(link), change)
		}
	}
	change(0, 1, 1, judge.Slot, judge.Up)
	for second := 4; second < int(world.DurationS); second += 4 {
		peer := 2
		if second == 48 {
			peer = 3
		} else if second%8 == 0 {
			continue
		}
		change(second, float64(second)+0.3, peer, judge.Slot, judge.Up)
		change(second, float64(second)+0.5, peer, judge.Free)
	}
	verdict, err := recorder.Finish(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	var got []string
	for _, c := range verdict.CutOffs.Worst {
		if got = append(got, c.When()+": "+c.Who()); !strings.Contains(c.Story(), "Nothing was sent anywhere meanwhile.") {
			t.Errorf("with no sends, a stretch is told as %q", c.Story())
		}
	}
	if want := []string{"50 to 120 s: phone 3", "20 to 48 s: phone 3"}; !slices.Equal(got, want) {
		t.Errorf("cut off were %q, want %q", got, want)
	}
}
