package act

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
)

// CallAgain makes a call that takes over from one which can take no update. If the speaker has
// made such a call already, and has not ended it, this is an update of that.
func (w *Writer) CallAgain(ctx context.Context, old floodlight.ID, who call.Speaker, in call.Intent, key string) (Saved, error) {
	return w.CallAgainFrom(ctx, lost(old), who, in, key)
}

// lost is a call of which only the id is known.
func lost(id floodlight.ID) call.Call {
	return call.Call{First: call.Post{Message: floodlight.Message{ID: id}}}
}

// CallAgainFrom is CallAgain for one who has the old call as she last saw it, which the node may have lost.
func (w *Writer) CallAgainFrom(ctx context.Context, old call.Call, who call.Speaker, in call.Intent, key string) (Saved, error) {
	id, until := old.First.Message.ID, time.Now().Add(pleaPatience)
	done := sync.OnceFunc(w.turn(id))
	defer done()
	who.Once = call.OnceOf(key, id, in)
	missing := false
	// Her calls that continue it, directly or through others, come in the order in which she made them.
	for chain, i := []floodlight.ID{id}, 0; i < len(chain); i++ {
		r, err := w.read(ctx, chain[i], until)
		if err != nil {
			return Saved{}, err
		}
		chain = append(chain, slices.DeleteFunc(r.next, func(next floodlight.ID) bool { return slices.Contains(chain, next) })...)
		// A resident may not read a stranger's call. After a wipe, only its device shows that it is hers.
		c, held := call.Fold(chain[i], r.posts, r.reader)
		missing = missing || i == 0 && !held
		if !held || !slices.Contains(who.All(), c.First.Device) && (i > 0 || who.All()[0] != "") {
			continue
		}
		if try, again := who.Tried(c.Spoke, r.reader); again {
			if len(r.posts) == 1 && !r.partial && !c.StandIn { // the first try may have ended half way
				w.restate(ctx, try, &old, who, in)
			}
			return savedOf(try), nil
		}
		if old.First.Message.ID == id || old.State != call.StateOpen || c.State == call.StateOpen {
			old = c
		}
	}
	if next := old.First.Message.ID; next != id && old.State == call.StateOpen && old.Exercise == in.Exercise && in.Act == "" {
		done()
		defer w.turn(next)()
		in.Act = call.Update
		return w.act(ctx, next, who, in, until)
	}
	first, err := w.takeOver(ctx, id, &old, who, in, key)
	if err == nil && missing { // the old one may be open elsewhere; the call is saved even if this is not
		_, _ = w.send(ctx, call.ComposeContinued(first), string(call.Join))
	}
	return savedOf(first), err
}

// takeOver makes the call. With a key its id must not depend on what the node has of the old one, so that follows it.
func (w *Writer) takeOver(ctx context.Context, id floodlight.ID, old *call.Call, who call.Speaker, in call.Intent, key string) (call.Post, error) {
	if key == "" {
		return w.call(ctx, old, who, in, key)
	}
	first, err := w.call(ctx, new(lost(id)), who, in, key)
	if err == nil {
		w.restate(ctx, first, old, who, in)
	}
	return first, err
}

// restate never fails a call that is saved: its caller would be told that it is not.
func (w *Writer) restate(ctx context.Context, first call.Post, old *call.Call, who call.Speaker, in call.Intent) {
	if body, adds := call.Restate(first, old, who, in); adds {
		_, _ = w.send(ctx, body, body.Once)
	}
}

// withHerEnd writes a caller's end of a call to the one that it took over from while the node had lost that.
func (w *Writer) withHerEnd(ctx context.Context, id floodlight.ID, r record, who call.Speaker, in call.Intent) (bodies []call.Body, err error) {
	c, _ := call.Fold(id, r.posts, r.reader)
	oldID := c.First.Continues
	if oldID == (floodlight.ID{}) || !slices.Contains(who.All(), c.First.Device) {
		return nil, nil
	}
	old, err := w.read(ctx, oldID, time.Time{})
	if _, tried := who.Tried(old.posts, old.reader); err != nil || tried || !slices.ContainsFunc(old.posts, func(p call.Post) bool {
		return p.Into == id && p.Stamp == call.Stamp{} && p.Message.Origin.Equal(c.First.Message.Origin)
	}) {
		return nil, err
	}
	// Practice ends no real call, and one that a desk has split off is another emergency.
	if was, held := call.Fold(oldID, old.posts, old.reader); c.Exercise != "" && was.Exercise == "" ||
		held && cmp.Or(was.ContinuedIn, was.JoinedTo) == (floodlight.ID{}) {
		return nil, nil
	}
	in.Version, in.Side, who.Run, who.Resumes = "", call.AsCaller, call.NewRun(), nil
	if body, refusal := call.Compose(oldID, old.posts, old.reader, who, in); refusal == nil { // or it never was hers
		bodies = append(bodies, body)
	}
	return bodies, nil
}
