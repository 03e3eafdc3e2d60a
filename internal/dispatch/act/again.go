package act

import (
	"cmp"
	"context"
	"hash/crc32"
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
	if who.Once = call.OnceOf(key, id, in); who.Once != "" { // the first try may have left this call's turn for another's
		trying := &w.trying[crc32.ChecksumIEEE([]byte(who.Once))%uint32(len(w.trying))]
		trying.Lock()
		defer trying.Unlock()
	}
	done := sync.OnceFunc(w.turn(id))
	defer done()
	mayBeOpen := false           // the old call, which is then tied to the new one
	var onOld, ofOld []call.Post // about the call that she names, and about the one that is taken over
	given := old
	// Her calls that continue it, directly or through others, come in the order in which she made them.
	for chain, i := []floodlight.ID{id}, 0; i < len(chain); i++ {
		r, err := w.read(ctx, chain[i], until)
		if err != nil {
			return Saved{}, err
		}
		chain = append(chain, slices.DeleteFunc(r.next, func(next floodlight.ID) bool { return slices.Contains(chain, next) })...)
		// A resident may not read a stranger's call. After a wipe, only its device shows that it is hers.
		c, held := call.Fold(chain[i], r.posts, r.reader)
		if i == 0 {
			onOld, mayBeOpen = r.posts, !held || c.State == call.StateOpen && slices.Contains(who.All(), c.First.Device)
		}
		if !held || !slices.Contains(who.All(), c.First.Device) && (i > 0 || who.All()[0] != "") {
			continue
		}
		if try, again := who.Tried(c.AsSent().Spoke, r.reader); again {
			if err := w.sealRest(ctx, asSent(try, r.posts), secrets{in: in, old: &old}, r.posts); err != nil {
				return Saved{}, err
			} else if try.Sealed != "" {
				in, _ = w.opened(in, &old, key)
			}
			// The tie goes last, so that try was whole. To restate the call now would undo the answers to it.
			if try.Act != "" || r.partial || c.Over() || answered(r) && tied(onOld, try) {
				return savedOf(try), nil
			}
			if slices.ContainsFunc(c.Spoke, func(p call.Post) bool { return p.Restates }) {
				return w.complete(ctx, try, nil, mayBeOpen, who, in)
			}
			old = asAt(try, r, old, ofOld, given)
			return w.complete(ctx, try, &old, mayBeOpen, who, in) // the first try may have ended half way
		}
		if old.First.Message.ID == id || old.State != call.StateOpen || c.State == call.StateOpen {
			old, ofOld = c, r.posts
		}
	}
	if next := old.First.Message.ID; next != id && old.State == call.StateOpen && old.Exercise == in.Exercise && in.Act == "" {
		done()
		defer w.turn(next)()
		in.Act = call.Update
		return w.act(ctx, next, who, in, until, false)
	}
	open, taken := w.toSend(in, &old, key), old.AsSent()
	if key != "" { // its id must not depend on what the node has of the old call, so that follows it
		taken = new(lost(id))
	}
	first, err := w.call(ctx, taken, who, key, secrets{in: in, old: &old}, open)
	switch {
	case err != nil:
		return Saved{}, err
	case key != "":
		return w.complete(ctx, first, &old, mayBeOpen, who, open)
	case mayBeOpen:
		_ = w.tie(ctx, first) // the call is whole without it
	}
	return savedOf(first), nil
}

// answered reports whether a call has more than its first message.
func answered(r record) bool {
	return len(slices.DeleteFunc(slices.Clone(r.posts), func(p call.Post) bool { return p.Act == call.Sealed })) > 1
}

// asSent is one of a call's messages without what has been read of its sealed part. One that Restates has that of the first message.
func asSent(p call.Post, posts []call.Post) call.Post {
	id := p.Message.ID
	if p.Restates {
		id = p.Call
	}
	if i := slices.IndexFunc(posts, func(sent call.Post) bool { return sent.Message.ID == id }); i >= 0 {
		return posts[i]
	}
	return call.Post{}
}

// asAt is the old call by which to complete a first try. Once that has been answered, words that came after it do not show that it ended half way.
func asAt(try call.Post, r record, old call.Call, ofOld []call.Post, given call.Call) call.Call {
	if !answered(r) || ofOld == nil {
		return old
	}
	before := slices.DeleteFunc(slices.Clone(ofOld), func(p call.Post) bool { return p.Cursor > try.Cursor })
	if then, held := call.Fold(old.First.Message.ID, before, r.reader); held {
		return then
	}
	return given
}

// complete sends what follows the first message of a call that continues another under a key. With no old call, that has been restated.
func (w *Writer) complete(ctx context.Context, first call.Post, old *call.Call, mayBeOpen bool, who call.Speaker, in call.Intent) (Saved, error) {
	var err error
	if old != nil {
		if body, adds := call.Restate(first, old.AsSent(), who, in); adds {
			_, err = w.send(ctx, body, body.Once)
		}
	}
	if err == nil && mayBeOpen {
		err = w.tie(ctx, first)
	}
	if err != nil {
		return Saved{}, partlySaved(err)
	}
	return savedOf(first), nil
}

func (w *Writer) tie(ctx context.Context, first call.Post) error {
	_, err := w.send(ctx, call.ComposeContinued(first), string(call.Continued))
	return err
}

// tied reports whether an old call's messages say that a first message takes over from it.
func tied(old []call.Post, first call.Post) bool {
	return slices.ContainsFunc(old, func(p call.Post) bool {
		return p.Act == call.Continued && p.Into == first.Message.ID && p.Message.Origin.Equal(first.Message.Origin)
	})
}

// withHerEnd writes a caller's end of a call to each earlier one that was taken over while it was lost or open, the oldest first.
func (w *Writer) withHerEnd(ctx context.Context, id floodlight.ID, r record, who call.Speaker, in call.Intent) (bodies []call.Body, err error) {
	c, _ := call.Fold(id, r.posts, r.reader)
	in = in.WithoutWords()
	in.Version, in.Side, who.Resumes = "", call.AsCaller, nil
	for c.First.Continues != (floodlight.ID{}) && (slices.Contains(who.All(), c.First.Device) || who.All()[0] == "") {
		oldID := c.First.Continues
		old, err := w.read(ctx, oldID, time.Time{})
		if err != nil {
			return nil, err
		} else if _, tried := who.Tried(old.posts, old.reader); tried || !tied(old.posts, c.First) {
			break
		}
		// Practice ends no real call, and one that a desk has split off is another emergency.
		was, held := call.Fold(oldID, old.posts, old.reader)
		if c.Exercise != "" && was.Exercise == "" || held && cmp.Or(was.ContinuedIn, was.JoinedTo) == (floodlight.ID{}) && c.JoinedTo != oldID && !lostWithItsKey(&was, old.posts, who) {
			break
		}
		who.Run = call.NewRun()
		body, refusal := call.Compose(oldID, old.posts, old.reader, who, in)
		if refusal != nil { // it never was hers
			break
		}
		if bodies, c = slices.Insert(bodies, 0, body), was; c.StandIn || !held {
			break
		}
	}
	return bodies, nil
}

// lostWithItsKey reports whether a call is the speaker's, though readers cannot count her word that she has continued it, and no desk has split it off.
func lostWithItsKey(c *call.Call, posts []call.Post, who call.Speaker) bool {
	return !c.First.Own && c.First.ProofBy(who.Secret) != "" && !slices.ContainsFunc(posts, func(p call.Post) bool { return p.Act == call.Split && p.Verified != "" })
}
