package hostile_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/lab/hostile"
	"floodlight.example/floodlight/internal/lab/judge"
	"floodlight.example/floodlight/internal/lab/record"
	"floodlight.example/floodlight/internal/lab/scenario"
	"floodlight.example/floodlight/internal/lab/sim"
	"floodlight.example/floodlight/internal/lab/worlds"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/support/draws"
)

const sosDeadlineS = 10

// village has a slower radio than a phone's, which keeps a stranger that fills it cheap to simulate.
func village(t *testing.T) *scenario.Scenario {
	t.Helper()
	options := worlds.Tidewater()
	options.Phones, options.PerSecond, options.DurationS, options.BoatShare = 60, 10, 75, 0
	options.Radio.DeviceMbitS = 4
	world, err := worlds.Valley(options)
	if err != nil {
		t.Fatal(err)
	}
	return world
}

func run(t *testing.T, world *scenario.Scenario, options sim.Options) *record.Report {
	t.Helper()
	report, err := sim.Run(t.Context(), world, options)
	if err != nil {
		t.Fatal(err)
	}
	return report
}

func withstand(t *testing.T, world *scenario.Scenario, request string) *record.Report {
	t.Helper()
	if err := hostile.Cast(world, request); err != nil {
		t.Fatal(err)
	}
	report := run(t, world, sim.Options{})
	if err := report.Err(); err != nil {
		t.Error(err)
	}
	if report.SOSMessages == 0 || report.SOSSpreadP99S >= sosDeadlineS {
		t.Errorf("%d SOS were measured, with a p99 of %.1f s", report.SOSMessages, report.SOSSpreadP99S)
	}
	return report
}

// The village has too few strangers to fill all of one phone's slots.
func TestPhoneEscapesFromFalseChildren(t *testing.T) {
	t.Parallel()
	options := worlds.Tidewater()
	options.Phones, options.LengthM, options.PerSecond, options.DurationS, options.BoatShare = 300, 900, 10, 80, 0
	world, err := worlds.Valley(options)
	if err != nil {
		t.Fatal(err)
	}
	withstand(t, world, "dangle")
}

// chain is three phones in a row, so that everything between the ends has to pass the stranger.
func chain(t *testing.T, behaviour string) *scenario.Scenario {
	t.Helper()
	world := scenario.New()
	world.DurationS, world.Radio.DeviceMbitS = 70, 1
	world.Phones = []scenario.Phone{{X: 0, Cap: 4}, {X: 100, Cap: 4, Behaviour: behaviour}, {X: 200, Cap: 4}}
	for i := range 20 {
		world.Sends = append(world.Sends, scenario.Send{At: time.Duration(10+i) * time.Second, Kind: message.SOS, Bytes: 100})
	}
	if err := world.Prepare(); err != nil {
		t.Fatal(err)
	}
	return world
}

func TestStrangersDoWhatTheirNamesSay(t *testing.T) {
	type seen struct {
		passed   int // of the 20 messages, to the far end
		held     int // there, with spam
		counters sim.Diagnostics
	}
	for way, check := range map[string]func(seen) bool{
		"":         func(s seen) bool { return s.passed == 20 && s.held == 20 },
		"alter":    func(s seen) bool { return s.held == 0 && s.counters.Counters.Invalid > 0 },
		"forge":    func(s seen) bool { return s.held == s.passed && s.counters.Counters.Invalid > 0 },
		"replay":   func(s seen) bool { return s.held == s.passed && s.counters.Counters.Duplicates > 20 },
		"swallow":  func(s seen) bool { return s.held == 0 && s.counters.Counters.Invalid == 0 },
		"tease":    func(s seen) bool { return s.held == 0 && s.counters.Counters.Pulled > 0 },
		"drip":     func(s seen) bool { return s.passed > 0 && s.counters.Counters.Pulled > 0 },
		"boast":    func(s seen) bool { return s.held == 0 && s.counters.Counters.Pulled > 100 },
		"squat":    func(s seen) bool { return s.held == 0 },
		"backdate": func(s seen) bool { return s.passed == 20 },
		"spam":     func(s seen) bool { return s.held > s.passed+100 },
	} {
		var s seen
		report := run(t, chain(t, way), sim.Options{Observe: func(v sim.View) { s.held = v.Store(2).Below(message.EndKey).Count }})
		for send := range 20 {
			if report.HandedAt(2, send) != scenario.Never {
				s.passed++
			}
		}
		if s.counters, _ = report.Diagnostics.(sim.Diagnostics); !check(s) {
			t.Errorf("%q: %+v", way, s)
		}
		// Nothing is owed through a stranger, but nothing false may be handed over.
		if !report.Kept {
			t.Errorf("%q: %v", way, report.Err())
		}
	}
}

func TestTheVerdictStillBindsHonestPhones(t *testing.T) {
	world := chain(t, "swallow")
	world.Phones[2].X = 50 // in range of the origin, and with no radio to speak of
	world.Radio.DialFailure = 1
	if err := world.Prepare(); err != nil {
		t.Fatal(err)
	}
	if report := run(t, world, sim.Options{}); report.Broken[judge.Reach] != 20 {
		t.Errorf("one honest phone lacks 20 messages, but the verdict is %v", report.Broken)
	}
}

func TestCast(t *testing.T) {
	for request, want := range map[string]int{
		"lure": 3, "lure:0.5": 30, "spam:1": 1, "lure:60": 60,
		"lure:61": 0, "lure:0": 0, "lure:-1": 0, "lure:1.5": 0, "lure:NaN": 0, "lure:Inf": 0, "lure:": 0, "sulk": 0, "": 0,
	} {
		world, got := village(t), 0
		err := hostile.Cast(world, request)
		for _, phone := range world.Phones {
			if !phone.Honest() {
				got++
			}
		}
		if got != want || (err == nil) != (want > 0) {
			t.Errorf("%q made %d strangers, not %d: %v", request, got, want, err)
		}
	}
}

func TestBehaviourIsPartOfAScenario(t *testing.T) {
	dir := t.TempDir()
	if err := chain(t, "sulk").Write(dir); err != nil {
		t.Fatal(err)
	}
	world, err := scenario.Read(dir)
	if err != nil {
		t.Fatal(err)
	}
	if _, err = sim.Run(t.Context(), world, sim.Options{}); err == nil || !strings.Contains(err.Error(), `phone 1: no behaviour is called "sulk"`) {
		t.Errorf("an unknown behaviour gave %v", err)
	}
}

// spammedRow is ten phones on a slow radio, and a stranger among them. Each of its links gets different messages, for as long as the run lasts.
func spammedRow(draw int64, way string) *scenario.Scenario {
	world := scenario.New()
	world.Seed += draw
	world.DurationS, world.Radio.DeviceMbitS = 130, 0.25
	for i := range 10 {
		world.Phones = append(world.Phones, scenario.Phone{X: float64(40 * i), Cap: 4})
	}
	world.Phones = append(world.Phones, scenario.Phone{X: 200, Cap: 7, Behaviour: way})
	for i := range 32 {
		world.Sends = append(world.Sends, scenario.Send{At: time.Duration(30+2*i) * time.Second, Phone: i % 10, Kind: message.SOS, Bytes: 100})
	}
	return world
}

func breachesIn(t *testing.T, world *scenario.Scenario) (breaches int, late error) {
	if err := world.Prepare(); err != nil {
		t.Fatal(err)
	}
	report := run(t, world, sim.Options{})
	breaches, late = report.Broken[judge.Reach], report.Err()
	if delete(report.Broken, judge.Reach); len(report.Broken) > 0 {
		t.Fatalf("more than reach was broken: %v", late)
	}
	if neverCame(report) > 0 {
		wantAllOnceSpamEnds(t, *world)
	}
	return breaches, late
}

func neverCame(report *record.Report) (count int) {
	for _, promise := range report.Promises {
		count += promise.NeverCame
	}
	return count
}

// wantAllOnceSpamEnds runs a world on with its strangers' radios off, to tell a message that is late from one that is lost.
func wantAllOnceSpamEnds(t *testing.T, world scenario.Scenario) {
	for i, phone := range world.Phones {
		if !phone.Honest() {
			world.Faults = append(slices.Clip(world.Faults), scenario.Fault{At: world.Duration(), Phone: i, Kind: scenario.RadioOff})
		}
	}
	world.DurationS += 300
	if err := world.Prepare(); err != nil {
		t.Fatal(err)
	}
	if count := neverCame(run(t, &world, sim.Options{})); count > 0 {
		t.Fatalf("on seed %d, a message has still not come in %d breaches, five minutes after the spam", world.Seed, count)
	}
}

// wantFewBreaches has 32 SOS, each with nine phones to reach. Where the flood buries them, every draw has over 40 breaches.
func wantFewBreaches(t *testing.T, way string) {
	t.Parallel()
	all := 0
	for _, breaches := range draws.Each(t, 10, func(t *testing.T, draw int64) int {
		breaches, _ := breachesIn(t, spammedRow(draw, way))
		return breaches
	}) {
		all += breaches
	}
	if t.Logf("ten draws have %d breaches", all); all > 100 {
		t.Error("that is too many")
	}
}

func TestLongFloodOfSpamDoesNotBuryHonestSOS(t *testing.T) { wantFewBreaches(t, "spam") }

func TestSpamUnderFewKeysDoesNotBuryHonestSOS(t *testing.T) { wantFewBreaches(t, "spam-few") }
