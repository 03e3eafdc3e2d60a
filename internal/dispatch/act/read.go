package act

import (
	"bytes"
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
)

// record is what a node has about a call.
type record struct {
	reader  call.Reader
	posts   []call.Post
	next    []floodlight.ID // the node's own calls that continue it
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
	indexed := make(chan answer, 1)
	go func() {
		r, err := w.fromIndex(asking, id)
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

func (w *Writer) fromIndex(ctx context.Context, id floodlight.ID) (r record, err error) {
	err = w.index.ReadCall(ctx, id, func(v *index.View) { r = record{reader: v.Reader(), posts: v.Posts(id), next: v.Continuing(id)} })
	return r, err
}

// readGroup has the index take in the calls that are joined to one, and whatever else an act on it names.
func (w *Writer) readGroup(ctx context.Context, id floodlight.ID, in call.Intent) error {
	ids := []floodlight.ID{id}
	if into, err := floodlight.ParseID(in.Into); err == nil {
		ids = append(ids, into)
	}
	if in.Act == call.Assign {
		ids = append(ids, index.Crews)
	}
	return w.index.ReadGroups(ctx, ids, func(*index.View) {})
}

// search goes back through history until ctx ends. It needs no turn at the index, which a disk may hold up.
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
