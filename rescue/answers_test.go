package rescue_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/act"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
)

func (m *member) hears(id floodlight.ID, words string) int {
	c := m.row(id)
	return strings.Count(fmt.Sprint(c.Replies, c.Assignments), words)
}

func TestAnswersHaveTheReadersOfHerSealedDetails(t *testing.T) {
	inSealingParish(t, func(p *parish) {
		caller, stranger, neighbour := p.add(), p.stranger(), p.add()
		boat, joe := p.desk.enrol(p.add(), act.Enrolment{Name: "Boat 7"}), p.desk.enrol(p.add(), act.Enrolment{Name: "Joe", Role: call.RoleVolunteer})
		restore, id := caller.backUp(), caller.calls("~ann", private, "")
		long := "Mrs Ortiz, " + strings.Repeat("ñ", 800)
		boat.say("", id, call.Intent{Act: call.OnMyWay, Text: "Mrs Ortiz, we come"})
		boat.say("", id, call.Intent{Act: call.OnMyWay, Text: "Mrs Ortiz, the bridge is out"})
		p.spare.say("", id, call.Intent{Act: call.Note, Text: long})
		p.desk.say("", id, call.Intent{Act: call.Note, Text: "Neighbours, keep off the wires", Words: call.ForAll})
		neighbour.say("", id, call.Intent{Act: call.Note, Text: "I have a ladder"})
		neighbour.say("", id, call.Intent{Act: call.Note, Text: "I know Mrs Ortiz", Words: call.ForCounty})
		if joe.hears(id, "Ortiz") != 0 {
			t.Error("a volunteer reads the answers before the job is his")
		}
		p.desk.say("", id, call.Intent{Act: call.Assign, Crew: joe.signOn("", "Joe"), Text: "Ask for Mrs Ortiz"})
		joe.say("", id, call.Intent{Act: call.OnMyWay, Text: "Coming, Mrs Ortiz"})
		caller.restart(restore)
		p.settle()
		for m, want := range map[*member]int{caller: 6, p.desk: 6, p.spare: 6, boat: 6, joe: 6, neighbour: 0, stranger: 0} {
			if got := m.hears(id, "Ortiz"); got != want || m.hears(id, long) != min(want, 1) || m.hears(id, "wires")+m.hears(id, "ladder") != 2 || m.row(id).Coming != 2 {
				t.Errorf("node %d reads %d of %d: %+v", m.addr, got, want, m.row(id))
			}
			m.read(func(v *index.View) {
				if got := v.Triage(index.TriageQuery{Filter: index.Filter{Search: "bridge"}, Most: 9}).Total; got != min(want, 1) && m != joe {
					t.Errorf("a search at node %d finds %d", m.addr, got)
				}
			})
		}
		for device, want := range map[string]bool{"~ann": true, "~bob": false} {
			caller.read(func(v *index.View) {
				v.ReadAsGuest([]string{device}, 0)
				if c, _ := v.Call(id, 99); strings.Contains(fmt.Sprint(c.Replies), "Ortiz") != want {
					t.Errorf("at her shelter, %s reads %+v", device, c.Replies)
				}
			})
		}
		p.desk.say("", id, call.Intent{Act: call.Close, Text: "Mrs Ortiz is at the school"})
		if p.expect("after a sealed close", id, index.Ended); caller.hears(id, "at the school") != 1 {
			t.Errorf("she reads %v", caller.row(id).Replies)
		}
		p.wantHidden("ladder", "Ortiz")
	})
}

func TestEachCallerOfARowReadsItsAnswers(t *testing.T) {
	inSealingParish(t, func(p *parish) {
		ann, bob, boat := p.add(), p.add(), p.desk.enrol(p.add(), act.Enrolment{Name: "Boat 7"})
		main, duplicate := ann.calls("", private, ""), bob.calls("", private, "")
		p.desk.say("", duplicate, call.Intent{Act: call.Join, Into: main.String()})
		boat.say("", main, call.Intent{Act: call.OnMyWay, Text: "Ortiz one"})
		boat.say("", main, call.Intent{Act: call.Note, Text: "Ortiz two"})
		p.desk.say("", main, call.Intent{Act: call.Note, Text: "Ortiz three"})
		for m, id := range map[*member]floodlight.ID{ann: main, bob: duplicate} {
			m.read(func(v *index.View) {
				g, _ := v.Group(id, 99)
				coming, elsewhere := g.Help()
				if all := fmt.Sprint(g.Replies, elsewhere); coming != 1 || strings.Count(all, "Ortiz") != 3 || strings.Contains(all, call.SealedWords) {
					t.Errorf("node %d has %d coming, and reads %s", m.addr, coming, all)
				}
			})
		}
		p.wantHidden("38.314", "Ortiz")
	})
}

// said is all the answers that a node can read on one call.
func (m *member) said(id floodlight.ID) (all string, seals bool) {
	m.read(func(v *index.View) {
		g, _ := v.Group(id, 99)
		all, seals = fmt.Sprint(g.Replies, g.Assignments), g.SealsAnswers()
	})
	return all, seals
}

func TestARowWithAnOpenCallHasSealedAnswersThatItsCallerReads(t *testing.T) {
	for _, openLeads := range []bool{false, true} {
		for _, away := range []bool{false, true} {
			t.Run(fmt.Sprint(openLeads, away), func(t *testing.T) {
				inSealingParish(t, func(p *parish) { answerMixedRow(p, openLeads, away) })
			})
		}
	}
}

func answerMixedRow(p *parish, openLeads, away bool) {
	ann, bob, stranger := p.add(), p.add(), p.stranger()
	joe := p.desk.enrol(p.add(), act.Enrolment{Name: "Joe", Role: call.RoleVolunteer})
	sealed, open := ann.calls("", private, ""), bob.sos("open")
	main, duplicate := sealed, open
	if openLeads {
		main, duplicate = open, sealed
	}
	if _, err := p.desk.Writer.Act(p.t.Context(), open, speaker(""), call.Intent{Act: call.Note, Text: "hush", Words: call.ForCounty}, ""); !errors.Is(err, call.ErrMalformed) {
		p.t.Errorf("words that nobody could read give %v", err)
	}
	bob.reach(!away)
	p.desk.say("", duplicate, call.Intent{Act: call.Join, Into: main.String()})
	var words call.Audience
	if away { // they are then sealed only if their writer insists
		words = call.ForCounty
	}
	p.desk.say("", main, call.Intent{Act: call.Assign, Crew: joe.signOn("", "Joe"), Text: "Ask for Ortiz", Words: words})
	joe.say("", main, call.Intent{Act: call.OnMyWay, Text: "Ortiz one", Words: words})
	p.desk.say("", main, call.Intent{Act: call.Note, Text: "Ortiz two", Words: call.ForCounty})
	if _, seals := p.desk.said(main); seals == away {
		p.t.Errorf("the clerk is told that they are sealed: %v", seals)
	}
	_, err := p.desk.Writer.Act(p.t.Context(), open, speaker(""), call.Intent{Act: call.Note, Text: "Is Ortiz with you?", Words: words}, "")
	if errors.Is(err, call.ErrMalformed) != (away && !openLeads) {
		p.t.Errorf("a note to the open call gives %v", err)
	}
	bob.reach(true)
	p.settle()
	joe.say("", main, call.Intent{Act: call.Note, Text: "Ortiz three"})
	hers, _ := ann.said(sealed)
	his, _ := bob.said(open)
	if job := fmt.Sprint(joe.row(main)); !strings.Contains(job, "Ask for Ortiz") || joe.row(main).Coming != 1 {
		p.t.Errorf("the volunteer has %s", job)
	}
	for _, nth := range []string{"one", "two", "three"} {
		if strings.Count(hers, "Ortiz "+nth) != 1 || strings.Contains(his, "Ortiz "+nth) != (!away || nth == "three") {
			p.t.Errorf("of %q, she reads %s\nand he %s", nth, hers, his)
		}
	}
	p.wantHidden("38.314", "Ortiz")

	// By itself it has nothing to hide, and its node sends its key only once.
	p.desk.say("", duplicate, call.Intent{Act: call.Split})
	before := bob.Node.Status().End
	bob.restart(func() error { return nil })
	if p.settle(); slices.ContainsFunc(must(bob.Node.History(before, 99)).Entries, func(e floodlight.Entry) bool { return call.Parse(e.Body).Act == call.Sealed }) {
		p.t.Error("it has sent another key")
	}
	p.desk.say("", open, call.Intent{Act: call.Note, Text: "Go to the roof"})
	if all, _ := stranger.said(open); !strings.Contains(all, "Go to the roof") {
		p.t.Errorf("a neighbour reads %s", all)
	}
}

// His call has nothing sealed, so his node sends a key only once it has heard of the join.
func TestAJoinedCallerWhoWasOutOfReachGetsTheDesksWords(t *testing.T) {
	for _, openLeads := range []bool{false, true} {
		t.Run(fmt.Sprint(openLeads), func(t *testing.T) {
			inSealingParish(t, func(p *parish) {
				ann, bob := p.add(), p.add()
				p.settle()
				sealed, open := ann.calls("", private, ""), bob.sos("open")
				main, duplicate := sealed, open
				if openLeads {
					main, duplicate = open, sealed
				}
				bob.reach(false)
				p.desk.say("", duplicate, call.Intent{Act: call.Join, Into: main.String()})
				p.desk.say("", main, call.Intent{Act: call.Note, Text: "Go to the roof"})
				bob.reach(true)
				p.settle()
				p.wantHidden("38.314", marker)
				hers, _ := ann.said(sealed)
				his, _ := bob.said(open)
				if !strings.Contains(hers, "Go to the roof") || !strings.Contains(his, "Go to the roof") {
					p.t.Errorf("she reads %s\nand he %s", hers, his)
				}
			})
		})
	}
}

func TestWordsThatAJoinedCallGetsInPublicAreNotSaidToBeSealed(t *testing.T) {
	inSealingParish(t, func(p *parish) {
		ann, bob := p.add(), p.add()
		p.settle()
		sealed, open := ann.calls("", private, ""), bob.sos("open")
		bob.reach(false)
		p.desk.say("", open, call.Intent{Act: call.Join, Into: sealed.String()})
		for range 2 { // and a retry
			saved := must(p.desk.Writer.Act(p.t.Context(), sealed, speaker(""), call.Intent{Act: call.Note, Text: "Go to the roof"}, "key"))
			if saved.Sealed {
				p.t.Error("the desk is told that its words are sealed")
			}
		}
		bob.reach(true)
		p.settle()
		p.wantHidden("Go to the roof", marker)
		if hers, _ := ann.said(sealed); strings.Count(hers, "Go to the roof") != 1 {
			p.t.Errorf("she reads %s", hers)
		}
	})
}

// failing has room for only so many more messages.
type failing struct {
	*floodlight.Node
	left int
	last call.Body
}

func (n *failing) Send(ctx context.Context, kind floodlight.Kind, body []byte, key string) (floodlight.ID, error) {
	if n.left--; n.left < 0 {
		return floodlight.ID{}, floodlight.ErrDiskFull
	}
	n.last = call.Parse(body)
	return n.Node.Send(ctx, kind, body, key)
}

func TestASealedAnswerIsWholeOnceAndItsSendersOwn(t *testing.T) {
	inSealingParish(t, func(p *parish) {
		caller, thief, boat := p.add(), p.stranger(), p.desk.enrol(p.add(), act.Enrolment{Name: "Boat 7"})
		id, in := caller.calls("", private, ""), call.Intent{Act: call.OnMyWay, Text: "Mrs Ortiz, we come"}
		disk := &failing{Node: boat.Node}
		boat.Writer.SendThrough(act.Directly(disk))
		for refused := range 4 { // its words, and then the act
			disk.left = refused
			saved, err := boat.Writer.Act(p.t.Context(), id, speaker(""), in, "key")
			p.settle()
			if c, want := caller.row(id), refused/2; (err == nil) != (want == 1) || saved.Sealed != (want == 1) || len(c.Replies) != want || caller.hears(id, "Ortiz") != want || c.Sealed != call.SealRead {
				t.Fatalf("try %d gives %v, and she has %+v", refused, err, c)
			}
		}
		sent := disk.last
		must(thief.Node.Send(p.t.Context(), floodlight.KindSOS, sent.Encode(), ""))
		sent.Boxes = strings.Repeat("x", len(sent.Boxes))
		sent.Act, sent.Once = call.Note, ""
		must(thief.Node.Send(p.t.Context(), floodlight.KindSOS, sent.Encode(), ""))
		if p.settle(); caller.hears(id, "Ortiz") != 1 || caller.hears(id, call.SealedWords) != 2 || caller.row(id).Sealed != call.SealRead {
			t.Errorf("after a stranger's copies she has %+v", caller.row(id))
		}
		must(boat.Node.Send(p.t.Context(), floodlight.KindSOS, sent.Encode(), ""))
		if p.settle(); caller.row(id).Sealed != call.SealMissing {
			t.Errorf("without a crew's words, her call is %s", caller.row(id).Sealed)
		}
	})
}

func TestACallAndItsUpdateNeedNoSecondWriteForTheirSealedParts(t *testing.T) {
	inSealingParish(t, func(p *parish) {
		caller := p.add()
		p.settle()
		dying := act.NewWriter(&failing{Node: caller.Node}, caller.Index)
		saved, err := dying.Call(p.t.Context(), speaker(""), private, "")
		if p.settle(); err != nil || !p.desk.reads(saved.ID) {
			t.Fatalf("the desk lacks her words: %v", err)
		}
		_, err = dying.Act(p.t.Context(), saved.ID, speaker(""), call.Intent{Act: call.Update, Text: "Now in the attic"}, "")
		if p.settle(); err != nil || !strings.Contains(fmt.Sprint(p.desk.row(saved.ID).Updates), "attic") {
			t.Errorf("the desk lacks her update: %v", err)
		}
	})
}
