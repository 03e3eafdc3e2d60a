package act

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
)

const (
	// After indexPatience a call is also searched for in history, and after pleaPatience a plea goes with what was found.
	indexPatience, pleaPatience = time.Second, 3 * time.Second
	mostSearches                = 2
	// mostSearched is the largest group whose calls are searched for one by one.
	mostSearched = 8
)

// record is what a node has about a call.
type record struct {
	reader  call.Reader
	posts   []call.Post
	next    []floodlight.ID // the node's own calls that continue it
	joined  []floodlight.ID // the calls that some word joins to it, if it was searched for
	partial bool            // it may have earlier messages too
}

// hasAll holds if the latest messages have been read, since none is older than a first message that was heard live.
func (r record) hasAll(id floodlight.ID) bool {
	return slices.ContainsFunc(r.posts, func(p call.Post) bool { return p.Message.ID == id && !p.Late })
}

// read does not wait for an index that is far behind. Its record is partial only if until is not zero, and has passed.
func (w *Writer) read(ctx context.Context, id floodlight.ID, until time.Time) (record, error) {
	type answer struct {
		record
		err error
	}
	asking, stop := context.WithCancel(ctx)
	defer stop()
	indexed, end := make(chan answer, 1), w.node.Status().End
	go func() {
		r, err := w.fromIndex(asking, id, end)
		indexed <- answer{r, err}
		stop()
	}()
	searching := asking
	if !until.IsZero() {
		var giveUp context.CancelFunc
		searching, giveUp = context.WithDeadline(asking, until)
		defer giveUp()
	}
	select {
	case <-searching.Done():
	case <-time.After(indexPatience):
	}
	if asking.Err() == nil {
		if r := w.search(searching, id); asking.Err() == nil && (!r.partial || !until.IsZero()) {
			return r, nil
		}
	}
	select {
	case got := <-indexed:
		return got.record, got.err
	case <-ctx.Done():
		return record{}, ctx.Err()
	}
}

// fromIndex has the index take in no more history than it must.
func (w *Writer) fromIndex(ctx context.Context, id floodlight.ID, end floodlight.Cursor) (r record, err error) {
	for enough := false; !enough && err == nil; {
		err = cmp.Or(ctx.Err(), w.index.Read(func(v *index.View) {
			r = record{reader: v.Reader(), posts: v.Posts(id), next: v.Continuing(id)}
			enough = !v.Reading() || v.End() >= end && r.hasAll(id)
		}))
	}
	return r, err
}

// readGroup has the index take in the calls that are joined to one. It reports false if it has waited for all of history instead.
func (w *Writer) readGroup(ctx context.Context, id floodlight.ID, act call.Act) (grouped bool, err error) {
	group, end := []floodlight.ID{id}, w.node.Status().End
	for i := 0; i < len(group) && err == nil; i++ {
		r := record{partial: true}
		if !act.Directs() && len(group) <= mostSearched {
			r = w.search(ctx, group[i])
		}
		if r.partial {
			return false, w.index.ReadAll(ctx, func(*index.View) {})
		}
		for _, other := range r.joined {
			if !slices.Contains(group, other) {
				group = append(group, other)
			}
		}
		if len(group) > 1 {
			_, err = w.fromIndex(ctx, group[i], end)
		}
	}
	return true, err
}

// search goes back through history until ctx ends. It files nothing, so it is many times faster than the index.
func (w *Writer) search(ctx context.Context, id floodlight.ID) record {
	r, name := record{reader: w.index.Reader(w.node.Status()), partial: true}, []byte(id.String())
	select {
	case w.searches <- struct{}{}:
		defer func() { <-w.searches }()
	case <-ctx.Done():
	}
	for before := floodlight.End; r.partial && ctx.Err() == nil; {
		page, err := w.node.Newest(before, floodlight.MaxPage)
		if err != nil {
			break
		}
		for _, e := range page.Entries {
			if e.ID != id && !bytes.Contains(e.Body, name) {
				continue
			}
			p := r.reader.Post(e)
			if p.Act == call.Join && p.Verified != "" {
				r.joined = append(r.joined, p.Call, p.Into)
			}
			if about, ok := call.About(p.Message, p.Body); ok && about == id {
				r.posts = append(r.posts, p)
			} else if ok && p.Act == "" && p.Continues == id && (p.Own || e.Origin.Equal(r.reader.Identity)) {
				r.next = slices.Insert(r.next, 0, about)
			}
		}
		before, r.partial = page.Next, len(page.Entries) > 0 && !r.hasAll(id)
	}
	if first, _, held := w.node.Find(id); held && r.partial {
		r.posts = append(r.posts, r.reader.Post(floodlight.Entry{Message: first}))
	}
	return r
}
