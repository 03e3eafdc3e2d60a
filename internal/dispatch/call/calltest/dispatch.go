package calltest

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"floodlight.example/floodlight/internal/dispatch/call"
)

// County is what the desks of a World can name, in a history in which they dispatch.
type County struct {
	Crews map[int]call.Crew // by node
	Calls []string          // others, to join it into
	// Resolves has crews say Resolved too. It is for a World whose readers tell that from a lapsed OnMyWay.
	Resolves bool
}

var dispatchActs = [Nodes][]call.Act{
	Caller:    {call.Update},
	Crew:      {call.OnMyWay, call.OnMyWay, call.Withdraw},
	OtherCrew: {call.OnMyWay},
	Desk:      {call.Triage, call.Triage, call.Assign, call.Assign, call.Assign, call.Unassign, call.Join, call.Split, call.Reopen},
	SpareDesk: {call.Triage, call.Triage, call.Assign, call.Assign, call.Unassign, call.Join, call.Join, call.Split, call.Close},
}

// Directed is what desks have made of a call, as some reader is given it.
type Directed struct {
	Danger   call.Danger
	Jobs     map[call.Crew]call.Job
	JoinedTo string
	Clocked  bool // a wrong clock may have made any job overdue
}

func (e *event) topic() string {
	return map[call.Act]string{
		call.Triage: "danger", call.Join: "join", call.Split: "join", call.Assign: fmt.Sprint(e.crew), call.Unassign: fmt.Sprint(e.crew),
	}[e.act]
}

// standing is the desks' words on a topic that none of these has replaced.
func (all events) standing(topic string) (left []*event) {
	for e := range all {
		if e.topic() == topic && !all.any(func(later *event) bool { return later.replaces[e] }) {
			left = append(left, e)
		}
	}
	return left
}

// replaced is all that a desk's node had on the topic, but for another's word that stood and was not on her screen.
func (e *event) replaced() events {
	found, stood := events{}, e.had.standing(e.topic())
	for x := range e.had {
		found[x] = x.topic() == e.topic() && (e.read[x] || x.who == e.who || !slices.Contains(stood, x))
	}
	return found
}

// danger is the gravest word that stands. Hers is overridden by a desk that had read it.
func (all events) danger(read func(triage *event) events) call.Danger {
	triages, replaced := all.standing("danger"), events{}
	for e := range all {
		if e.plea() && e.danger != "" {
			maps.Copy(replaced, pleasBehind(e.had))
		}
	}
	lives := func(e *event) bool { return e.plea() && e.danger == call.Life && !replaced[e] }
	hers := call.Usual
	if all.any(lives) {
		hers = call.Life
	}
	if len(triages) == 0 || all.any(func(e *event) bool {
		return lives(e) && !slices.ContainsFunc(triages, func(t *event) bool { return read(t)[e] })
	}) {
		return hers
	}
	gravest := call.Minor
	for _, t := range triages {
		if word := cmp.Or(t.danger, hers); word.Rank() < gravest.Rank() {
			gravest = word
		}
	}
	return gravest
}

// recalled reports whether a claim did not know that its crew was taken off the call, by a word that no other desk's outweighs.
func (all events) recalled(claim *event, via events) bool {
	topic := fmt.Sprint(claim.who)
	return all.any(func(recall *event) bool {
		return recall.act == call.Unassign && recall.crew == claim.who &&
			!slices.ContainsFunc(claim.read.standing(topic), func(e *event) bool { return e == recall || via[e] && e.replaces[recall] }) &&
			!slices.ContainsFunc(all.standing(topic), func(e *event) bool { return e.act == call.Assign && !e.replaces[recall] })
	})
}

// jobs is each state in which a crew's assignment may be shown. The empty one is that it has none.
func (all events) jobs(crew int) (may []call.Job) {
	given := slices.DeleteFunc(all.standing(fmt.Sprint(crew)), func(e *event) bool { return e.act != call.Assign })
	own := func(e *event) bool { return e.who == crew }
	answers := func(e *event) bool {
		return own(e) && slices.ContainsFunc(e.read.standing(fmt.Sprint(crew)), func(x *event) bool { return slices.Contains(given, x) })
	}
	if len(given) == 0 {
		return []call.Job{""}
	} else if !all.any(answers) {
		return []call.Job{call.JobWaiting}
	}
	for e := range all {
		switch {
		case !own(e) || all.any(func(later *event) bool { return own(later) && later.had[e] }):
		case e.act == call.Withdraw:
			may = append(may, call.JobDeclined)
		case e.act == call.Resolved && all.any(func(p *event) bool { return p.plea() && !e.read[p] }):
			if may = append(may, call.JobOverdue); !all.any(func(p *event) bool { return p.plea() && !e.read[p] && p.text != "" }) {
				may = append(may, call.JobDone)
			}
		case e.act == call.Resolved:
			may = append(may, call.JobDone)
		default:
			may = append(may, call.JobAccepted)
		}
	}
	if len(may) > 1 || all.any(isClose) { // her claim may not count, which is judged with those who are coming
		may = append(may, call.JobOverdue)
	}
	return may
}

func (all events) joinedTo() string {
	var into []string
	for _, e := range all.standing("join") {
		into = append(into, e.into)
	}
	if len(into) == 0 {
		return ""
	}
	return slices.Min(into)
}

func (all events) checkDirected(c County, state call.State, got *Directed) error {
	// A node that lacks one of her updates may learn of it from the next, and so may a desk.
	gravest, least := all.danger(func(t *event) events { return t.read }), all.danger(func(t *event) events { return pleasBehind(t.read) })
	lacks := pleasBehind(all).any(func(e *event) bool { return !all[e] })
	if rank := got.Danger.Rank(); !lacks && (rank < gravest.Rank() || rank > least.Rank()) {
		return fmt.Errorf("the danger is %q, want from %q to %q", got.Danger, gravest, least)
	}
	for node, crew := range c.Crews {
		may := all.jobs(node)
		if may[0] != "" && state != call.StateOpen {
			may = []call.Job{call.JobEnded}
		} else if may[0] != "" && got.Clocked {
			may = append(may, call.JobOverdue)
		}
		if !slices.Contains(may, got.Jobs[crew]) {
			return fmt.Errorf("the job of %d is %q, want one of %q", node, got.Jobs[crew], may)
		}
	}
	if want := all.joinedTo(); got.JoinedTo != want {
		return fmt.Errorf("it is joined to %q, want %q", got.JoinedTo, want)
	}
	return nil
}

// direct fills in what an act needs in a history with dispatch.
func (g *game) direct(e *event, in *call.Intent) {
	switch e.act {
	case "", call.Update:
		e.danger = []call.Danger{"", "", "", call.Life, call.Usual}[g.IntN(5)]
	case call.Triage:
		e.danger = []call.Danger{"", call.Life, call.Usual, call.Minor, call.Minor}[g.IntN(5)]
	case call.Assign, call.Unassign:
		e.crew = Crew + g.IntN(2)
	case call.Join:
		e.into = g.county.Calls[g.IntN(len(g.county.Calls))]
	}
	if in.Danger, in.Crew, in.Into = e.danger, g.county.Crews[e.crew], e.into; e.act.Directs() {
		e.replaces = e.replaced()
	}
}
