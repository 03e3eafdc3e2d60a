package index

import (
	"bytes"
	"math"
	"slices"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index/tables"
)

// Group is a call with all that the node knows of it from other messages than its own.
type Group struct {
	Call
	// Duplicates are the other calls that are joined into it or into its Main, directly or not. Its Version covers them, and the Main.
	Duplicates []Call
	Main       *Call // the call among whose Duplicates it is
	// StillOpen are the calls that are joined into it, and that it has ended without.
	StillOpen []Call
	// Reached is the office whose desk has said that it has the call, and ReachedLatest that it has her latest update too.
	Reached       string
	ReachedLatest bool
}

func joinsOf(r *row) []link {
	if !r.joined() {
		return nil
	}
	return []link{{joinTable, r.into.Tag(), []byte{}}}
}

// covers reports whether a call may stand for one that is joined into it. No call is hidden behind
// one that has ended without it, and no real one behind practice. One that was closed alone has a row by which to reopen it.
func (r *row) covers(duplicate *row) bool {
	return (r.state == duplicate.state || states[duplicate.state].Over()) && r.is(practice) == duplicate.is(practice)
}

// target is the call that one is joined into, or nil if the node has none to show.
func (v *View) target(r *row) *row {
	if r.joined() {
		if into := rowOf(v.tx, r.into); into != nil && into.is(shown) {
			return into
		}
	}
	return nil
}

// joinedInto returns the calls whose target one is. Anyone can make up an id with the same tag.
func (v *View) joinedInto(main *row) (all []*row) {
	for key := range v.tx.Under(joinTable, main.id.Tag()) {
		if r := rowAt(v.tx, floodlight.Cursor(key.B)); r.into == main.id {
			all = append(all, r)
		}
	}
	return all
}

func byID(a, b *row) int { return bytes.Compare(a.id[:], b.id[:]) }

// mainOf follows the joins to their end. Desks that were cut off may have made a ring, which its least id heads.
func (v *View) mainOf(r *row) *row {
	for path := []*row{r}; ; path = append(path, r) {
		next := v.target(r)
		if next == nil || !next.covers(r) {
			return r
		}
		r = next
		if i := slices.IndexFunc(path, func(met *row) bool { return met.id == r.id }); i >= 0 {
			return slices.MinFunc(path[i:], byID)
		}
	}
}

// duplicatesOf is for a call that is its own main.
func (v *View) duplicatesOf(main *row) []*row {
	all := []*row{main}
	for i := 0; i < len(all); i++ {
		for _, r := range v.joinedInto(all[i]) {
			if r.id != main.id && all[i].covers(r) {
				all = append(all, r)
			}
		}
	}
	slices.SortFunc(all[1:], byID)
	return all[1:]
}

// groups returns the duplicates of each main call that has some, by where it last changed, and the places of them all.
func (v *View) groups() (duplicates map[floodlight.Cursor][]*row, hidden map[floodlight.Cursor]bool) {
	duplicates, hidden = map[floodlight.Cursor][]*row{}, map[floodlight.Cursor]bool{}
	for key := range v.tx.From(joinTable, tables.Key{}) {
		r := rowAt(v.tx, floodlight.Cursor(key.B))
		if main := v.mainOf(r); main.id != r.id {
			duplicates[main.changed], hidden[r.changed] = append(duplicates[main.changed], r), true
		}
	}
	return duplicates, hidden
}

// Group is like Call.
func (v *View) Group(id floodlight.ID, mostReplies int) (g Group, ok bool) {
	if g.Call, ok = v.Call(id, mostReplies); !ok {
		return g, false
	}
	r := rowOf(v.tx, id)
	g.Reached = v.reached(&g.First, call.MarkOf(id), "")
	g.ReachedLatest = g.Reached != "" && (r.plea == 0 || v.reached(&g.First, r.plea, g.Reached) != "")
	main := v.mainOf(r)
	for _, other := range append(v.duplicatesOf(main), main) {
		if other.id == id {
			continue
		}
		switch c, held := v.Call(other.id, mostReplies); {
		case held && other == main:
			g.Main = &c
		case held:
			g.Duplicates = append(g.Duplicates, c)
		}
	}
	for _, other := range v.stillOpen(r) {
		if c, held := v.Call(other.id, mostReplies); held && other.id != main.id {
			g.StillOpen = append(g.StillOpen, c)
		}
	}
	g.Version = v.covering(g.Version, g.Others())
	return g, true
}

func (v *View) stillOpen(r *row) (open []*row) {
	for _, left := range v.joinedInto(r) {
		if !r.open() && left.open() {
			open = append(append(open, left), v.duplicatesOf(left)...)
		}
	}
	slices.SortFunc(open, byID)
	return slices.DeleteFunc(open, func(r *row) bool { return !r.open() })
}

// takenUntil is when a group's claims lapse, or zero if none counts. It is taken if somebody is going to any of its
// open calls, or if each of them is said to be resolved.
func takenUntil(members []*row, now second) second {
	coming, resolved := second(0), second(math.MaxUint32)
	for _, r := range members {
		if r.open() && pending(r.coming, now) {
			coming = max(coming, r.coming)
		}
		if r.open() && !pending(r.saidResolved, now) {
			resolved = 0
		} else if r.open() {
			resolved = min(resolved, r.saidResolved)
		}
	}
	return max(coming, resolved)
}

// jobOn is the state of a job on a call, given what it would be if that stood alone. None is done while a joined call asks for help.
func (v *View) jobOn(r *row, alone call.Job) call.Job {
	if alone != call.JobDone {
		return alone
	}
	main := v.mainOf(r)
	if takenUntil(append(v.duplicatesOf(main), main), v.now) == 0 {
		return call.JobOverdue
	}
	return alone
}

// Others are all the calls that are one emergency with it, the main one first.
func (g *Group) Others() []Call {
	if g.Main == nil {
		return g.Duplicates
	}
	return append([]Call{*g.Main}, g.Duplicates...)
}

// Help counts who is on the way to it or to any of the Others, and gives what helpers have said there of going, with their notes.
func (g *Group) Help() (coming int, elsewhere []call.Reply) {
	coming = g.Coming
	for _, other := range g.Others() {
		if g.State != call.StateOpen || other.State != call.StateOpen {
			continue
		}
		coming += other.Coming
		for _, r := range other.Replies {
			counted := func(o call.Reply) bool {
				return o.Act == call.OnMyWay && !o.Outdated && !o.Unheeded && o.Device == r.Device && o.Message.Origin.Equal(r.Message.Origin)
			}
			if r.Boxes != "" { // sealed words have gone to each call, under its own key
				r.Text = ""
			}
			switch {
			case r.Act == call.Note && r.Verified == "" && r.Boxes == "" && !r.ByCaller && other.CountsOn(r.Speaker()): // a desk's has gone to each call
				elsewhere = append(elsewhere, r)
			case r.ByCaller || r.Reopen || r.Act != call.OnMyWay && r.Act != call.Withdraw:
			case !slices.ContainsFunc(g.Replies, counted) && !slices.ContainsFunc(elsewhere, counted):
				elsewhere = append(elsewhere, r)
			case counted(r):
				coming--
			}
		}
	}
	return coming, elsewhere
}

// SealsAnswers reports whether the reader's words will be sealed, since it can read something that one of the row's callers
// has sealed. They are not while an open call has no key, as its caller must be reached.
func (g *Group) SealsAnswers() bool {
	row := append(slices.Clip(g.Others()), g.Call)
	return slices.ContainsFunc(row, func(c Call) bool { return c.SealsAnswers }) &&
		!slices.ContainsFunc(row, func(c Call) bool { return !c.HasKey && c.State == call.StateOpen })
}

// CountsOn reports whether a crew has been given the call, or has said that it is going there.
func (c *Call) CountsOn(crew call.Crew) bool {
	return slices.ContainsFunc(c.Assignments, func(a call.Assignment) bool { return a.Crew == crew }) ||
		slices.ContainsFunc(c.Replies, func(r call.Reply) bool { return r.Act == call.OnMyWay && r.Speaker() == crew })
}

// takenTogether returns the calls of each group that was taken, by a place in history and at a time.
func (v *View) takenTogether(groups map[floodlight.Cursor][]*row, end floodlight.Cursor, at second) map[floodlight.ID]bool {
	taken := map[floodlight.ID]bool{}
	for main, duplicates := range groups {
		var then []*row
		for _, r := range append(duplicates, rowAt(v.tx, main)) {
			heads := r.changed == main
			if r.changed >= end {
				r = &v.asOf(r, end).row
			}
			if r.open() && (heads || r.joined()) {
				then = append(then, r)
			}
		}
		if takenUntil(then, at) != 0 {
			for _, r := range then {
				taken[r.id] = true
			}
		}
	}
	return taken
}

// leftBehind reports whether a call is joined into one that has ended without it, and that had a crew.
func (v *View) leftBehind(r *row) bool {
	main := v.target(r)
	return main != nil && !main.open() && main.due != 0
}
