package call

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	"floodlight.example/floodlight"
)

// AcceptTime is how long a crew has to answer an assignment.
const AcceptTime = 5 * time.Minute

// topic names one of the registers that trusted keys share. A word in one stands until another has seen it.
type topic struct {
	act  Act
	crew Crew
}

func topicOf(act Act, crew Crew) topic {
	switch act {
	case Assign, Unassign:
		return topic{Assign, crew}
	case Split:
		act = Join
	}
	return topic{act: act}
}

// register returns the words that stand on a topic. There are several if desks spoke while cut off.
func (t *thread) register(on topic) []*word { return heads(t.directions[on]) }

// joinedTo keeps a call apart if any desk's standing word says so.
func (t *thread) joinedTo() (into floodlight.ID) {
	for i, w := range t.register(topicOf(Join, 0)) {
		if w.Act == Split || w.Into == t.id {
			return floodlight.ID{}
		}
		if i == 0 || bytes.Compare(w.Into[:], into[:]) < 0 {
			into = w.Into
		}
	}
	return into
}

// continuedIn is the call that the caller says has taken over from this one. Any desk's word comes first.
func (t *thread) continuedIn() floodlight.ID {
	hers := slices.IndexFunc(t.words, func(w *word) bool { return w.Act == Continued && w.by == t.caller })
	if hers < 0 || t.register(topicOf(Join, 0)) != nil {
		return floodlight.ID{}
	}
	next := t.words[hers].Into
	if slices.ContainsFunc(t.directions[topicOf(Parted, 0)], func(w *word) bool { return w.Into == next }) {
		return floodlight.ID{}
	}
	return next
}

// ComposeContinued writes a caller's word to a call that may be open, that a first message takes over from it.
func ComposeContinued(first Post) Body {
	return Body{Act: Continued, Call: first.Continues, Device: first.Device, Seq: 1, DeskKeys: DeskKeys{Into: first.Message.ID}}
}

// splitOff reports whether a close or a Resolved came by way of a join that a desk undid, neither knowing of the other.
func (t *thread) splitOff(end *word) bool {
	return slices.ContainsFunc(t.splitsAfter(end), func(split *word) bool { return !split.follows(end) && !t.joinsHerNext(split) })
}

// joinsHerNext reports whether a word joins the call into the one that she has made in its place, which asks for help by itself.
func (t *thread) joinsHerNext(join *word) bool {
	return join.Act == Join && slices.ContainsFunc(t.words, func(w *word) bool { return w.Act == Continued && w.by == t.caller && w.Into == join.Into })
}

// splitsAfter are the words that undo the join by way of which one came, if it came by one: a split, a join into
// another call, or word that a call between this one and the row's head has been parted from it.
func (t *thread) splitsAfter(along *word) []*word {
	all, parted := t.directions[topicOf(Join, 0)], t.directions[topicOf(Parted, 0)]
	joins := heads(where(all, func(w *word) bool { return w.Act == Join && w.in(along.saw) }))
	if joins == nil {
		return nil
	}
	undoes := func(w *word) bool {
		return !slices.ContainsFunc(joins, func(join *word) bool { return join.follows(w) || join.Into == w.Into })
	}
	seen := behind(where(parted, along.follows), parted)
	fromAbove := func(w *word) bool { return !w.in(seen) && slices.ContainsFunc(joins, w.follows) }
	return append(where(all, undoes), where(parted, fromAbove)...)
}

// fromDuplicate is listed by a Resolved that was said of one of the call's duplicates.
var fromDuplicate = Stamp{"+", 1}

// partedFrom reports whether a claim came from a duplicate, and had not heard that one was split off.
func (t *thread) partedFrom(claim *word) bool {
	return claim.saw.covers(fromDuplicate) && slices.ContainsFunc(t.register(topicOf(Parted, 0)), func(w *word) bool { return !claim.follows(w) })
}

// Job is where a crew stands with a call.
type Job string

// The states of a job.
const (
	JobWaiting  Job = "waiting"  // for the crew's answer
	JobAccepted Job = "accepted" // it is on its way
	JobDone     Job = "done"     // it says that the call is resolved
	JobDeclined Job = "declined" // or it has turned back
	JobOverdue  Job = "overdue"  // it has not answered, or its claim has lapsed or no longer counts
	JobRecalled Job = "recalled" // it is on its way, and a desk has taken the call from it
	JobEnded    Job = "ended"    // the call has
)

// At is what a job has become by now, given when the crew's next word is due.
func (j Job) At(due, now time.Time) Job {
	if j == JobDeclined || j == JobEnded || Pending(due, now) {
		return j
	}
	return JobOverdue
}

// Assignment gives a call to a crew. Only a desk ends it: time makes it overdue, and never takes it away.
type Assignment struct {
	Post       // the desk's
	Answer Job // which no clock changes
	State  Job
	Due    time.Time // zero if the desk must act already
	// WouldWait is until when the job would wait for an answer, if its ended call opened again.
	WouldWait time.Time
}

// assign leaves out the jobs of a revoked crew, but for those whose report still stands.
func (t *thread) assign(c *Call, state State, stances map[author]stance) {
	for on := range t.directions {
		given := where(t.register(on), func(w *word) bool { return w.Act == Assign })
		if len(given) == 0 {
			continue
		}
		a := Assignment{Post: *given[0].Post, Answer: JobEnded}
		answer, due := t.answer(given, stances)
		if m := t.dropped(on.crew); m != nil && answer != JobDone {
			c.noteReturned(m)
			continue
		}
		if state == StateOpen {
			a.Answer, a.Due = answer, due
		} else if answer == JobWaiting {
			a.WouldWait = due
		}
		a.State = a.Answer.At(a.Due, t.Now)
		c.Assignments = append(c.Assignments, a)
	}
	slices.SortFunc(c.Assignments, func(a, b Assignment) int { return cmp.Compare(a.Crew, b.Crew) })
}

// answer is a crew's last word, if it has spoken in the knowledge of its assignment.
func (t *thread) answer(given []*word, stances map[author]stance) (Job, time.Time) {
	i := slices.IndexFunc(t.words, func(w *word) bool {
		return w.stamped() && (w.Act.Claims() || w.Act == Withdraw) && slices.ContainsFunc(given, w.follows) &&
			CrewOf(w.Message.Origin, w.Device) == given[0].Crew
	})
	if i < 0 {
		return JobWaiting, LapseOf(given[0].Entry()).Add(AcceptTime - ClaimTime)
	}
	switch s := stances[t.words[i].by]; {
	case s.Act == Withdraw:
		return JobDeclined, time.Time{}
	case !s.counts, s.unheeded:
		return JobOverdue, time.Time{}
	case s.Act == OnMyWay:
		return JobAccepted, LapseOf(s.Entry())
	default:
		return JobDone, LapseOf(s.Entry())
	}
}

// recalled reports whether a desk has taken the call from a claim's crew, which did not know that. To give it
// back revives no claim, since the crew may have turned. Only a desk that had not heard of the recall outweighs it.
func (t *thread) recalled(claim *word) bool {
	if t.directions == nil || claim.Act != OnMyWay {
		return false
	}
	on := topicOf(Assign, CrewOf(claim.Message.Origin, claim.Device))
	all := t.directions[on]
	seen := behind(where(all, claim.follows), all)
	var assigners []knowledge
	for _, w := range where(t.register(on), func(w *word) bool { return w.Act == Assign }) {
		assigners = append(assigners, behind([]*word{w}, all))
	}
	return slices.ContainsFunc(all, func(recall *word) bool {
		return recall.Act == Unassign && !recall.in(seen) && !slices.ContainsFunc(assigners, func(k knowledge) bool { return !recall.in(k) })
	})
}

// behind is some of a topic's words and all that they saw. One that had no room for all saw what those had seen.
func behind(some, all []*word) knowledge {
	k := known(some, true)
	for _, w := range all {
		if len(k) > mostRuns && w.in(k) {
			k.add(w.saw)
		}
	}
	return k
}

// direct writes a desk's word. Each is a run of its own, so that to have seen one says nothing of another.
func (d *draft) direct() error {
	if d.body.Device = d.who.devices()[0]; d.Trust.Of(d.Identity, d.body) == "" {
		return ErrNotTrusted
	}
	saw := []knowledge{d.seenOn(topicOf(d.body.Act, d.body.Crew))}
	if d.body.Act == Triage {
		if saw = append(saw, d.seen.pleas); d.seen.heard != 0 {
			d.body.Seen = d.seen.latest
		}
	}
	if d.body.Act == Triage && d.who.Along {
		saw = append(saw, d.seenOn(topicOf(Join, 0)), d.seenOn(topicOf(Parted, 0)))
	}
	if d.body.Act == Parted && !d.who.Upward {
		saw = append(saw, listed(d.directions[topicOf(Join, 0)], false))
	}
	if d.body.Act == Split || d.body.Act == Parted || d.body.Act == Join {
		saw = append(saw, d.seen.closes)
	}
	d.stamp(nil, saw...)
	return nil
}

// seenOn is the words on a topic, but for others' that stand and that the user has not been shown.
func (d *draft) seenOn(on topic) knowledge {
	standing, me := d.register(on), author{string(d.Identity), d.body.Device}
	return listed(where(d.directions[on], func(w *word) bool {
		return w.in(d.seen.directions) || d.body.Act.Directs() && (w.by == me || !slices.Contains(standing, w))
	}), false)
}

// direction adds to a body what only an act that Directs takes.
func (in Intent) direction(b Body) (Body, error) {
	switch {
	case (in.Crew != 0) != (in.Act == Assign || in.Act == Unassign):
		return b, fmt.Errorf("%w: assign and unassign need a crew, and no other act takes one", ErrMalformed)
	case (in.Into != "") != (in.Act == Join):
		return b, fmt.Errorf("%w: join needs a call to go into, and no other act takes one", ErrMalformed)
	}
	if b.Crew, b.Into = in.Crew, idOf(in.Into); in.Into != "" && b.Into == (floodlight.ID{}) {
		return b, fmt.Errorf("%w: %.40q", ErrNotFound, in.Into)
	}
	return b, nil
}
