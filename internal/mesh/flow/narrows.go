package flow

import (
	"time"

	"floodlight.example/floodlight/internal/mesh/credit"
	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/part"
	"floodlight.example/floodlight/internal/support/mark"
)

// The tree goes round a narrow path, and round a slow radio, if it can. One that it stays on is a place that every message
// must pass, and tells admission how many it has room for. journal/design/thin-lines.md has the trials.

const (
	// The tree has had its chance to go round a link after goesRoundIn.
	goesRoundIn = 4 * time.Second
	// Messages can have lineUse of a line, less lineUpkeep bytes a second. A radio has retries, and turns between its links.
	lineUse, lineUpkeep, radioUse = 0.8, 180, 0.5
	// Fresh ones leave oldPart of that to old ones that wait.
	oldPart = 0.5
)

// reportNarrows runs at a tick.
func (f *Flow) reportNarrows() {
	var passed link.Set
	branches := f.Tree.Branches() &^ f.Queue.Thin()
	for s := range f.Up().All() {
		if l := &f.slots[s]; !branches.Has(s) {
			l.spareAt = f.Now
		} else {
			passed.Put(s, f.Tree.Bridges().Has(s) || f.Now >= l.spareAt+goesRoundIn)
		}
	}
	for s := range passed.All() {
		path := f.Queue.Path(s)
		if !path.Narrow() || mark.Off("line-room") {
			continue
		}
		if sharing := f.Queue.Sharing(s) & passed; sharing != 0 {
			f.report(credit.Room{Cause: credit.Air}, sharing, radioUse*path.Rate())
		} else {
			f.report(credit.Room{Cause: credit.Line, Link: s}, link.Only(s), lineUse*path.Rate()-lineUpkeep)
		}
	}
	if f.Tree.Parent() == link.None { // no toll keeps a root's children away, so only its bridges are sure to need it
		passed &= f.Tree.Bridges()
	}
	if f.slowRelay = passed.Len() > 1 && f.slowRadio() && !f.Medium.Crowded() && mark.On("slow-relay-room"); f.slowRelay {
		f.Queue.SurveyRadio(f.Now, passed)
		// What it has yet to be sent waits at its neighbours, and shows only in how late it comes.
		late := mark.Or("late-at-slow-relay", f.admission.FreshDelay()-f.Tree.Phones().UsualWorst(), 0)
		f.report(credit.Room{Cause: credit.Air, Queued: late}, passed, radioUse*f.Queue.Rate())
	}
}

// report takes some links that each carry every message, and the bytes a second that they have between them.
func (f *Flow) report(room credit.Room, links link.Set, rate float64) {
	waiting, backlog := 0, false
	for s := range links.All() {
		fresh, old := f.Queue.Waiting(s)
		if !old { // those that have been asked for have no size yet
			fresh = max(fresh, f.Queue.Queued(s)*int(part.LinkBytes(f.meanBytes)))
		}
		waiting, backlog = waiting+fresh, backlog || old || f.Puller.Behind(s)
	}
	if rate = max(rate, 1); backlog {
		rate *= 1 - oldPart
	}
	room.Messages = rate / float64(links.Len()) / part.LinkBytes(f.meanBytes)
	room.Queued = max(room.Queued, time.Duration(min(float64(waiting)/rate, time.Hour.Seconds())*float64(time.Second)))
	f.admission.Report(room)
}

// Outpaced reports whether every neighbour's radio is far faster than the node's. As their root it would relay for them all.
func (f *Flow) Outpaced() bool {
	slow := func(s link.Slot) bool { return f.Queue.Rate() >= tooSlowShare*f.Queue.PeerRate(s) }
	return f.slowRadio() && !f.Medium.Crowded() && f.Up().Len() > 1 && f.Up().Where(slow) == 0 && mark.On("slow-root")
}
