package index

import (
	"iter"
	"slices"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
)

// Reason is why a desk may have to act on a call by itself.
type Reason uint64

// The reasons. See call.FollowUps.
const (
	Crossed   Reason = iota // its duplicates may have been closed with it
	Continued               // its caller has made another in its place
	unkeyed                 // a crew may lack its key; see JobKeys
)

// FollowUp is an act that a desk owes a call.
type FollowUp struct {
	Call   floodlight.ID
	Intent call.Intent
}

func followUpsOf(c *call.Call) (links []link) {
	if c.Crossed != nil {
		links = append(links, link{followUpTable, uint64(Crossed), []byte{}})
	}
	if c.State == call.StateOpen && c.ContinuedIn != (floodlight.ID{}) {
		links = append(links, link{followUpTable, uint64(Continued), slices.Clone(c.ContinuedIn[:])})
	}
	return links
}

// InUse reports whether anyone has read the calls, in this run or in one that left their file.
func (x *Index) InUse() bool {
	x.room.mu.Lock()
	defer x.room.mu.Unlock()
	return x.used.Load() || x.room.bytes[callsFile] > 0
}

// FollowUps yields those that have a reason. None is due any longer once it has been sent.
func (v *View) FollowUps(why Reason) iter.Seq[FollowUp] {
	return func(yield func(FollowUp) bool) {
		for key, value := range v.tx.Under(followUpTable, uint64(why)) {
			var due []FollowUp
			switch r := rowAt(v.tx, floodlight.Cursor(key.B)); why {
			case Crossed:
				due = v.reopenings(r)
			case Continued:
				due = v.joining(r, floodlight.ID(value))
			}
			for _, f := range due {
				if !yield(f) {
					return
				}
			}
		}
	}
}

// reopenings are for the duplicates that a row's close has ended, though it crossed the main caller's news.
func (v *View) reopenings(main *row) (due []FollowUp) {
	closed := slices.DeleteFunc(v.Branch(main.id).Below, func(id floodlight.ID) bool { return states[rowOf(v.tx, id).state] != call.StateClosed })
	if len(closed) == 0 {
		return nil
	}
	head, _ := v.Call(main.id, 0)
	if head.Missing > 0 && v.Status().CatchingUp { // one of those may say that the close had reached her
		return nil
	}
	for _, id := range closed {
		c, _ := v.Call(id, 0)
		if at, ok := call.ClosedWithRow(id, c.Posts, v.Reader()); ok && head.CrossedSince(at, head.Posts, v.Reader()) && v.wasUnder(&c, main.id, at) {
			due = append(due, FollowUp{id, call.Intent{Act: call.Reopen, Text: "Another caller there still needs help.", Words: call.ForAll, Version: c.Version}})
		}
	}
	return due
}

// wasUnder reports whether each join between a call and one that it is Below had come before a place in history.
func (v *View) wasUnder(c *Call, main floodlight.ID, at floodlight.Cursor) bool {
	for step := *c; step.First.Message.ID != main; step, _ = v.Call(step.JoinedTo, 0) {
		if !slices.ContainsFunc(step.Posts, func(p call.Post) bool { return p.Act == call.Join && p.Into == step.JoinedTo && p.Cursor < at }) {
			return false
		}
	}
	return true
}

// joining puts a call under the one that its caller has made in its place, unless a desk has already placed that.
func (v *View) joining(old *row, next floodlight.ID) []FollowUp {
	r := rowOf(v.tx, next)
	if r == nil || !r.open() || r.id == old.id || r.sender != old.sender || r.phone != old.phone || r.is(practice) != old.is(practice) {
		return nil
	}
	c, _ := v.Call(next, 0)
	if c.StandIn || c.First.Continues != old.id || slices.Contains(v.Branch(next).Above, old.id) {
		return nil
	}
	was, _ := v.Call(old.id, 0)
	return []FollowUp{{old.id, call.Intent{Act: call.Join, Into: next.String(), Version: was.Version}}}
}
