package node_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/lab/record"
	"floodlight.example/floodlight/internal/lab/scenario"
	"floodlight.example/floodlight/internal/lab/sim"
	"floodlight.example/floodlight/internal/mesh/credit"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/internal/support/draws"
	"floodlight.example/floodlight/internal/support/knownbug"
)

const slowPhone = 4

// busyRow is nine phones in a row, which send 200 messages a second from 15 s to 40 s. The middle one has a share of a core.
func busyRow(share, apartM float64) *scenario.Scenario {
	s, random := scenario.New(), rand.New(rand.NewPCG(1, 2))
	s.DurationS, s.Radio.LinkMeanLifeS = 75, 0
	for i := range 9 {
		s.Phones = append(s.Phones, scenario.Phone{X: apartM * float64(i), Cap: 5, Role: scenario.Resident})
	}
	s.Phones[slowPhone].CPU = share
	for i := range 5000 {
		s.Sends = append(s.Sends, scenario.Send{
			At: 15*time.Second + time.Duration(i)*5*time.Millisecond, Phone: (slowPhone + 1 + random.IntN(8)) % 9,
			Kind: message.Kind(random.IntN(5) / 4), Bytes: 60 + random.IntN(700),
		})
	}
	return s
}

// runRow also fails if the slow phone says that it is up to date while it lacks ten seconds of messages, or if another lacks two.
func runRow(t *testing.T, s *scenario.Scenario, othersWait bool) *record.Report {
	t.Helper()
	must(t, s.Prepare())
	report, err := sim.Run(t.Context(), s, sim.Options{Observe: func(view sim.View) {
		held := func(phone int) int { return view.Store(phone).Below(message.EndKey).Count }
		most := max(held(0), held(8))
		if n, now := view.Node(slowPhone); held(slowPhone) < most-2000 && !n.Status(now).CatchingUp {
			t.Errorf("at %v it has %d of %d messages, and says that it is up to date", view.Now, held(slowPhone), most)
		}
		if least := min(held(0), held(8)); least < most-400 && !othersWait {
			t.Errorf("at %v one end of the row has %d messages, and the other %d", view.Now, least, most)
		}
	}})
	must(t, err)
	return report
}

func TestThrottledPhoneKeepsUpOnHalfOfWhatItWouldUse(t *testing.T) {
	t.Parallel()
	r := runRow(t, busyRow(0.0115, 25), false)
	if r.Err() != nil || r.Refused != 0 || r.SaveP99S > 0.5 || r.SpreadP99S > 5 || r.SOSSpreadP99S > 3 {
		t.Errorf("%d refused; at p99 a save takes %v s, a message %v and an SOS %v: %v", r.Refused, r.SaveP99S, r.SpreadP99S, r.SOSSpreadP99S, r.Err())
	}
}

func TestPhoneThatCannotKeepUpHasEachSOSInTimeAndTheRestLater(t *testing.T) {
	t.Parallel()
	s := busyRow(0.005, 25)
	s.DurationS = 130
	r := runRow(t, s, false)
	if r.Refused != 0 || r.SaveP99S > 0.5 || r.SOSSpreadP99S > 4 || r.Coverage != 1 {
		t.Errorf("%d refused; at p99 a save takes %v s and an SOS %v; the coverage is %v", r.Refused, r.SaveP99S, r.SOSSpreadP99S, r.Coverage)
	}
}

func TestPhoneThatHardlyRunsHoldsUpNobody(t *testing.T) {
	t.Parallel()
	s := busyRow(0.0008, 25)
	must(t, s.Prepare())
	r, err := sim.Run(t.Context(), s, sim.Options{Observe: func(view sim.View) {
		ends := [...]int{view.Store(0).Below(message.EndKey).Count, view.Store(8).Below(message.EndKey).Count}
		if max(ends[0], ends[1]) > min(ends[0], ends[1])+400 {
			t.Errorf("at %v the ends of the row have %d messages", view.Now, ends)
		}
	}})
	if must(t, err); r.Refused != 0 || r.SaveP99S > 0.5 {
		t.Errorf("%d refused, and at p99 a save takes %v s", r.Refused, r.SaveP99S)
	}
}

func TestThrottledPhoneThatIsTheOnlyWayStillRelays(t *testing.T) {
	t.Parallel()
	r := runRow(t, busyRow(0.012, 90), true)
	if r.Err() != nil || r.SOSSpreadP99S > 5 {
		t.Errorf("at p99 an SOS takes %v s: %v", r.SOSSpreadP99S, r.Err())
	}
}

func TestStatusIsRefusedInTimeForAThrottledPhoneThatIsTheOnlyWay(t *testing.T) {
	t.Parallel()
	draws.AtMost(t, 1, 4, func(t *testing.T, draw int64) error {
		s := busyRow(0.005, 90)
		s.Seed = draw
		r := runRow(t, s, true)
		if must(t, r.Err()); r.Refused == 0 || r.SpreadP99S > 15 || r.SOSSpreadP99S > 5 {
			return fmt.Errorf("%d refused, and at p99 a message takes %v s and an SOS %v", r.Refused, r.SpreadP99S, r.SOSSpreadP99S)
		}
		return nil
	})
}

func TestStatusIsSavedAgainOnceAThrottledPhoneHasItsCPU(t *testing.T) {
	r, parent, _ := throttledLeaf(t)
	r.link(wire.Child | wire.CaughtUp)
	for range 25 {
		parent.pushAged(20, 4*time.Second)
		r.stumble(parent, step)
	}
	if r.status().Room == 0 || r.status().Narrowest != credit.Processor {
		t.Fatalf("it tells of room for %v bytes a second, for the cause %v", r.status().Room, r.status().Narrowest)
	}
	if r.runLate(parent, time.Minute, 0); r.status().Room != 0 {
		t.Errorf("it still tells of room for %v bytes a second", r.status().Room)
	}
}

// roomOfRelay is what a throttled relay tells of, once its status has come 4 s late for a while, beside some old messages.
func roomOfRelay(t *testing.T, onlyWay bool, old int) float64 {
	r, parent, child := throttledRelay(t)
	if onlyWay {
		child.amend = func(a *wire.Advert) { a.Exits = 0 }
	}
	for round := range 30 {
		parent.pushAged(20*min(round/5, 1), 4*time.Second)
		parent.pushAged(old, wire.MaxAge)
		r.stumble(parent, step)
	}
	return r.status().Room
}

func TestThrottledRelayReportsRoomOnlyAsTheOnlyWay(t *testing.T) {
	if only, among := roomOfRelay(t, true, 0), roomOfRelay(t, false, 0); only == 0 || among != 0 {
		t.Errorf("it tells of room for %v bytes a second as the only way, and for %v among its like", only, among)
	}
}

func TestRelayThatIsBusyWithBacklogReportsNoRoom(t *testing.T) {
	if room := roomOfRelay(t, true, 60); room != 0 {
		t.Errorf("it tells of room for %v bytes a second", room)
	}
}

func TestKnownBugSurgeIsLateBehindAThrottledPhoneThatSOSNearlyFill(t *testing.T) {
	t.Parallel()
	s := busyRow(0.003, 90)
	must(t, s.Prepare())
	r, err := sim.Run(t.Context(), s, sim.Options{})
	must(t, err)
	knownbug.Shows(t, r.Err())
}

func TestThrottledPhoneWithOneLinkHasEachSOSInTime(t *testing.T) {
	t.Parallel()
	s := busyRow(0.005, 25)
	s.Phones[slowPhone].X, s.Phones[slowPhone].Cap, s.DurationS = -110, 1, 130
	if r := runRow(t, s, false); r.Refused != 0 || r.SOSSpreadP99S > 4 || r.Coverage != 1 {
		t.Errorf("%d refused; at p99 an SOS takes %v s; the coverage is %v", r.Refused, r.SOSSpreadP99S, r.Coverage)
	}
}

func TestKnownBugPhoneThatCannotKeepUpLacksStatusForAMinute(t *testing.T) {
	t.Parallel()
	s := busyRow(0.005, 25)
	s.DurationS = 130
	knownbug.Shows(t, runRow(t, s, false).Err())
}

func TestKnownBugNeighbourhoodOfThrottledRelaysMakesStatusLateAndRefused(t *testing.T) {
	t.Parallel()
	knownbug.Shows(t, draws.FirstMiss(t, 24, func(t *testing.T, draw int64) error {
		s := busyRow(0.003, 40)
		s.Seed = draw
		for _, phone := range []int{slowPhone - 1, slowPhone + 1, slowPhone + 2} {
			s.Phones[phone].CPU = 0.003
		}
		s.Sends = slices.DeleteFunc(s.Sends, func(send scenario.Send) bool { return s.Phones[send.Phone].CPU > 0 })
		must(t, s.Prepare())
		r, err := sim.Run(t.Context(), s, sim.Options{})
		if must(t, err); r.Refused == 0 {
			return nil
		}
		return r.Err()
	}))
}
