package act

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"iter"
	"math"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
)

const (
	// MaxNoteBytes bounds the text that goes to every call of an ending.
	MaxNoteBytes = 200
	// sendsAtOnce share a write to the disk.
	sendsAtOnce = 256
	readAtOnce  = 16 * sendsAtOnce
	// beforeExercise comes before the id of each exercise that has not been ended in a Preview's Seen, and spared too if it is another office's.
	beforeExercise, spared = "__", "not-"
)

// Ending picks the open calls that the end of an exercise closes.
type Ending struct {
	// Unmarked picks every call, and not only those marked as practice. If it is nil, an
	// ending does as its preview did.
	Unmarked *bool
	Search   string
	Except   []floodlight.ID
}

// Preview is what an ending would do.
type Preview struct {
	Exercise *Exercise // one that is running, which may be another office's
	Unmarked bool
	Open     int    // how many calls it would close
	Seen     string // for EndExercise
	Undoable int    // how many calls UndoEnding would open
}

// seen is a place in history, whether unmarked calls were shown, and a sum of what narrowed them.
func (e Ending) seen(at index.Cursor, unmarked bool) string {
	sum := crc32.ChecksumIEEE([]byte(e.Search))
	for _, id := range e.Except {
		sum += uint32(id.Tag())
	}
	kind := "_m"
	if unmarked {
		kind = "_u"
	}
	return at.String() + kind + strconv.FormatUint(uint64(sum), 36)
}

// inState lists the calls in a state, by their callers' latest word.
func inState(v *index.View, state call.State, filter index.Filter) []floodlight.ID {
	filter.States = []call.State{state}
	return v.List(index.Query{Filter: filter, Order: index.ByNews, Most: math.MaxInt}).IDs
}

// each yields those.
func each(v *index.View, state call.State, filter index.Filter, mostReplies int) iter.Seq[index.Call] {
	return func(yield func(index.Call) bool) {
		for _, id := range inState(v, state, filter) {
			if c, held := v.Call(id, mostReplies); held && c.State == state && !yield(c) {
				return
			}
		}
	}
}

func (e Ending) picks(c *index.Call, o office) bool {
	return !slices.Contains(e.Except, c.First.Message.ID) &&
		!slices.ContainsFunc(o.others, func(other Exercise) bool { return other.ID == c.Exercise })
}

// PreviewEnding says what an ending would do now. It shows the first calls that it would close, with no
// replies, by their callers' latest word. If it has to start again, so does their count.
func (w *Writer) PreviewEnding(ctx context.Context, e Ending, most int, show func(i int, c index.Call)) (p Preview, err error) {
	o, err := w.office(ctx)
	if err != nil {
		return p, err
	}
	p.Exercise = o.exercise()
	readErr := w.index.ReadAll(ctx, func(v *index.View) {
		p.Open, p.Unmarked = 0, *cmp.Or(e.Unmarked, new(false))
		p.Seen, p.Undoable = e.seen(v.Here(), p.Unmarked), len(latestEnding(v, o))
		for _, id := range inState(v, call.StateOpen, index.Filter{Search: e.Search, Exercise: !p.Unmarked}) {
			if p.Open >= most && len(o.others) == 0 { // its id says all that is needed, and spares reading its messages
				if !slices.Contains(e.Except, id) {
					p.Open++
				}
			} else if c, held := v.Call(id, 0); held && c.State == call.StateOpen && e.picks(&c, o) {
				if p.Open++; p.Open <= most {
					show(p.Open-1, c)
				}
			}
		}
	})
	for _, x := range o.others {
		p.Seen += beforeExercise + spared + x.ID
	}
	for _, x := range o.unended {
		p.Seen += beforeExercise + x.ID
	}
	return p, readErr
}

// target is a call as a desk saw it.
type target struct {
	id      floodlight.ID
	version string
}

// EndExercise closes the calls of a preview, which the ending may narrow, and counts them. One whose
// caller has spoken since stays open. Unless there is a search, it also withdraws the preview's
// exercise. After a failure, the same request does the rest.
func (w *Writer) EndExercise(ctx context.Context, e Ending, seen, note string) (int, error) {
	w.ending.Lock()
	defer w.ending.Unlock()
	shown := strings.Split(seen, beforeExercise)
	seen, shown = shown[0], shown[1:]
	place, scope, _ := strings.Cut(seen, "_")
	at, err := index.ParseCursor(place)
	if err != nil {
		return 0, fmt.Errorf(`%w: "seen" must be that of a preview`, call.ErrMalformed)
	}
	o, err := w.officeFor(ctx, note)
	if err != nil {
		return 0, err
	}
	for _, name := range shown { // it may have ended since, and its calls were not in the preview
		if id, another := strings.CutPrefix(name, spared); another {
			o.others = append(o.others, Exercise{ID: id})
		}
	}
	unmarked := *cmp.Or(e.Unmarked, new(strings.HasPrefix(scope, "u")))
	fits := slices.ContainsFunc([]Ending{{}, {Search: e.Search}, e}, func(wider Ending) bool { return wider.seen(at, unmarked) == seen })
	var targets []target
	if err := w.index.ReadAll(ctx, func(v *index.View) {
		if targets, fits = nil, fits && at.From <= v.End() && v.Fits(at); !fits {
			return
		}
		for c := range each(v, call.StateOpen, index.Filter{Search: e.Search, Exercise: !unmarked}, 0) {
			if e.picks(&c, o) && previewed(v, &c, at.From) {
				targets = append(targets, target{c.First.Message.ID, c.Version})
			}
		}
	}); err != nil {
		return 0, err
	}
	if !fits {
		return 0, ErrNotSeen
	}
	if e.Search == "" {
		o.unended = slices.DeleteFunc(o.unended, func(x Exercise) bool { return !slices.Contains(shown, x.ID) })
		if err := w.withdraw(ctx, o, cmp.Or(note, "The exercise has ended.")); err != nil {
			return 0, err
		}
	}
	return w.sayAll(ctx, targets, call.Intent{Act: call.Close, Text: note, Words: call.ForAll}, crc32.ChecksumIEEE([]byte(seen))|1)
}

// previewed reports whether an open call was open, with all of its caller's words, when history ended at a cursor.
func previewed(v *index.View, c *index.Call, end floodlight.Cursor) bool {
	if c.Changed < end {
		return true
	}
	id := c.First.Message.ID
	before := slices.DeleteFunc(slices.Clone(c.Posts), func(p call.Post) bool { return p.Cursor >= end && !p.Act.Directs() })
	then, held := call.Fold(id, before, v.Reader())
	return held && then.State == call.StateOpen && then.Version == c.Version &&
		len(then.Spoke) == len(c.Spoke) && slices.Equal(then.Words, c.Words)
}

func (w *Writer) officeFor(ctx context.Context, note string) (office, error) {
	if len(note) > MaxNoteBytes {
		return office{}, fmt.Errorf("%w: the note goes with every call, so it has at most %d bytes, not %d", call.ErrMalformed, MaxNoteBytes, len(note))
	}
	o, err := w.office(ctx)
	if err == nil && o.name == "" {
		err = call.ErrNotTrusted
	}
	return o, err
}

// sayAll leaves out the calls that have ended, or been reopened, meanwhile. It reads many calls at a
// time, since a read after each send would have the index take in the messages one by one.
func (w *Writer) sayAll(ctx context.Context, targets []target, in call.Intent, batch uint32) (said int, err error) {
	for some := range slices.Chunk(targets, readAtOnce) {
		var bodies []call.Body
		var refusal error
		err := w.index.ReadAll(ctx, func(v *index.View) { bodies, refusal = composeAll(v, some, call.Speaker{}, in) })
		if err = cmp.Or(err, refusal); err != nil {
			return said, err
		}
		var senders errgroup.Group
		senders.SetLimit(sendsAtOnce)
		for _, body := range bodies {
			body.Batch = batch
			senders.Go(func() error {
				_, err := w.send(ctx, body, "")
				return err
			})
		}
		if err := senders.Wait(); err != nil {
			return said, err
		}
		said += len(bodies)
	}
	return said, nil
}

// composeAll begins a run for each call, so it need not wait for its turn.
func composeAll(v *index.View, targets []target, who call.Speaker, in call.Intent) (bodies []call.Body, err error) {
	who.SignOns = v.SignOns(who.All()[0])
	for _, t := range targets {
		in.Version, who.Run = t.version, call.NewRun()
		body, err := composeSealed(t.id, v.Posts(t.id), v.Reader(), who, in)
		if err == nil && body.Act == call.Note && body.Withheld() { // it would say nothing
			continue
		}
		if err == nil {
			bodies = append(bodies, body)
		} else if !errors.Is(err, call.ErrEnded) && !errors.Is(err, call.ErrNotClosed) && !errors.Is(err, call.ErrNotFound) {
			return nil, err
		}
	}
	return bodies, nil
}
