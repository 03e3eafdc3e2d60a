package node_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/lab/record"
	"floodlight.example/floodlight/internal/lab/scenario"
	"floodlight.example/floodlight/internal/lab/sim"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/node"
	"floodlight.example/floodlight/internal/support/draws"
)

// These run whole meshes in virtual time, on radios that are not what they say.

// crowd is phones that are all in range of each other.
func crowd(phones int, durationS float64) *scenario.Scenario {
	s := row(phones, durationS)
	for i := range s.Phones {
		s.Phones[i].X = float64(i)
	}
	return s
}

// pour has some phones send at random times, at a rate for them all.
func pour(s *scenario.Scenario, kind message.Kind, bodyBytes int, perSecond, fromS, toS float64, phones ...int) {
	random := rand.New(rand.NewPCG(uint64(s.Seed), uint64(len(s.Sends))))
	for at := fromS; at < toS; at += random.ExpFloat64() / perSecond {
		s.Sends = append(s.Sends, scenario.Send{At: scenario.Seconds(at), Phone: phones[random.IntN(len(phones))], Kind: kind, Bytes: bodyBytes})
	}
}

func all(s *scenario.Scenario) (phones []int) {
	for phone := range s.Phones {
		phones = append(phones, phone)
	}
	return phones
}

// tell has every node believe in a rate that its radio does not have.
func tell(s *scenario.Scenario, trueMbitS, toldMbitS float64) {
	for i := range s.Phones {
		s.Phones[i].MbitS = trueMbitS
	}
	s.Radio.DeviceMbitS = toldMbitS
}

// finally runs a world, and returns each node's last status too.
func finally(t *testing.T, s *scenario.Scenario, atS float64) (*record.Report, []node.Status) {
	t.Helper()
	statuses := make([]node.Status, len(s.Phones))
	report := simulate(t, s, sim.Options{Observe: func(view sim.View) {
		for phone := range statuses {
			if n, now := view.Node(phone); n != nil && view.Now <= scenario.Seconds(atS) {
				statuses[phone] = n.Status(now)
			}
		}
	}})
	t.Logf("saved %d, refused %d; spread p99 %.2f s, SOS %.2f s; %.1f slots a phone; broken %v",
		report.Saved, report.Refused, report.SpreadP99S, report.SOSSpreadP99S, report.SlotsPerPhone, report.Broken)
	return report, statuses
}

func onSeeds(t *testing.T, test func(t *testing.T, seed int64)) {
	t.Parallel()
	seeds := int64(3)
	if testing.Short() {
		seeds = 1
	}
	for seed := range seeds {
		t.Run("", func(t *testing.T) {
			t.Parallel()
			test(t, seed+1)
		})
	}
}

// On about one draw in ten it is slow to fill, and the first messages wait some seconds.
func TestLongFatPathIsFilled(t *testing.T) {
	t.Parallel()
	draws.Usually(t, 6, 20, func(t *testing.T, draw int64) error {
		s := crowd(2, 100)
		s.Seed, s.Radio.LatencyMS, s.Radio.HiddenBufferBytes = draw+1, 300, 1<<20
		tell(s, 10, 100)
		pour(s, message.Status, 1000, 200, 30, 70, 0)
		report, _ := finally(t, s, 100)
		if !report.Kept || report.Refused > 0 {
			t.Error("a fifth of the path is more than it carries")
		}
		if report.SpreadP99S > 3 {
			return fmt.Errorf("its p99 is %.1f s", report.SpreadP99S)
		}
		return nil
	})
}

func TestOverloadIsRefusedWhateverTheRadioSays(t *testing.T) {
	for name, change := range map[string]func(*scenario.Scenario){
		"as it is":      func(*scenario.Scenario) {},
		"told too much": func(s *scenario.Scenario) { tell(s, 1.4, 14) },
		"told too few":  func(s *scenario.Scenario) { tell(s, 1.4, 0.14) },
		"hidden buffer": func(s *scenario.Scenario) { s.Radio.HiddenBufferBytes = 256 << 10 },
	} {
		t.Run(name, func(t *testing.T) {
			onSeeds(t, func(t *testing.T, seed int64) {
				s := row(12, 140)
				for i := range s.Phones {
					s.Phones[i].X /= 2
				}
				s.Seed, s.Radio.DeviceMbitS = seed, 1.4
				change(s)
				pour(s, message.Status, 1000, 200, 30, 100, all(s)...) // three times what fits
				pour(s, message.SOS, 300, 2, 30, 100, all(s)...)
				if report, _ := finally(t, s, 140); !report.Kept || report.Saved < 2500 || report.SOSSpreadP99S > 2.5 {
					t.Error("too little was saved, or something was late")
				}
			})
		})
	}
}

func TestRunawayIsRefusedBeforeAnyoneElse(t *testing.T) {
	onSeeds(t, func(t *testing.T, seed int64) {
		s := crowd(20, 130)
		s.Seed, s.Radio.DeviceMbitS = seed, 1.4
		pour(s, message.Status, 1000, 200, 30, 100, 0)
		pour(s, message.Status, 300, 10, 30, 100, all(s)[1:]...)
		report, statuses := finally(t, s, 130)
		if !report.Kept || report.Refused == 0 || statuses[0].Refused != uint64(report.Refused) {
			t.Errorf("the runaway had %d of the refusals", statuses[0].Refused)
		}
	})
}

// slowPhoneMisses is what may go wrong beside a hopelessly slow phone.
type slowPhoneMisses struct{ late, refused error }

func besideAHopelesslySlowPhone(t *testing.T, draw int64) (m slowPhoneMisses) {
	s := crowd(5, 130)
	s.Seed, s.Radio.DeviceMbitS, s.Radio.HiddenBufferBytes, s.Phones[4].MbitS = draw+1, 4, 64<<10, 0.064
	pour(s, message.Status, 300, 200, 20, 130, 0, 1, 2, 3) // over a tenth of their radios
	pour(s, message.SOS, 3, 1, 30, 100, 0)
	report, statuses := finally(t, s, 120)
	if !statuses[4].CatchingUp {
		t.Error("the slow phone says that it is current")
	}
	if report.SOSSpreadP99S > 20 || statuses[4].Received < 500 {
		m.late = fmt.Errorf("SOS took %.1f s, and the slow phone has %d messages", report.SOSSpreadP99S, statuses[4].Received)
	}
	if report.Refused > 0 {
		m.refused = fmt.Errorf("%d status were refused", report.Refused)
	}
	return m
}

func TestHopelesslySlowPhoneGetsSOSAndSaysThatItIsBehind(t *testing.T) {
	most, count := 8, 24
	if t.Parallel(); testing.Short() {
		most, count = 3, 4
	}
	var late, refused []error
	for _, m := range draws.Each(t, count, besideAHopelesslySlowPhone) {
		late, refused = append(late, m.late), append(refused, m.refused)
	}
	draws.Few(t, 1, late)
	draws.Few(t, most, refused)
}

func TestSlowPhonesBecomeLeaves(t *testing.T) {
	t.Parallel()
	draws.Usually(t, 2, 9, func(t *testing.T, draw int64) error {
		s := crowd(60, 80)
		s.Seed = draw + 1
		for phone := 0; phone < len(s.Phones); phone += 5 {
			s.Phones[phone].MbitS = 2.5
		}
		pour(s, message.Status, 300, 20, 30, 50, all(s)...)
		_, statuses := finally(t, s, 50)
		children := 0
		for phone := 0; phone < len(s.Phones); phone += 5 {
			for _, l := range statuses[phone].Links {
				if l.Eager && !l.Parent && !statuses[phone].Root {
					children++
				}
			}
		}
		if children > 2 { // twelve phones would have about twelve
			return fmt.Errorf("the slow phones have %d children", children)
		}
		return nil
	})
}

func TestStallsCostNoLinks(t *testing.T) {
	onSeeds(t, func(t *testing.T, seed int64) {
		run := func(stallS float64) *record.Report {
			s := row(60, 120)
			for i := range s.Phones {
				s.Phones[i].X /= 6
			}
			s.Seed, s.Processor = seed, scenario.Processor{StallS: stallS, StallEveryS: 10}
			pour(s, message.Status, 300, 30, 10, 90, all(s)...)
			report, _ := finally(t, s, 120)
			return report
		}
		if calm, stalling := run(0), run(0.5); !stalling.Kept || stalling.SlotsPerPhone > 1.5*calm.SlotsPerPhone || stalling.SpreadP99S > calm.SpreadP99S+2 {
			t.Error("stalls cost much more than their own length")
		}
	})
}

func TestFloodDoesNotBuryAnSOSThatWasMissed(t *testing.T) {
	onSeeds(t, func(t *testing.T, seed int64) {
		const flooder, relay, returner, honest = 0, 1, 2, 3
		s := crowd(4, 75)
		s.Seed, s.Radio.DeviceMbitS, s.Phones[returner].MbitS = seed, 8, 2
		for _, phone := range []int{flooder, returner, honest} {
			s.Contacts = append(s.Contacts, scenario.Contact{Span: scenario.Span{To: 75 * time.Second}, A: relay, B: phone})
		}
		pour(s, message.SOS, 100, 1000, 5, 75, flooder)
		strike(s, 10, returner, scenario.Crash)
		s.Sends = append(s.Sends, scenario.Send{At: 12 * time.Second, Phone: honest, Kind: message.SOS, Bytes: 50})
		strike(s, 55, returner, scenario.Start)
		var call message.Key
		came := false
		simulate(t, s, sim.Options{Observe: func(view sim.View) {
			if view.Now == 13*time.Second {
				for _, key := range view.Store(honest).KeysBelow(message.EndKey, 1<<20, nil) {
					if len(view.Store(honest).Get(key).Body()) == 50 {
						call = key
					}
				}
			}
			came = came || view.Now > 55*time.Second && view.Store(returner).Has(call)
		}})
		if !came {
			t.Error("the honest SOS had not come 20 s after the return")
		}
	})
}
