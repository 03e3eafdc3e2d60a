package judge_test

import (
	"slices"
	"strings"
	"testing"

	"floodlight.example/floodlight/internal/lab/judge"
	"floodlight.example/floodlight/internal/lab/record"
	"floodlight.example/floodlight/internal/lab/scenario"
	"floodlight.example/floodlight/internal/mesh/message"
)

func TestReach(t *testing.T) {
	contacts := func(s *stage, last ...scenario.Span) {
		delete(s.handedS, 4)
		for phone := range 3 {
			s.world.Contacts = append(s.world.Contacts, scenario.Contact{Span: scenario.Span{To: at(150)}, A: phone, B: phone + 1})
		}
		for _, span := range last {
			s.world.Contacts = append(s.world.Contacts, scenario.Contact{Span: span, A: 4, B: 3})
		}
	}
	try(t, []trial{
		{"a sound run", func(*stage) {}, nil},
		{"never handed over", func(s *stage) { delete(s.handedS, 4) }, broken{judge.Reach: 1}},
		{"not even at the origin", func(s *stage) { delete(s.handedS, 0) }, broken{judge.Reach: 1}},
		{"at a phone that is not watched", func(s *stage) { s.watch = 2; delete(s.handedS, 3) }, broken{judge.Reach: 1}},
		{"at the last moment", func(s *stage) { s.handedS[4] = 71 }, nil},
		{"a moment late", func(s *stage) { s.handedS[4] = 71.000001 }, broken{judge.Reach: 1}},
		{"held, but never crashed", func(s *stage) {
			delete(s.handedS, 4)
			s.more = func(r *record.Recorder) { r.Held(4, sosID) }
		}, broken{judge.Reach: 1}},
		{"behind a relay that keeps freezing", func(s *stage) {
			s.handedS = map[int]float64{0: 41, 1: 42}
			s.faults(2, 50, scenario.Pause, scenario.Resume)
			s.faults(2, 100, scenario.Pause, scenario.Resume)
		}, nil},
		{"behind a stranger", func(s *stage) {
			s.handedS, s.world.Phones[2].Behaviour = map[int]float64{0: 41, 1: 42}, "swallow"
		}, nil},
		{"steady for just the last minute", func(s *stage) {
			delete(s.handedS, 4)
			s.faults(4, 30, scenario.RadioOff)
			s.faults(4, 90, scenario.RadioOn)
		}, broken{judge.Reach: 1}},
		{"steady for a moment less", func(s *stage) {
			delete(s.handedS, 4)
			s.faults(4, 30, scenario.RadioOff)
			s.faults(4, 90.001, scenario.RadioOn)
		}, nil},
		{"steps out of range between whole seconds", func(s *stage) {
			delete(s.handedS, 4)
			for _, t := range []float64{50, 100} {
				s.move(4, t+0.2, 400, 0)
				s.move(4, t+0.5, 421, 0)
				s.move(4, t+0.8, 400, 0)
			}
		}, nil},
		{"walks to the very edge", func(s *stage) { delete(s.handedS, 4); s.move(4, 30, 420, 0) }, broken{judge.Reach: 1}},
		{"jumps away at the deadline", func(s *stage) { delete(s.handedS, 4); s.move(4, 71, 400, 0); s.move(4, 71, 900, 0) }, nil},
		{"contacts that touch are one", func(s *stage) {
			contacts(s, scenario.Span{From: at(45), To: at(90)}, scenario.Span{To: at(45)})
		}, broken{judge.Reach: 1}},
		{"contacts with a gap are not", func(s *stage) {
			contacts(s, scenario.Span{From: at(45.001), To: at(90)}, scenario.Span{To: at(45)})
		}, nil},
		{"late in a run of hours", func(s *stage) {
			s.world.DurationS = 9000
			s.faults(4, 30, scenario.RadioOff)
			s.faults(4, 8000, scenario.RadioOn)
			s.handedS[4] = 8061
		}, broken{judge.Reach: 1}},
	})
}

func TestNeverLost(t *testing.T) {
	again := func(phone int, tS float64) func(*record.Recorder) {
		return func(r *record.Recorder) { r.Handed(phone, at(tS), sosID, r.Body(0)) }
	}
	// skip has phone 3 crash, and never hand over some further messages.
	skip := func(s *stage, skipped int, held bool) {
		s.world.Sends = slices.Repeat(s.world.Sends, 1+skipped)
		s.faults(3, 50, scenario.Crash, scenario.Start)
		s.more = func(r *record.Recorder) {
			for send := 1; send <= skipped; send++ {
				id := message.ID{1, byte(send), byte(send >> 8)}
				if r.Saved(send, at(41), id); held {
					r.Held(3, id)
				}
				for _, phone := range []int{0, 1, 2, 4} {
					r.Handed(phone, at(45), id, r.Body(send))
				}
			}
		}
	}
	try(t, []trial{
		{"the origin forgets in a crash", func(s *stage) {
			clear(s.handedS)
			s.faults(0, 41, scenario.Crash, scenario.Start)
		}, broken{judge.NeverLost: 5}},
		{"a wipe releases the origin", func(s *stage) {
			clear(s.handedS)
			s.faults(0, 41, scenario.Crash, scenario.Wipe, scenario.Start)
		}, nil},
		{"so does a restore", func(s *stage) {
			clear(s.handedS)
			s.faults(0, 10, scenario.Backup)
			s.faults(0, 41, scenario.Crash, scenario.Restore, scenario.Start)
		}, nil},
		{"the origin is gone, but a relay had it", func(s *stage) {
			delete(s.handedS, 4)
			s.faults(0, 45, scenario.RadioOff)
		}, broken{judge.NeverLost: 1}},
		{"the origin is gone, and nobody had it", func(s *stage) {
			s.handedS = map[int]float64{0: 41}
			s.faults(0, 45, scenario.RadioOff)
		}, nil},
		{"a wiped phone does not get history back", func(s *stage) {
			s.faults(3, 50, scenario.Crash, scenario.Wipe, scenario.Start)
		}, broken{judge.NeverLost: 1}},
		{"a wiped phone gets it back", func(s *stage) {
			s.faults(3, 50, scenario.Crash, scenario.Wipe, scenario.Start)
			s.more = again(3, 60)
		}, nil},
		{"a crash skips it, and it is on the disk", func(s *stage) {
			delete(s.handedS, 3)
			s.faults(3, 44, scenario.Crash, scenario.Start)
			s.more = func(r *record.Recorder) { r.Held(3, sosID) }
		}, nil},
		{"a crash skips it, and it is not", func(s *stage) {
			delete(s.handedS, 3)
			s.faults(3, 44, scenario.Crash, scenario.Start)
		}, broken{judge.NeverLost: 1}},
		{"a crash skips more than one batch", func(s *stage) { skip(s, 260, true) }, broken{judge.NeverLost: 4}},
		{"a crash skips a batch, and the disk is wiped later", func(s *stage) {
			skip(s, 256, false)
			s.faults(3, 149, scenario.Crash, scenario.Wipe)
		}, nil},
		{"a later wipe excuses no more than that", func(s *stage) {
			skip(s, 260, false)
			s.faults(3, 149, scenario.Crash, scenario.Wipe)
		}, broken{judge.NeverLost: 4}},
		{"a restored phone is handed it again", func(s *stage) {
			s.faults(3, 10, scenario.Backup)
			s.faults(3, 50, scenario.Crash, scenario.Restore, scenario.Start)
			s.more = again(3, 60)
		}, broken{judge.AtMostOnce: 1}},
	})
}

func TestAtMostOnce(t *testing.T) {
	also := func(more func(r *record.Recorder)) func(*stage) { return func(s *stage) { s.more = more } }
	unanswered := func(s *stage) {
		s.outcome = judge.Unknown
		s.faults(0, 41.5, scenario.Crash, scenario.Start)
	}
	try(t, []trial{
		{"twice", also(func(r *record.Recorder) { r.Handed(1, at(99), sosID, r.Body(0)) }), broken{judge.AtMostOnce: 1}},
		{"forged", also(func(r *record.Recorder) { r.Handed(1, at(99), message.ID{7}, r.Body(0)) }), broken{judge.AtMostOnce: 1}},
		{"altered", func(s *stage) {
			delete(s.handedS, 2)
			s.more = func(r *record.Recorder) { r.Handed(2, at(43), sosID, []byte("other")) }
		}, broken{judge.AtMostOnce: 1}},
		{"altered at the first phone to report", func(s *stage) {
			clear(s.handedS)
			s.more = func(r *record.Recorder) {
				r.Handed(4, at(43), sosID, []byte("other"))
				for phone := range 4 {
					r.Handed(phone, at(44), sosID, r.Body(0))
				}
			}
		}, broken{judge.AtMostOnce: 1}},
		{"two saves share an id", func(s *stage) {
			s.world.Sends = append(s.world.Sends, scenario.Send{At: at(140), Bytes: 5})
			s.handedS = nil
			s.faults(0, 50, scenario.Crash)
			s.more = func(r *record.Recorder) { r.Saved(1, at(140), sosID) }
		}, broken{judge.AtMostOnce: 1}},
		{"a send with no answer may turn up", unanswered, nil},
		{"but under one id only", func(s *stage) {
			unanswered(s)
			s.more = func(r *record.Recorder) { r.Handed(1, at(50), message.ID{0xbb}, r.Body(0)) }
		}, broken{judge.AtMostOnce: 1}},
		{"and only once", func(s *stage) {
			unanswered(s)
			s.more = func(r *record.Recorder) { r.Handed(1, at(50), sosID, r.Body(0)) }
		}, broken{judge.AtMostOnce: 1}},
		{"a refused send may not", func(s *stage) {
			s.outcome, s.world.Sends[0].Kind = judge.Refused, message.Status
		}, broken{judge.AtMostOnce: 5}},
	})
}

func TestLinks(t *testing.T) {
	also := func(more func(r *record.Recorder)) func(*stage) { return func(s *stage) { s.more = more } }
	try(t, []trial{
		{"two to one peer", also(func(r *record.Recorder) { link(r, at(9), 1, 2, 50) }), broken{judge.Links: 1}},
		{"a dial beside a link", also(func(r *record.Recorder) { r.Link(1, at(9), 2, 50, record.Slot) }), nil},
		{"a new link in the instant that the old one ends", also(func(r *record.Recorder) {
			r.Link(1, at(9), 2, 2, record.Free)
			link(r, at(9), 1, 2, 50)
		}), nil},
		{"over the cap for an instant", also(func(r *record.Recorder) {
			r.Link(1, at(9), 2, 50, record.Slot)
			r.Link(1, at(9), 0, 51, record.Slot)
			r.Link(1, at(9), 2, 50, record.Free)
		}), broken{judge.Links: 1}},
		{"up with no slot", also(func(r *record.Recorder) {
			r.Link(1, at(9), 2, 2, record.Free)
			r.Link(1, at(9), 2, 50, record.Up)
		}), broken{judge.Plausible: 1}},
		{"out of range", also(func(r *record.Recorder) { link(r, at(9), 0, 4, 50) }), broken{judge.Plausible: 1}},
	})
}

func TestRefusals(t *testing.T) {
	try(t, []trial{
		{"an SOS is refused", func(s *stage) { s.outcome, s.handedS = judge.Refused, nil }, broken{judge.Refusals: 1}},
		{"an SOS waits five seconds", func(s *stage) { s.savedS = 45 }, nil},
		{"an SOS waits longer", func(s *stage) { s.savedS = 45.01 }, broken{judge.Refusals: 1}},
		{"an SOS is never answered", func(s *stage) { s.outcome = judge.Unknown }, broken{judge.Refusals: 1}},
		{"its phone froze", func(s *stage) { s.savedS = 46; s.faults(0, 44.5, scenario.Pause, scenario.Resume) }, nil},
	})
	s := newStage()
	s.world.Sends[0].Kind, s.savedS = message.Status, 71
	if report := s.judge(t); report.Refused != 1 || !report.Kept {
		t.Errorf("a stalled status: refused = %d, %v; want it counted, and no promise broken", report.Refused, report.Err())
	}
}

func TestImpossibleRecords(t *testing.T) {
	want := broken{judge.Plausible: 1}
	airtime := func(phone int, sent, received int64) func(*stage) {
		return func(s *stage) { s.more = func(r *record.Recorder) { r.Airtime(phone, sent, received) } }
	}
	try(t, []trial{
		{"before the send", func(s *stage) { s.handedS[1] = 39 }, want},
		{"faster than the radio", func(s *stage) { s.world.Radio.LatencyMS, s.handedS[4] = 500, 40.1 }, want},
		{"while crashed", func(s *stage) { s.faults(4, 20, scenario.Crash) }, want},
		{"with no link yet", func(s *stage) { s.world.Sends[0].At, s.savedS, s.handedS[1] = 0, 0, 0.5; s.world.DurationS = 50 }, want},
		{"more airtime than exists", airtime(1, 1e9, 0), want},
		{"more handed than received", airtime(1, 0, -199_950), want},
		{"more received than sent", airtime(1, 0, 100_000), want},
	})
}

func TestViolationsAreNamed(t *testing.T) {
	s := newStage()
	s.handedS[3] = 80
	report := s.judge(t)
	got := report.Promises[0].Examples
	if len(got) != 1 || got[0].Phone != 3 || got[0].TimeS != 71 || got[0].Message != sosID.String() {
		t.Fatalf("examples = %+v, want phone 3 and the SOS at 71 s", got)
	}
	var printed strings.Builder
	if err := report.Print(&printed); err != nil {
		t.Fatal(err)
	}
	for _, want := range []string{"BROKEN  Reach", got[0].Text, "it came at 80 s", "kept    Links", "Interference"} {
		if !strings.Contains(printed.String(), want) {
			t.Errorf("the verdict lacks %q:\n%s", want, printed.String())
		}
	}
}

func TestFigures(t *testing.T) {
	s := newStage()
	s.watch = 3
	s.faults(4, 30, scenario.RadioOff)
	s.faults(4, 80, scenario.RadioOn)
	s.handedS[2], s.handedS[4] = 47, 82.5
	report := s.judge(t)

	// Phone 4 is away, so the spread ends at phone 2, three hops cover the rest, and only 0 and 3 are watched.
	all := judge.Figures{
		SpreadMessages: 1, SOSMessages: 1, SpreadP50S: 7, SpreadP99S: 7, SpreadMaxS: 7, SOSSpreadP99S: 7, FloorP99S: 0.036,
		HealReturns: 1, HealP99S: 2.5, SOSHealP99S: 2.5, Coverage: 1, CoveragePairs: 5, AirtimeRatio: 2500,
	}
	watched := judge.Figures{
		SpreadMessages: 1, SOSMessages: 1, SpreadP50S: 4, SpreadP99S: 4, SpreadMaxS: 4, SOSSpreadP99S: 4, FloorP99S: 0.036,
		Coverage: 1, CoveragePairs: 2, AirtimeRatio: 4000,
	}
	if report.Figures != all || report.Watched != watched {
		t.Errorf("all phones: %+v\nwant        %+v\nwatched: %+v\nwant     %+v", report.Figures, all, report.Watched, watched)
	}
	if spread := report.Spreads[0]; spread.All.LastPhone != 2 || spread.Watched.LastPhone != 3 {
		t.Errorf("spread = %+v, want phones 2 and 3 last", spread)
	}
	if report.SlotsPerPhone != 1.6 || report.SaveP99S != 0.5 || report.MostOwed != 5 || report.HandedAt(2, 0) != at(47) {
		t.Errorf("slots %v, save p99 %v, most owed %v, handed at %v", report.SlotsPerPhone, report.SaveP99S, report.MostOwed, report.HandedAt(2, 0))
	}

	s = newStage()
	delete(s.handedS, 4)
	if report := s.judge(t); report.SpreadP99S != 150 || report.Coverage != 0.8 {
		t.Errorf("a message that never arrives: spread %v s and coverage %v, want the whole run and 0.8", report.SpreadP99S, report.Coverage)
	}
}

func TestStatusIsNoPartOfHealingForSOS(t *testing.T) {
	s := newStage()
	s.world.Sends[0].Kind, s.handedS[4] = message.Status, 82.5
	s.faults(4, 30, scenario.RadioOff)
	s.faults(4, 80, scenario.RadioOn)
	if f := s.judge(t).Figures; f.HealP99S != 2.5 || f.SOSHealP99S != 0 {
		t.Errorf("it healed in %v s, and for SOS in %v s", f.HealP99S, f.SOSHealP99S)
	}
}
