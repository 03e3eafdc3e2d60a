package act_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/act"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
)

// storm is a shelter's callers, a boat, and two desks, of which the first gives up old pleas.
type storm struct {
	*rand.Rand
	shelter, boat *node
	desks         [2]*node
	calls         []floodlight.ID
	pleas, notes  map[floodlight.ID][]string // the words of each
	read          map[string]bool            // by a clerk, as she closed a call
}

// No call ends over words that nobody read, each has one row, and the full desk can close them all.
func TestRandomDispatchAtAFullDesk(t *testing.T) {
	for seed := range uint64(60) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := storm{
				Rand: rand.New(rand.NewPCG(seed, 0)), shelter: newNode(t, 9), boat: newNode(t, 8), desks: [2]*node{newNode(t, 1), newNode(t, 2)},
				pleas: map[floodlight.ID][]string{}, notes: map[floodlight.ID][]string{}, read: map[string]bool{},
			}
			for i := range 3 {
				text := fmt.Sprintf("<call %d>", i)
				s.calls = append(s.calls, s.shelter.sos(fmt.Sprint(i), call.Intent{Text: text}))
				s.pleas[s.calls[i]] = []string{text}
			}
			for step := range 50 {
				s.step(fmt.Sprintf("<%d>", step))
			}
			full, all := s.desks[0], s.observer()
			s.judge(all)
			full.hear(all)
			for _, id := range s.calls {
				if here, whole := full.group(id), all.group(id); here.State != whole.State && !here.Partial {
					t.Errorf("the full desk is sure that a call is %s, and it is %s", here.State, whole.State)
				}
			}
			for _, id := range s.calls {
				s.say(full, "clerk", id, call.Intent{Act: call.Close, Text: "last"})
			}
			if s.judge(all.hear(full)); all.rows("").Total > 0 {
				t.Error("the full desk cannot close a call")
			}
		})
	}
}

func (s *storm) observer() *node {
	return newNode(s.shelter.t, 7).hear(s.shelter).hear(s.boat).hear(s.desks[0]).hear(s.desks[1])
}

func (s *storm) step(text string) {
	i, desk := s.IntN(len(s.calls)), s.desks[s.IntN(3)/2]
	id, nodes := s.calls[i], []*node{s.shelter, s.boat, s.desks[0], s.desks[1]}
	pick := func(acts ...call.Act) call.Intent { return call.Intent{Act: acts[s.IntN(len(acts))], Text: text} }
	switch roll := s.IntN(11); {
	case roll == 10: // as a node of an earlier release writes it
		_, err := disk{s.shelter.History, s.shelter}.Send(s.shelter.t.Context(), floodlight.KindSOS,
			call.Body{Act: call.Note, Call: id, Device: fmt.Sprint(i), Text: text, Seq: 1}.Encode(), "")
		check(s.shelter.t, err)
		s.notes[id] = append(s.notes[id], text)
	case roll < 3:
		if saved, ok := s.say(s.shelter, fmt.Sprint(i), id, pick(call.Update, call.Note)); ok && saved.Act == call.Update {
			s.pleas[id] = append(s.pleas[id], text)
		}
	case roll < 6:
		to := nodes[s.IntN(len(nodes))]
		for _, from := range nodes {
			for _, e := range from.Entries {
				if _, _, held := (disk{History: to.History}).Find(e.ID); !held && s.IntN(4) > 0 {
					to.Arrive(e.Message, noon, true)
				}
			}
		}
	case roll < 7:
		s.thin(id)
	case roll < 8:
		s.say(s.boat, "boat", id, pick(call.OnMyWay, call.Resolved, call.Withdraw))
	default:
		in := pick(call.Close, call.Close, call.Reopen, call.Join, call.Join, call.Split, call.Triage, call.Assign, call.Unassign)
		switch in.Act {
		case call.Join:
			in.Into = s.calls[s.IntN(len(s.calls))].String()
		case call.Assign, call.Unassign:
			in.Crew = s.boat.signOn("boat", false)
		}
		s.say(desk, "clerk", id, in)
	}
}

// thin has the full desk give up the oldest pleas of a call, as its store does.
func (s *storm) thin(id floodlight.ID) {
	old := s.pleas[id][:s.IntN(len(s.pleas[id]))]
	s.desks[0].GiveUp(noon.Add(time.Second), func(e floodlight.Entry) bool { return slices.Contains(old, call.Parse(e.Body).Text) })
}

// say acts on what a node shows, and repeats a request whose disk has failed.
func (s *storm) say(n *node, device string, id floodlight.ID, in call.Intent) (saved call.Body, ok bool) {
	g := n.group(id)
	if in.Version = g.Version; g.Version == "" {
		return saved, false
	}
	n.failsIn = s.IntN(4)
	got, err := n.Act(n.t.Context(), id, phone(device), in, in.Text)
	if n.failsIn = 0; errors.Is(err, floodlight.ErrDiskFull) || errors.Is(err, act.ErrPartlySaved) {
		got, err = n.Act(n.t.Context(), id, phone(device), in, in.Text)
	}
	if slices.ContainsFunc([]error{call.ErrEnded, call.ErrNotClosed, call.ErrNotFound, call.ErrMalformed}, func(refusal error) bool { return errors.Is(err, refusal) }) {
		return saved, false
	}
	check(n.t, err)
	for _, c := range append(g.Others(), g.Call) {
		shown := c.First.Text
		for _, update := range c.Updates {
			shown += update.Text
		}
		for _, reply := range c.Replies {
			shown += reply.Text
		}
		for _, words := range slices.Concat(s.pleas[c.First.Message.ID], s.notes[c.First.Message.ID]) {
			s.read[words] = s.read[words] || in.Act == call.Close && strings.Contains(shown, words)
		}
	}
	m, _, _ := (disk{History: n.History}).Find(got.ID)
	return call.Parse(m.Body), true
}

func (s *storm) judge(all *node) {
	for _, id := range s.calls {
		for _, words := range slices.Concat(s.pleas[id], s.notes[id]) {
			if all.group(id).State == call.StateClosed && !s.read[words] {
				all.t.Errorf("a call is closed, and no clerk had read %s", words)
			}
		}
	}
	all.checkRows(s.calls, floodlight.ID{}, call.Intent{})
	if counts := all.rows("").Counts; counts.Open != all.rows("").Total || counts.Ended != all.rows(index.Ended).Total {
		all.t.Errorf("the counts are %+v", counts)
	}
}
