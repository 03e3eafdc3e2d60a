package sweep_test

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/lab/judge"
	"floodlight.example/floodlight/internal/lab/record"
	"floodlight.example/floodlight/internal/lab/scenario"
	"floodlight.example/floodlight/internal/lab/sim"
	"floodlight.example/floodlight/internal/mesh/message"
)

func run(t *testing.T, world *scenario.Scenario) *record.Report {
	t.Helper()
	if err := world.Prepare(); err != nil {
		t.Fatal(err)
	}
	report, err := sim.Run(t.Context(), world, sim.Options{})
	if err != nil {
		t.Fatal(err)
	}
	t.Logf("seed %d: saved %d, refused %d; spread p99 %.1f s, SOS %.1f s, most %.1f s; heal %.1f s; broken %v", report.Seed,
		report.Saved, report.Refused, report.SpreadP99S, report.SOSSpreadP99S, report.SpreadMaxS, report.HealP99S, report.Broken)
	return report
}

// redrawn is a copy of a world, with other chances for its radio and its nodes. It can run beside the original.
func redrawn(world *scenario.Scenario, draw int64) *scenario.Scenario {
	w := *world
	w.Seed += draw
	w.Moves, w.Contacts, w.Sends, w.Faults = slices.Clone(w.Moves), slices.Clone(w.Contacts), slices.Clone(w.Sends), slices.Clone(w.Faults)
	return &w
}

const moreS = 300

// lengthened is a copy of a world that goes on for moreS, so that a late message can be told from a lost one.
func lengthened(world *scenario.Scenario) *scenario.Scenario {
	w := redrawn(world, 0)
	for i := range w.Contacts {
		if w.Contacts[i].To >= world.Duration() {
			w.Contacts[i].To += moreS * time.Second
		}
	}
	w.DurationS += moreS
	return w
}

// struck lists the faults within a world's run, in order.
func struck(world *scenario.Scenario) []scenario.Fault {
	faults := slices.DeleteFunc(slices.Clone(world.Faults), func(f scenario.Fault) bool { return f.At > world.Duration() })
	slices.SortStableFunc(faults, func(a, b scenario.Fault) int { return cmp.Compare(a.At, b.At) })
	return faults
}

// returns brings back, at a world's end, each phone that went down for good after messages began to fall due.
func returns(world *scenario.Scenario) (back []scenario.Fault) {
	cures := map[scenario.FaultKind]scenario.FaultKind{scenario.Crash: scenario.Start, scenario.Pause: scenario.Resume, scenario.RadioOff: scenario.RadioOn}
	faults := struck(world)
	for i, f := range faults {
		cure, down := cures[f.Kind]
		if down && f.At >= judge.Steady && !slices.ContainsFunc(faults[i:], func(g scenario.Fault) bool { return g.Phone == f.Phone && g.Kind == cure }) {
			back = append(back, scenario.Fault{At: world.Duration(), Phone: f.Phone, Kind: cure})
		}
	}
	return back
}

func wantOnlyBroken(t *testing.T, report *record.Report, rules ...judge.Rule) {
	t.Helper()
	for rule := range report.Broken {
		if !slices.Contains(rules, rule) {
			t.Fatalf("it is worse than late: %v", report.Broken)
		}
	}
}

func stillOwes(report *record.Report) bool {
	return slices.ContainsFunc(report.Promises, func(p judge.Promise) bool { return p.NeverCame > 0 })
}

// wantNoneLost wants every message to have come that could. Only then do phones that are down come back with the rest,
// so that their return cannot hide a mesh that has failed to go round them.
func wantNoneLost(t *testing.T, report *record.Report) {
	t.Helper()
	for _, promise := range report.Promises {
		if promise.NeverCame > 0 && !outOfReach(report, promise) {
			t.Errorf("on seed %d, the message never came in %d breaches of %s", report.Seed, promise.NeverCame, promise.Rule)
		}
	}
	world := report.Run.World
	if back := returns(world); len(back) > 0 && stillOwes(report) && !t.Failed() {
		revived := lengthened(world)
		revived.Faults = append(struck(world), back...)
		wantNoneLost(t, run(t, revived))
	}
}

// outOfReach reports whether late messages never came only because their phones have since been cut off from all
// who have them, by a move or a fault, or have been wiped and got them under a new application.
func outOfReach(report *record.Report, promise judge.Promise) (some bool) {
	world := report.Run.World
	absences, back := judge.Absences(world), returns(world)
	absent := func(phone int) bool {
		return slices.ContainsFunc(absences[phone], func(s scenario.Span) bool { return s.From <= world.Duration() && s.To > world.Duration() })
	}
	for _, breach := range promise.Breaches {
		if slices.ContainsFunc(back, func(f scenario.Fault) bool { return f.Phone == breach.Phone }) {
			some = true
			continue
		}
		// Under the other rule, a message that was handed over before the wipe could be the one that is lost.
		some = some || promise.Rule == judge.Reach && slices.ContainsFunc(world.Faults, func(f scenario.Fault) bool {
			return f.Phone == breach.Phone && f.Kind == scenario.Wipe && f.At.Seconds() > breach.First.TimeS
		})
		piece, inPiece := []int32{int32(breach.Phone)}, map[int32]bool{int32(breach.Phone): true}
		for i := 0; i < len(piece); i++ {
			for _, near := range world.AppendNeighbours(nil, int(piece[i]), world.Duration()-time.Second) {
				if !inPiece[near] && !absent(int(near)) {
					piece, inPiece[near] = append(piece, near), true
				}
			}
		}
		for send := range world.Sends {
			if report.Run.Saves[send].Outcome != judge.Saved || report.HandedAt(breach.Phone, send) != scenario.Never {
				continue
			}
			if inPiece[int32(world.Sends[send].Phone)] || slices.ContainsFunc(piece, func(p int32) bool { return report.HandedAt(int(p), send) != scenario.Never }) {
				return false
			}
			some = some || len(world.Moves) > 0 || len(back) > 0
		}
	}
	return some
}

// runToTheEnd runs a world, which may be late. If that ends with a message still owed, it goes on for long enough to tell whether it is lost.
func runToTheEnd(t *testing.T, world *scenario.Scenario) *record.Report {
	t.Helper()
	report := run(t, world)
	wantOnlyBroken(t, report, judge.Reach, judge.NeverLost) // which has a deadline too
	if stillOwes(report) {
		wantNoneLost(t, run(t, lengthened(world)))
	}
	return report
}

// lateness is one draw of a world, which may be late but must be safe.
func lateness(world *scenario.Scenario) func(*testing.T, int64) error {
	return func(t *testing.T, draw int64) error { return runToTheEnd(t, redrawn(world, draw)).Err() }
}

// slowRelay ends with messages still owed to the last two of its three phones.
func slowRelay() *scenario.Scenario {
	world := scenario.New()
	world.DurationS, world.Phones = 70, []scenario.Phone{{X: 0, Cap: 4}, {X: 100, Cap: 4, MbitS: 0.1}, {X: 200, Cap: 4}}
	for range 200 {
		world.Sends = append(world.Sends, scenario.Send{At: 30 * time.Second, Kind: message.SOS, Bytes: 2000})
	}
	return world
}

func TestMessageThatIsCutOffWhileItIsLateIsNotTakenForLost(t *testing.T) {
	crashed, sailed, wiped := slowRelay(), slowRelay(), slowRelay()
	for _, kind := range []scenario.FaultKind{scenario.Crash, scenario.Wipe, scenario.Start} {
		wiped.Faults = append(wiped.Faults, scenario.Fault{At: 65 * time.Second, Phone: 2, Kind: kind})
	}
	crashed.Faults = []scenario.Fault{{At: 65 * time.Second, Phone: 1, Kind: scenario.Crash}}
	sailed.Moves = []scenario.Move{{At: 64 * time.Second, Phone: 2, X: 200}, {At: 66 * time.Second, Phone: 2, X: 900}}
	for _, world := range []*scenario.Scenario{crashed, sailed, wiped} {
		if runToTheEnd(t, world).Promises[0].NeverCame == 0 {
			t.Error("nothing was owed at the end, so this shows nothing")
		}
	}
	// Until it is lengthened, the relay still lacks messages that are within its reach.
	if report := run(t, sailed); outOfReach(report, report.Promises[0]) {
		t.Error("one phone that has left excuses another that has stayed")
	}
	farEnd := slowRelay()
	farEnd.Faults = []scenario.Fault{{At: 65 * time.Second, Phone: 2, Kind: scenario.Crash}}
	if report := run(t, farEnd); outOfReach(report, report.Promises[0]) {
		t.Error("one phone that is down excuses another that is up")
	}
}
