package act

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"

	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
	"floodlight.example/floodlight/internal/dispatch/notice"
)

// UndoEnding opens again the calls that the office's latest ending still holds closed, and counts them.
func (w *Writer) UndoEnding(ctx context.Context, note string) (int, error) {
	w.ending.Lock()
	defer w.ending.Unlock()
	o, err := w.officeFor(ctx, note)
	if err != nil {
		return 0, err
	}
	var targets []target
	if err := w.index.ReadAll(ctx, func(v *index.View) { targets = latestEnding(v, o) }); err != nil {
		return 0, err
	}
	return w.sayAll(ctx, targets, call.Intent{Act: call.Reopen, Text: note, Words: call.ForAll}, 0)
}

// batch is the closes that one ending sent.
type batch struct {
	last   call.Post
	closed []target        // the calls that they still hold closed
	undone bool            // the office has reopened one of its calls
	topics map[string]bool // of the exercises that they are from
}

// since reports whether it came after the start of an exercise. Its calls tell that better than clocks do.
func (b *batch) since(declared notice.Notice) bool {
	byTime := call.LapseOf(b.last.Entry()).Compare(declared.Heard.Add(call.ClaimTime))
	return b.topics[declared.Topic] || byTime > 0 || byTime == 0 && len(b.topics) == 0
}

func byArrival(a, b call.Post) int {
	return cmp.Or(call.LapseOf(a.Entry()).Compare(call.LapseOf(b.Entry())), cmp.Compare(a.Cursor, b.Cursor))
}

// latestEnding never goes back to an earlier exercise. It passes over an ending that has been undone, and from one
// that has nothing left to open, it goes on only to another of the same exercise.
func latestEnding(v *index.View, o office) []target {
	if o.name == "" {
		return nil
	}
	batches := map[uint32]*batch{}
	for _, id := range v.EverClosed() {
		if c, held := v.Call(id, math.MaxInt); held {
			noteCloses(batches, &c, o)
		}
	}
	latest := latestOf(batches, func(b *batch) bool { return len(b.closed) > 0 || !b.undone })
	if topics := slices.Collect(maps.Keys(latest.topics)); len(latest.closed) == 0 {
		latest = latestOf(batches, func(b *batch) bool {
			return len(b.closed) > 0 && slices.ContainsFunc(topics, func(topic string) bool { return b.topics[topic] })
		})
	}
	if !latest.since(o.ended) {
		return nil
	}
	return slices.Compact(latest.closed)
}

func latestOf(batches map[uint32]*batch, picks func(*batch) bool) *batch {
	latest := new(batch)
	for _, b := range batches {
		if picks(b) && byArrival(b.last, latest.last) > 0 {
			latest = b
		}
	}
	return latest
}

func noteCloses(batches map[uint32]*batch, c *index.Call, o office) {
	standing := slices.DeleteFunc(slices.Clone(c.Replies), func(r call.Reply) bool {
		return r.Act != call.Close || r.Outdated || r.Verified != o.name || c.State != call.StateClosed
	})
	for _, p := range c.Posts {
		if p.Act != call.Close || p.Batch == 0 || p.Verified != o.name {
			continue
		}
		b := cmp.Or(batches[p.Batch], &batch{last: p, topics: map[string]bool{}})
		if batches[p.Batch] = b; byArrival(p, b.last) > 0 {
			b.last = p
		}
		if c.Exercise != "" {
			b.topics[ExerciseTopic+c.Exercise] = true
		}
		b.undone = b.undone || slices.ContainsFunc(c.Posts, func(later call.Post) bool {
			return later.Reopen && later.Verified == o.name && !call.LapseOf(later.Entry()).Before(call.LapseOf(p.Entry()))
		})
	}
	// A reopening takes back every close of the office, and one that was sent singly must stay.
	if !slices.ContainsFunc(standing, func(r call.Reply) bool { return r.Batch == 0 }) {
		for _, r := range standing {
			batches[r.Batch].closed = append(batches[r.Batch].closed, target{c.First.Message.ID, c.Version})
		}
	}
}
