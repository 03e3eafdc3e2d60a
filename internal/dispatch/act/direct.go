package act

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
)

// Find returns the id of the call with a code, or whose id begins so. The node may have given up all of it but a reply, which can be retried.
func (w *Writer) Find(ctx context.Context, name string) (id floodlight.ID, err error) {
	read := w.index.ReadAll
	if whole, err := floodlight.ParseID(name); err == nil {
		read = func(ctx context.Context, f func(*index.View)) error { return w.index.ReadCall(ctx, whole, f) }
	}
	readErr := read(ctx, func(v *index.View) {
		if id, err = v.Find(name); errors.Is(err, call.ErrNotFound) {
			if answered, none := v.FindAnswered(name); none == nil {
				id, err = answered, nil
			}
		}
	})
	return id, cmp.Or(readErr, err)
}

// FindFor is Find for an act that may be a retry. That goes to the call of its first try, though the name may now mean another.
func (w *Writer) FindFor(ctx context.Context, name string, who call.Speaker, in call.Intent, key string) (id floodlight.ID, err error) {
	again := false
	err = w.index.ReadAll(ctx, func(v *index.View) {
		again = slices.ContainsFunc(v.Named(name), func(named floodlight.ID) bool {
			id, who.Once = named, call.OnceOf(key, named, in)
			_, tried := w.tried(who, record{reader: v.Reader(), posts: v.Posts(named)})
			return tried
		})
	})
	if err != nil || again {
		return id, err
	}
	return w.Find(ctx, name)
}

var errNeedsGroup = errors.New("the index may not have read the calls that are joined to this one")

// compose adds to call.Compose what depends on the crews and on other calls, and the bodies that go to those.
// grouped says that the index has read those calls, even if it is still reading.
func (w *Writer) compose(ctx context.Context, id floodlight.ID, r record, who call.Speaker, in call.Intent, grouped bool) (body call.Body, others []call.Body, err error) {
	if in.Act == call.Join && in.Into != "" {
		into, err := w.Find(ctx, in.Into)
		if err != nil {
			return body, nil, err
		}
		in.Into = into.String()
	}
	if body, err = composeSealed(id, r.posts, r.reader, who, in); err != nil {
		return body, nil, err
	}
	if !call.IsDesksNote(r.reader, body, in.Side) && (in.Act == call.Note || call.IsHers(id, r.posts, r.reader, body)) {
		if in.Act == call.Cancel || in.Act == call.Resolved {
			others, err = w.withHerEnd(ctx, id, r, who, in)
		} else if body.Boxes != "" || who.InRow && body.Withheld() {
			readErr := w.index.Read(func(v *index.View) { others, err = toOtherCallers(v, who, in, body, nil) })
			err = cmp.Or(readErr, err)
		}
		return body, others, err
	}
	read := w.index.Read
	if grouped {
		read = w.index.ReadGathered
	}
	// What is joined to the call may be far older than it.
	readErr := read(func(v *index.View) {
		switch others, err = nil, nil; {
		case v.Reading() && standsAlone(id, r, in.Act):
		case v.Reading() && !grouped:
			err = errNeedsGroup
		case in.Act == call.Join:
			if err = checkJoin(v, id, body.Into); err == nil {
				others, err = turnedRound(v, who, body)
			}
			if err == nil && others == nil {
				others, err = parting(v, who, in, body)
			}
		case in.Act == call.Split:
			others, err = parting(v, who, in, body)
		case in.Act == call.Assign:
			err = nameCrew(v, &body)
		case in.Act == call.Close && leavesOpen(id, r, body): // her news may be about all of the joined calls
		default:
			g, _ := v.Group(id, math.MaxInt)
			body.Singly = in.Act == call.Close && g.Main != nil
			others, err = alongWith(v, &g, who, in, body)
		}
		if err == nil && (in.Act == call.OnMyWay && body.Boxes != "" || who.InRow && body.Withheld() && slices.Contains(forWholeRow, in.Act)) {
			others, err = toOtherCallers(v, who, in, body, others)
		}
	})
	return body, others, cmp.Or(readErr, err)
}

// standsAlone reports whether a crew sets out, and undoes no Resolved, which would stand on the joined calls too.
func standsAlone(id floodlight.ID, r record, act call.Act) bool {
	c, _ := call.Fold(id, r.posts, r.reader)
	return act == call.OnMyWay && !slices.ContainsFunc(c.Said, func(said call.Reply) bool { return said.Act == call.Resolved })
}

// leavesOpen reports whether the node has a plea that an office's close has not seen.
func leavesOpen(id floodlight.ID, r record, end call.Body) bool {
	m := floodlight.Message{Kind: floodlight.KindSOS, Origin: r.reader.Identity, Sent: r.reader.Now, Body: end.Encode()}
	sent := r.reader.Post(floodlight.Entry{Message: m})
	c, _ := call.Fold(id, append(slices.Clip(r.posts), sent), r.reader)
	return sent.Verified != "" && c.State == call.StateOpen
}

func nameCrew(v *index.View, body *call.Body) error {
	crew, signedOn := v.Crew(body.Crew, 0)
	switch body.CrewName = crew.Called(crew.Name); {
	case !signedOn:
		return unknown("the node knows of no crew %v; it must sign on first", body.Crew)
	case crew.Role == call.RoleRevoked:
		return reworded{ErrRevoked, fmt.Sprintf("the crew %q has been revoked", body.CrewName)}
	case crew.Off:
		return unknown("the crew %q has signed off", crew.Name)
	case crew.Struck && crew.MoreJobs == 0:
		return unknown("the crew %q has been taken off the list; it must sign on again", crew.Name)
	}
	return body.Fit()
}

func checkJoin(v *index.View, id, into floodlight.ID) error {
	duplicate, _ := v.Call(id, 0)
	switch main, held := v.Group(into, 0); {
	case !held:
		return call.ErrNotFound
	case main.State != call.StateOpen:
		return fmt.Errorf("%w: %v is %s", call.ErrEnded, main.Code, main.State)
	case slices.Contains(waysUp(&main)(into), id) && (duplicate.First.Continues != into || main.JoinedTo != id): // see turnedRound
		return fmt.Errorf("%w: %v is this call, or one of its duplicates", call.ErrMalformed, main.Code)
	case (main.Exercise == "") != (duplicate.Exercise == ""):
		return fmt.Errorf("%w: one of the calls is real, and one is practice", call.ErrMalformed)
	}
	return nil
}

// waysUp gives, for any call of a group, the calls from that one to the group's head.
func waysUp(g *index.Group) func(floodlight.ID) []floodlight.ID {
	into := map[floodlight.ID]floodlight.ID{}
	for _, c := range append(g.Others(), g.Call) {
		into[c.First.Message.ID] = c.JoinedTo
	}
	head := cmp.Or(g.Main, &g.Call).First.Message.ID
	return func(at floodlight.ID) []floodlight.ID {
		way := []floodlight.ID{at}
		for len(way) <= len(into) && at != head {
			at = into[at]
			way = append(way, at)
		}
		return way
	}
}

// farthestFirst sorts the other calls of a group so that each comes before the one that it is joined into.
// A call that is closed or reopened leaves the group, and would hide from a retry those that are under it.
func farthestFirst(g *index.Group) []index.Call {
	others, wayUp := slices.Clone(g.Others()), waysUp(g)
	slices.SortStableFunc(others, func(a, b index.Call) int { return len(wayUp(b.First.Message.ID)) - len(wayUp(a.First.Message.ID)) })
	return others
}

// alongWith writes what an act says to the other calls of its group: those that the user has seen, and that no earlier try reached.
func alongWith(v *index.View, g *index.Group, who call.Speaker, in call.Intent, body call.Body) (bodies []call.Body, err error) {
	wayUp := waysUp(g)
	for _, c := range farthestFirst(g) {
		version, seen := v.Covered(in.Version, &c)
		its, goes := along(v, g, &c, in, body)
		if _, tried := who.Tried(c.Posts, v.Reader()); !goes || !seen || tried || c.State != g.State {
			continue
		}
		its.Side = call.AsHelper
		same := call.Speaker{Devices: who.Devices, Once: who.Once, Along: true, Upward: !slices.Contains(wayUp(c.First.Message.ID), g.First.Message.ID), AfterEnd: who.AfterEnd}
		more, err := composeAll(v, []target{{c.First.Message.ID, version}}, same, its)
		if err != nil {
			return nil, err
		}
		bodies = append(bodies, more...)
	}
	return bodies, nil
}

var forWholeRow = []call.Act{call.Assign, call.OnMyWay, call.Withdraw}

// toOtherCallers adds a crew's sealed words, as a note, to each open call of the row that does not get them otherwise.
// Its caller is shown what the crew says on the others, and lacks their keys. It does so too with words forWholeRow that a call
// with no key goes without, so that the desks and crews still have them.
func toOtherCallers(v *index.View, who call.Speaker, in call.Intent, body call.Body, bodies []call.Body) ([]call.Body, error) {
	g, _ := v.Group(body.Call, math.MaxInt)
	if in.Act == call.Note && !g.CountsOn(crewOn(v, &g.Call, body.Device)) {
		return bodies, nil
	}
	var targets []target
	for _, c := range g.Others() {
		id := c.First.Message.ID
		if _, tried := who.Tried(c.Posts, v.Reader()); !tried && c.State == call.StateOpen && !slices.ContainsFunc(bodies, func(b call.Body) bool { return b.Call == id }) {
			targets = append(targets, target{id, ""})
		}
	}
	note := call.Intent{Act: call.Note, Text: in.Text, Name: in.Name, Words: in.Words, Side: call.AsHelper}
	notes, err := composeAll(v, targets, call.Speaker{Devices: who.Devices, Once: who.Once, Along: true}, note)
	return append(bodies, notes...), err
}

// along is what an act on one call of a group means for another.
func along(v *index.View, g *index.Group, other *index.Call, in call.Intent, body call.Body) (its call.Intent, goes bool) {
	switch in.Act {
	case call.Reopen:
		return in, g.Main == nil && !slices.ContainsFunc(other.Replies, func(said call.Reply) bool { return said.Singly && !said.Outdated })
	case call.Triage:
		if in.Danger == "" && other.OwnLife { // to undo the row's word gives a duplicate back its own
			in.Danger = call.Life
			return in, g.Main == nil && other.Danger != call.Life
		}
		return in, g.Main == nil
	case call.Close, call.Note: // the one in danger may be any of their callers
		return in, g.Main == nil
	case call.Resolved: // so that any caller's next plea undoes it
		return in, true
	case call.OnMyWay, call.Withdraw:
		return answerAlong(crewOn(v, other, body.Device), g, other, in)
	case call.Unassign: // the crew's claim on any of them may be on its way
		return in, true
	}
	return in, false
}

// answerAlong takes a crew's answer to each other call that counts on the crew, and its taking back of a close to those that it closed.
func answerAlong(crew call.Crew, g *index.Group, other *index.Call, in call.Intent) (its call.Intent, goes bool) {
	lastWord := func(c *index.Call) (said call.Reply) {
		if i := slices.IndexFunc(c.Said, func(r call.Reply) bool { return r.Speaker() == crew }); i >= 0 {
			said = c.Said[i]
		}
		return said
	}
	said, assigned := lastWord(other), slices.ContainsFunc(other.Assignments, func(a call.Assignment) bool { return a.Crew == crew })
	takeBack := call.Intent{Act: call.Withdraw, Name: in.Name}
	switch {
	case said.Act == call.Close && said.Verified != "":
		return takeBack, g.Main == nil && !said.Singly && lastWord(&g.Call).Act == call.Close
	case in.Act == call.Withdraw:
		return takeBack, said.Act.Claims() ||
			slices.ContainsFunc(other.Assignments, func(a call.Assignment) bool { return a.Crew == crew && a.Answer == call.JobWaiting })
	case assigned, said.Act != call.Withdraw && slices.ContainsFunc(other.Posts, func(p call.Post) bool { return p.Act == call.OnMyWay && p.Speaker() == crew }):
		return in, true
	}
	return takeBack, said.Act.Claims() // which it made only by way of the join
}

// reworded is one of the reasons for a refusal, in words for something other than a call or an exercise.
type reworded struct {
	reason error
	text   string
}

func (e reworded) Error() string { return e.text }
func (e reworded) Unwrap() error { return e.reason }

func unknown(format string, args ...any) error {
	return reworded{call.ErrNotFound, fmt.Sprintf(format, args...)}
}
