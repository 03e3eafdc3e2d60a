package act

import (
	"context"
	"slices"
	"sync"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
)

const (
	unprovedFile = "unproved"
	mostUnproved = 200
)

// unproved are the guests' cancels of calls that the node lacks. If it was wiped, each needs a proof, which
// can be made only once the call's first message is back.
type unproved struct {
	sync.Mutex
	loaded bool
	ends   []unprovedEnd
}

type unprovedEnd struct {
	Call   floodlight.ID
	Cancel floodlight.ID
	Secret []byte
}

// withUnproved lets edit change the list, which a restart then finds unless the disk fails.
func (w *Writer) withUnproved(edit func([]unprovedEnd) (_ []unprovedEnd, changed bool)) {
	u := &w.unproved
	u.Lock()
	defer u.Unlock()
	if !u.loaded {
		u.ends, u.loaded = kept[unprovedEnd](w, unprovedFile), true
	}
	var changed bool
	if u.ends, changed = edit(u.ends); changed {
		keep(w, unprovedFile, u.ends)
	}
}

func (w *Writer) noteUnproved(cancel Saved, secret string) {
	w.withUnproved(func(ends []unprovedEnd) ([]unprovedEnd, bool) {
		ends = append(ends, unprovedEnd{cancel.Call, cancel.ID, []byte(secret)})
		return ends[max(len(ends)-mostUnproved, 0):], true
	})
}

// ProveEnds sends each of those cancels again with its proof, if its call has come. It reports whether any still waits.
func (w *Writer) ProveEnds(ctx context.Context) (waiting bool) {
	w.withUnproved(func(ends []unprovedEnd) ([]unprovedEnd, bool) {
		left := slices.DeleteFunc(ends, func(end unprovedEnd) bool { return w.prove(ctx, end) })
		waiting = len(left) > 0
		return left, len(left) < len(ends)
	})
	return waiting
}

// prove changes nothing else in the cancel, so it ends no plea that she has made since.
func (w *Writer) prove(ctx context.Context, end unprovedEnd) (done bool) {
	first, _, held := w.node.Find(end.Call)
	if !held {
		return false
	}
	cancel, _, held := w.node.Find(end.Cancel)
	if !held {
		return false
	}
	made, body := call.Parse(first.Body), call.Parse(cancel.Body)
	if body.Once, body.Proof = "", made.ProofBy(string(end.Secret)); body.Proof == "" || first.Origin.Equal(cancel.Origin) && made.Device == body.Device {
		return true
	}
	if body.Fit() != nil {
		body.Text = "" // which the cancel itself has
	}
	_, err := w.send(ctx, body, string(call.Cancel))
	return err == nil
}
