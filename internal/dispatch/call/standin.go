package call

import (
	"cmp"
	"slices"
	"time"

	"floodlight.example/floodlight"
)

// findStandIn shows a call whose first message is missing by its earliest update, since that too
// asks for help. Nothing then proves who made the call. It is taken to be whoever sent an update
// first, of those who have not ended it.
func (t *thread) findStandIn() bool {
	updates, ends := map[author][]*word{}, map[author][]*word{}
	for _, w := range t.words {
		switch w.Act {
		case Update:
			updates[w.by] = append(updates[w.by], w)
		case Cancel, Resolved:
			ends[w.by] = append(ends[w.by], w)
		}
	}
	var best *word
	var least int
	for by, hers := range updates {
		doubt, earliest := 0, hers[len(hers)-1]
		if by.device == "" { // a script also speaks for its node's phones
			doubt++
		}
		ended := where(slices.Concat(ends[by], latest(ends[author{key: by.key}])), func(w *word) bool { return w.speaksFor(by) })
		if (&thread{caller: by, standIn: true, updates: hers}).endedBy(ended) {
			doubt += 2
		}
		if best == nil || cmp.Or(doubt-least, latestFirst(best, earliest)) < 0 {
			best, least = earliest, doubt
		}
	}
	if best == nil {
		return false
	}
	t.first, t.caller = *best.Post, best.by
	t.first.Message.ID, t.first.Act, t.first.Call = t.id, "", floodlight.ID{}
	for _, w := range slices.Backward(t.words) {
		if w.Act == Update && t.byCaller(w) {
			t.first.CallS, t.first.Earlier = cmp.Or(t.first.CallS, w.CallS), cmp.Or(t.first.Earlier, w.Earlier)
		}
	}
	t.first.Text = cmp.Or(t.first.Earlier, t.first.Text)
	// A stranger's update must not make practice of a real call.
	if slices.ContainsFunc(t.words, func(w *word) bool { return w.Act == Update && w.Exercise != t.first.Exercise }) {
		t.first.Exercise = ""
	}
	return true
}

// began is when the first message was sent, or zero if it is missing and no update says.
func (t *thread) began() time.Time {
	switch {
	case !t.standIn:
		return t.first.Message.Sent
	case t.first.CallS != 0:
		return time.Unix(t.first.CallS, 0)
	}
	return time.Time{}
}

// firstGivenUp reports whether a missing first message is old enough for the node to have given it up. Her clock may be fast.
func (t *thread) firstGivenUp() bool {
	began := t.began()
	if ahead := t.first.Message.Sent.Sub(t.first.Arrived); ahead > 0 && !t.first.Arrived.IsZero() {
		began = began.Add(-ahead)
	}
	return t.standIn && t.GaveUp && (t.KeptSince.IsZero() || !began.After(t.KeptSince))
}

// rivalCallers returns the latest update of each other key that may have made a call with no first
// message, so that none can hide another's words.
func (t *thread) rivalCallers() []*word {
	if !t.standIn {
		return nil
	}
	listed := map[string]bool{}
	return where(t.words, func(w *word) bool {
		if w.Act != Update || t.byCaller(w) || listed[w.by.key] || len(listed) == MostUpdates {
			return false
		}
		listed[w.by.key] = true
		return true
	})
}
