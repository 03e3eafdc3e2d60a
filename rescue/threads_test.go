package rescue_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/act"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/desk"
	"floodlight.example/floodlight/internal/dispatch/index"
	"floodlight.example/floodlight/internal/dispatch/roll"
	"floodlight.example/floodlight/internal/dispatch/talk"
)

const cots = "212 inside, need 40 cots and insulin"

func (p *parish) shelter(name string) *member {
	m := p.add()
	p.check(m.Herald.Set(p.t.Context(), roll.Setting{Name: name, Kind: roll.Shelter}))
	return p.desk.enrol(m, act.Enrolment{Name: name, Role: call.RoleStation})
}

func (m *member) id() call.Crew { return call.CrewOf(m.Node.Status().Identity, "") }

func (m *member) writes(device string, to call.Crew, text string) talk.LineID {
	m.p.t.Helper()
	sent, err := m.Talk.Say(m.p.t.Context(), device, to, talk.Draft{Text: text}, "")
	m.p.check(err)
	m.p.settle()
	return sent.ID
}

func (m *member) thread(device string, id call.Crew) (t talk.Thread, err error) {
	m.read(func(v *index.View) { t, err = talk.NewReader(v, device).Thread(id, talk.MostLines) })
	return t, err
}

// wantThread takes the lines from the earliest on, with a + after each that has arrived, and ++ after each that has been read.
func (m *member) wantThread(when, device string, id call.Crew, want string) {
	m.p.t.Helper()
	t, err := m.thread(device, id)
	var got []string
	for _, l := range slices.Backward(t.Lines) {
		text := l.Text
		if l.Locked {
			text = "locked"
		}
		for _, receipt := range []time.Time{l.Received, l.Read} {
			if !receipt.IsZero() {
				text += "+"
			}
		}
		got = append(got, text)
	}
	if strings.Join(got, " | ") != want {
		m.p.t.Errorf("%s, node %d has %q, want %q (%v)", when, m.addr, got, want, err)
	}
}

func TestAThreadHasTrueReceiptsThroughCutsAndRestarts(t *testing.T) {
	inSealingParish(t, func(p *parish) {
		school, ctx := p.shelter("School"), p.t.Context()
		school.reach(false)
		first := must(school.Talk.Say(ctx, "", 0, talk.Draft{Text: cots}, "key"))
		school.restart(func() error { return nil })
		if again := must(school.Talk.Say(ctx, "", 0, talk.Draft{Text: cots}, "key")); again != first {
			t.Errorf("%v is retried as %v", first, again)
		}
		p.settle()
		school.wantThread("cut off", "", 0, cots)
		school.reach(true)
		time.Sleep(time.Minute)
		school.wantThread("linked again", "", 0, cots+"+")
		p.spare.restart(func() error { return nil })
		if all := p.spare.screen("").Threads; len(all) != 1 || all[0].Name != "School" || all[0].Unread != 1 || all[0].Lines[0].Text != cots {
			t.Errorf("the spare lists %+v", all)
		}

		p.check(p.desk.Talk.MarkRead(ctx, "", school.id(), []talk.LineID{first.ID}))
		time.Sleep(time.Minute)
		answer := p.spare.writes("", school.id(), "Cots at four")
		if all := p.spare.screen("").Threads; all[0].Unread != 0 || all[0].Unseen != 1 {
			t.Errorf("once the desk has read it, the spare lists %+v", all)
		}
		p.check(school.Talk.MarkRead(ctx, "", 0, []talk.LineID{answer}))
		p.settle()
		sent := school.Node.Status().Saved
		p.check(school.Talk.MarkRead(ctx, "", 0, []talk.LineID{answer, first.ID}))
		for _, m := range p.nodes {
			m.wantThread("at last", "", school.id(), cots+"++ | Cots at four++")
			m.read(func(v *index.View) {
				if log := desk.Log(v, time.Time{}, time.Time{}).Lines; len(log) != 2 || log[0].From != "School" || log[1].From != "County (Courthouse)" {
					t.Errorf("node %d logs %+v", m.addr, log)
				}
			})
		}
		if school.Node.Status().Saved != sent {
			t.Error("a repeated receipt, or one for its own line, is sent")
		}
	})
}

func TestOnlyTheDesksAndItsOwnerReadAThread(t *testing.T) {
	inSealingParish(t, func(p *parish) {
		school, church, boat := p.shelter("School"), p.shelter("Church"), p.desk.enrol(p.add(), act.Enrolment{Name: "Boat 7"})
		ann, bob := school.signOn("~ann", "Truck 1"), p.desk.signOn("~bob", "Truck 2")
		school.writes("", 0, marker)
		school.writes("~ann", 0, "Ann "+marker)
		p.desk.writes("~bob", 0, "Bob "+marker)
		for _, to := range []call.Crew{ann, bob, boat.id()} {
			p.spare.writes("", to, "Yes, "+marker)
		}
		p.desk.writes("", bob, "No")
		school.wantThread("as its staff", "", 0, marker+"+")
		school.wantThread("as its sheet's crew", "~ann", 0, "Ann "+marker+"+ | Yes, "+marker+"+")
		p.desk.wantThread("as its sheet's crew", "~bob", 0, "Bob "+marker+"+ | Yes, "+marker+"+ | No+")
		boat.wantThread("as a crew", "", 0, "Yes, "+marker+"+")
		for _, try := range []struct {
			at     *member
			device string
			id     call.Crew
		}{{school, "", ann}, {school, "~ann", school.id()}, {p.desk, "~bob", ann}, {church, "", school.id()}, {boat, "", school.id()}} {
			if _, err := try.at.thread(try.device, try.id); !errors.Is(err, call.ErrNotFound) {
				t.Errorf("%q at node %d asks for another's thread, and gets %v", try.device, try.at.addr, err)
			}
		}
		// A crew has the county's key. It can make its own node take it for a desk, but can open nothing by that.
		p.check(boat.EditTrust(func(keys call.Trust) { keys[[32]byte(boat.Node.Status().Identity)] = "County" }))
		p.settle()
		boat.wantThread("as a false desk", "", school.id(), "locked+")
		for _, m := range p.nodes {
			if m.hasOnDisk(marker) {
				t.Errorf("the disk of node %d has the words", m.addr)
			}
		}
	})
}

func TestALaterSpareReadsAllAndARemovedDeskNothingFurther(t *testing.T) {
	inSealingParish(t, func(p *parish) {
		school := p.shelter("School")
		restore := p.desk.backUp()
		school.writes("", 0, cots)
		p.spare.writes("", school.id(), "Coming")
		p.desk.restart(restore)
		third := p.add()
		for _, m := range []*member{p.desk, third} {
			p.check(m.EditTrust(func(keys call.Trust) { keys[[32]byte(third.Node.Status().Identity)] = "County" }))
		}
		time.Sleep(2 * time.Minute)
		school.writes("", 0, "And blankets")
		for _, m := range []*member{p.desk, third} {
			m.wantThread("after a restore", "", school.id(), cots+"+ | Coming+ | And blankets+")
		}

		for _, m := range []*member{p.desk, third, school} {
			p.check(m.EditTrust(func(keys call.Trust) { delete(keys, [32]byte(p.spare.Node.Status().Identity)) }))
		}
		school.writes("", 0, "Secret")
		p.desk.writes("", school.id(), "Secret too")
		p.spare.writes("", school.id(), "Leave the school")
		time.Sleep(2 * time.Minute)
		p.spare.wantThread("stolen", "", school.id(), cots+"+ | Coming+ | And blankets+ | locked+ | locked+ | Leave the school")
		school.wantThread("with the spare off its list", "", 0, cots+"+ | And blankets+ | Secret+ | Secret too+")
	})
}

func TestAStrangerCannotSpeakInAnothersThread(t *testing.T) {
	inSealingParish(t, func(p *parish) {
		school, liar := p.shelter("School"), p.add()
		p.desk.reach(false)
		p.spare.reach(false)
		line := school.writes("", 0, cots)
		forge := func(kind string, as call.Holder, crew call.Crew) {
			keys := call.DeskKeys{Kind: kind, Crew: crew, Got: call.MarksOf([]call.Mark{call.Mark(line)})}
			body := call.Body{Text: "All is well", Act: call.Say, Call: call.NoCall, Seq: call.MaxSeq, Cipher: &call.Cipher{Holder: as}, DeskKeys: keys}
			must(liar.Node.Send(p.t.Context(), floodlight.KindSOS, body.Encode(), ""))
		}
		for _, kind := range []string{call.SayText, call.SayGot, call.SayRead, call.SayKey, "later"} {
			forge(kind, school.code(), 0)
			forge(kind, call.Holder{}, school.id())
		}
		p.settle()
		school.wantThread("with no desk in reach", "", 0, cots)

		p.desk.reach(true)
		p.check(liar.Herald.Set(p.t.Context(), roll.Setting{Name: "School", Kind: roll.Shelter}))
		time.Sleep(time.Minute)
		p.desk.wantThread("at the desk", "", school.id(), cots+"+")
		if all := p.desk.screen("").Threads; len(all) != 2 || all[0].ID != school.id() || all[1].Role != call.RoleNeighbour || !all[1].Lines[0].Doubted {
			t.Errorf("the desk lists %+v", all)
		}
		p.desk.writes("", liar.id(), "Who are you?")

		p.desk.revoke(school, false)
		if _, err := p.desk.Talk.Say(p.t.Context(), "", school.id(), talk.Draft{Text: "The code is 1234"}, ""); !errors.Is(err, act.ErrRevoked) {
			t.Errorf("a line to a revoked station gives %v", err)
		}
		if got, _ := p.desk.thread("", school.id()); len(got.Lines) != 1 || !got.Lines[0].Doubted {
			t.Errorf("the revoked station's thread is %+v", got)
		}
	})
}

func TestALineGoesOpenOnlyIfAsked(t *testing.T) {
	inSealingParish(t, func(p *parish) {
		hut, ctx := p.stranger(), p.t.Context()
		hut.reach(false)
		if _, err := hut.Talk.Say(ctx, "", 0, talk.Draft{Text: cots}, ""); !errors.Is(err, call.ErrNotFound) {
			t.Errorf("with no desk it gives %v", err)
		}
		hut.trustDesks()
		for text, want := range map[string]error{cots: talk.ErrCannotSeal, " ": floodlight.ErrEmpty, "\xff": call.ErrMalformed, strings.Repeat("a", talk.MaxTextBytes+1): call.ErrMalformed} {
			if _, err := hut.Talk.Say(ctx, "", 0, talk.Draft{Text: text}, ""); !errors.Is(err, want) {
				t.Errorf("%.40q gives %v", text, err)
			}
		}
		must(hut.Talk.Say(ctx, "", 0, talk.Draft{Text: "a\x1e{}", Open: true}, ""))
		hut.reach(true)
		time.Sleep(time.Minute)
		hut.wantThread("once linked", "", 0, "a\x1e{}+")
		if len(p.desk.screen("").Calls) > 0 {
			t.Error("the line is taken for a call")
		}
	})
}

func TestTheLongestLineReachesNineDesks(t *testing.T) {
	inSealingParish(t, func(p *parish) {
		school := p.shelter("School")
		desks := []*member{p.desk, p.spare}
		for range 7 {
			desks = append(desks, p.add())
		}
		for _, m := range p.nodes {
			p.check(m.EditTrust(func(keys call.Trust) {
				for _, d := range desks {
					keys[[32]byte(d.Node.Status().Identity)] = "County"
				}
			}))
		}
		time.Sleep(2 * time.Minute)
		long, crew := strings.Repeat(`"`, talk.MaxTextBytes), school.signOn("~ann-has-16-long", "Truck")
		school.writes("~ann-has-16-long", 0, long)
		p.desk.writes("", crew, long)
		for _, d := range desks {
			d.wantThread("with many desks", "", crew, long+"+ | "+long+"+")
		}
	})
}

// ordeal records what some stations and the desks say and read, while they fail.
type ordeal struct {
	*parish
	random   *rand.Rand
	stations []*member
	said     map[call.Crew]map[talk.LineID]string
	read     map[talk.LineID]bool
}

func (o *ordeal) step(text string) {
	ctx := o.t.Context()
	m, id := o.nodes[o.random.IntN(len(o.nodes))], o.stations[o.random.IntN(len(o.stations))].id()
	if slices.Contains(o.stations, m) {
		id = m.id()
	}
	switch o.random.IntN(10) {
	case 0:
		m.reach(false)
	case 1, 2:
		m.reach(true)
	case 3:
		m.restart(func() error { return os.RemoveAll(m.dir + "/cache") })
	case 4, 5:
		for _, l := range must(m.thread("", id)).Lines {
			if !l.Read.IsZero() && !o.read[l.ID] {
				o.t.Errorf("nobody has read %+v", l)
			} else if l.FromDesk == slices.Contains(o.stations, m) {
				o.check(m.Talk.MarkRead(ctx, "", id, []talk.LineID{l.ID}))
				o.read[l.ID] = true
			}
		}
	default:
		sent := must(m.Talk.Say(ctx, "", id, talk.Draft{Text: text}, text))
		must(m.Node.Send(ctx, floodlight.KindSOS, []byte("Help"), ""))
		if must(m.Talk.Say(ctx, "", id, talk.Draft{Text: text}, text)); o.said[id] == nil {
			o.said[id] = map[talk.LineID]string{}
		}
		o.said[id][sent.ID] = text
	}
	time.Sleep(time.Duration(o.random.IntN(3000)) * time.Millisecond)
}

func (o *ordeal) judge(station *member) {
	theirs, said := must(station.thread("", 0)).Lines, o.said[station.id()]
	for _, m := range []*member{station, o.desk, o.spare} {
		lines := must(m.thread("", station.id())).Lines
		if len(lines) != len(said) {
			o.t.Fatalf("node %d has %d of %d lines", m.addr, len(lines), len(said))
		}
		for i, l := range lines {
			if l.ID != theirs[i].ID || l.Text != said[l.ID] || l.Received.IsZero() || l.Read.IsZero() == o.read[l.ID] {
				o.t.Errorf("node %d has %+v", m.addr, l)
			}
		}
	}
}

// Each line that was answered must be at both ends exactly once and in one order, and no receipt may be false.
func TestThreadsUnderFaults(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inSealingParish(t, func(p *parish) {
				stations := []*member{p.shelter("School"), p.shelter("Church"), p.shelter("Mill")}
				o := ordeal{p, rand.New(rand.NewPCG(seed, 68)), stations, map[call.Crew]map[talk.LineID]string{}, map[talk.LineID]bool{}}
				for step := range 150 {
					o.step(fmt.Sprint("Line ", step))
				}
				for _, m := range p.nodes {
					m.reach(true)
				}
				time.Sleep(2 * time.Minute)
				for _, s := range stations {
					o.judge(s)
				}
			})
		})
	}
}

func TestAFullNodeKeepsTheLinesThatNobodyHasRead(t *testing.T) {
	inSealingParish(t, func(p *parish) {
		school := p.shelter("School")
		refill := func(calls int) {
			for _, m := range []*member{p.desk, school} {
				m.maxBytes = 400_000
				m.restart(func() error { return nil })
			}
			for i := range calls {
				must(p.spare.Node.Send(p.t.Context(), floodlight.KindSOS, fmt.Appendf(nil, "%2000d", i), ""))
				time.Sleep(time.Second / 10)
			}
			p.settle()
		}
		refill(30) // or the lines would share a file with the grants, which stay
		towels := school.writes("", 0, "Towels")
		p.check(p.spare.Talk.MarkRead(p.t.Context(), "", school.id(), []talk.LineID{towels}))
		p.spare.writes("", school.id(), "Boil the water")
		school.writes("", 0, cots)
		began := time.Now()
		refill(200)
		refill(100)
		for m, want := range map[*member]string{p.desk: cots, school: "Boil the water"} {
			if all := m.screen("").Threads; len(all) != 1 || all[0].Unread != 1 || len(all[0].Lines) != 1 || all[0].Lines[0].Text != want {
				t.Errorf("node %d lists %+v", m.addr, all)
			}
			if !m.Node.Status().SOSKeptSince.After(began) {
				t.Errorf("node %d has given nothing up", m.addr)
			}
		}
	})
}

func TestAFullNodeKeepsTheReceiptOfAReadLineThatItHas(t *testing.T) {
	inSealingParish(t, func(p *parish) {
		school := p.shelter("School")
		p.check(p.spare.Talk.MarkRead(p.t.Context(), "", school.id(), []talk.LineID{school.writes("", 0, "Towels")}))
		p.settle()
		p.desk.read(func(v *index.View) {
			kept := talk.Unread(v)
			if len(kept) != 1 {
				t.Fatalf("it keeps %+v", kept)
			}
			if word, _ := v.PostAt(kept[0].Places[0]); word.Kind != call.SayRead {
				t.Errorf("it keeps %+v", word)
			}
		})
	})
}
