package node_test

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/lab/judge"
	"floodlight.example/floodlight/internal/lab/record"
	"floodlight.example/floodlight/internal/lab/scenario"
	"floodlight.example/floodlight/internal/lab/sim"
	"floodlight.example/floodlight/internal/mesh/credit"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/internal/support/draws"
)

func saysKept(t *testing.T, report *record.Report, leastSaved int) {
	t.Helper()
	if !report.Kept || report.Saved < leastSaved {
		t.Errorf("%d were saved, where %d fit; broken %v", report.Saved, leastSaved, report.Broken)
	}
}

func savedAtLeast(report *record.Report, least int) error {
	if report.Saved < least {
		return fmt.Errorf("%d were saved, where %d fit", report.Saved, least)
	}
	return nil
}

// usuallyKept runs a world of such nodes on 14 draws. None may be worse than late, so many may be late, and four
// may be late or save less than the least.
func usuallyKept(t *testing.T, mostLate int32, nodes sim.Factory, run func(t *testing.T, seed int64) (report *record.Report, leastSaved int)) {
	t.Parallel()
	var late atomic.Int32
	draws.Usually(t, 4, 14, func(t *testing.T, draw int64) error {
		report, leastSaved := run(t, draw+1)
		if err := lateAtWorst(t, report, nodes); err != nil {
			late.Add(1)
			return err
		}
		return savedAtLeast(report, leastSaved)
	})
	if late.Load() > mostLate {
		t.Errorf("%d draws broke reach, and %d may", late.Load(), mostLate)
	}
}

// lateAtWorst fails the test for any broken promise but reach, which it returns. What is still owed at the end
// must come in a longer run of the same nodes.
func lateAtWorst(t *testing.T, report *record.Report, nodes sim.Factory) error {
	t.Helper()
	if report.Kept {
		return nil
	}
	if len(report.Broken) != 1 || report.Broken[judge.Reach] == 0 {
		t.Errorf("broken: %v", report.Broken)
	}
	if stillOwes(report) {
		longer := *report.Run.World
		longer.DurationS += 120
		if again := simulate(t, &longer, sim.Options{Factory: nodes}); stillOwes(again) {
			t.Errorf("a message never came, and these are broken: %v", again.Broken)
		}
	}
	return fmt.Errorf("broken: %v", report.Broken)
}

func stillOwes(report *record.Report) bool {
	return slices.ContainsFunc(report.Promises, func(p judge.Promise) bool { return p.NeverCame > 0 })
}

func TestNarrowLineIsHalfFilledWithStatusThatArrivesInTime(t *testing.T) {
	const loadS, messageBytes = 60, 220
	for _, c := range []struct{ kbit, perSecond float64 }{{10, 20}, {20, 40}, {100, 200}} {
		t.Run(fmt.Sprint(c.kbit, " kbit"), func(t *testing.T) {
			usuallyKept(t, 2, untoldNodes(true), func(t *testing.T, seed int64) (*record.Report, int) {
				report, _ := overLines(t, twoLANs(seed, c.kbit, c.perSecond, loadS))
				return report, int(2 * c.kbit * 125 * loadS / messageBytes * 0.45)
			})
		})
	}
}

func TestNothingIsRefusedWhileANarrowLineHasRoom(t *testing.T) {
	onSeeds(t, func(t *testing.T, seed int64) {
		s := twoLANs(seed, 40, 14, 60)
		report, _ := overLines(t, s)
		saysKept(t, report, len(s.Sends))
	})
}

func TestStatusIsInTimeAfterAFullNarrowLineHasBroken(t *testing.T) {
	usuallyKept(t, 1, untoldNodes(true), func(t *testing.T, seed int64) (*record.Report, int) {
		report, _ := overLines(t, brokenFullLine(seed))
		return report, 300
	})
}

func brokenFullLine(seed int64) *scenario.Scenario {
	s := twoLANs(seed, 10, 20, 90)
	s.LongLinks[0].To = 50 * time.Second
	addLine(s, 0, 10, 52*time.Second)
	return s
}

func TestOneEndAloneIsHeldToWhatANarrowLineCarries(t *testing.T) {
	onSeeds(t, func(t *testing.T, seed int64) {
		s := twoLANs(seed, 50, 0, 60)
		pour(s, message.Status, 100, 60, 30, 60, 1, 2, 3)
		pour(s, message.Status, 2000, 60, 60, 90, 1, 2, 3)
		report, _ := overLines(t, s)
		saysKept(t, report, 450)
	})
}

// twoGroups has ten phones on Wi-Fi at each side of one on Bluetooth, which hears so many of each.
func twoGroups(seed int64, heard int, perSecond float64) *scenario.Scenario {
	const each, bridge = 10, 20
	s := crowd(2*each+1, 165)
	s.Seed, s.Phones[bridge].MbitS = seed, 0.1
	meet := func(a, b int) {
		s.Contacts = append(s.Contacts, scenario.Contact{Span: scenario.Span{To: time.Hour}, A: a, B: b})
	}
	for a := range 2 * each {
		for b := a + 1; b < (a/each+1)*each; b++ {
			meet(a, b)
		}
		if a%each < heard {
			meet(a, bridge)
		}
	}
	pour(s, message.Status, 200, perSecond, 40, 130, all(s)...)
	pour(s, message.SOS, 100, 0.5, 40, 130, all(s)...)
	return s
}

func TestTwoGroupsThatOneSlowPhoneJoinsKeepEveryPromise(t *testing.T) {
	for _, heard := range []int{1, 10} {
		for _, perSecond := range []float64{2, 20, 100} {
			t.Run(fmt.Sprintf("%d heard, %v a second", heard, perSecond), func(t *testing.T) {
				usuallyKept(t, 2, sim.Floodlight, func(t *testing.T, seed int64) (*record.Report, int) {
					s := twoGroups(seed, heard, perSecond)
					report, _ := finally(t, s, s.DurationS)
					return report, min(len(s.Sends), 450)
				})
			})
		}
	}
}

func TestRadioIsAsFastAsTheBestMediumThatHasALink(t *testing.T) {
	r := newRig(t, wifi)
	r.medium = 1
	for range 2 {
		r.link(wire.Child).bytesPerSecond = 12_500
	}
	if r.run(10 * time.Second); r.status().Rate > 20_000 || r.status().Links[0].PathRate != 0 {
		t.Errorf("with only Bluetooth, its status is %+v", r.status())
	}
	r.medium = 0
	fast := r.link(wire.Child)
	r.run(20 * time.Second)
	if s := r.status(); s.Rate < wifi/8 || s.Links[0].PathRate == 0 || s.Room == 0 || s.Room > 12_500/2 || s.Narrowest != credit.Air {
		t.Errorf("with Wi-Fi too, it is %+v", s)
	}
	fast.leave()
	if r.run(40 * time.Second); r.status().Rate > wifi/8/4 || r.status().Links[0].PathRate != 0 || r.status().Room != 0 {
		t.Errorf("without it again, it is %+v", r.status())
	}
}

// Without its rule the slow phone is the root on some of these draws, and would relay for all.
func TestSlowPhoneAmongFastOnesDoesNotStayTheRoot(t *testing.T) {
	t.Parallel()
	for seed := range int64(40) {
		s := twoGroups(seed, 10, 2)
		if _, statuses := finally(t, s, s.DurationS); statuses[20].Root {
			t.Errorf("on seed %d it is the root", seed)
		}
	}
}

func TestSlowRelayHasLessRoomWhileMessagesComeLate(t *testing.T) {
	room := func(late time.Duration) float64 {
		r := newRig(t, phoneBluetooth)
		var sides [2]*puppet
		for i := range sides {
			sides[i] = r.slowLink(wire.Child | wire.CaughtUp)
			sides[i].amend = func(a *wire.Advert) { a.Period, a.Exits = 4, 0 }
			sides[i].say(wire.TypeFlow, []byte{byte(wire.FlowRate), wire.EncodeRate(wifi / 8)})
		}
		r.crawl(40 * time.Second)
		for range 120 {
			sides[0].out = wire.AppendMessage(sides[0].out, late, r.message(message.Status, 100).Raw)
			r.crawl(250 * time.Millisecond)
		}
		return r.status().Room
	}
	if prompt, late := room(0), room(12*time.Second); prompt < 1000 || late == 0 || late > prompt/2 {
		t.Errorf("it has room for %.0f bytes a second, and %.0f while they come 12 s late", prompt, late)
	}
}
