package call

import "slices"

// A reopening is its office's own plea: no close of that office stands until one of them has seen it.

// listsReopenings is listsNotes, from a close that also lists the reopenings that it has seen.
var listsReopenings = Stamp{listsNotes.Run, 2}

// unanswered are the reopenings that no close of their office has seen.
func (t *thread) unanswered() []*word {
	return where(t.words, func(w *word) bool {
		return w.Reopen && w.Verified != "" && w.stamped() &&
			!slices.ContainsFunc(t.closes, func(end *word) bool { return end.Verified == w.Verified && t.mayHaveSeen(end, w) })
	})
}

// mayHaveSeen goes, for a close that cannot list a reopening, by whether it saw what that took back.
func (t *thread) mayHaveSeen(end, reopening *word) bool {
	switch {
	case reopening.follows(end):
		return false
	case end.follows(reopening):
		return true
	case end.saw.covers(listsReopenings):
		return false
	}
	undone := where(t.closes, reopening.follows)
	return !end.stamped() || undone == nil || slices.ContainsFunc(undone, end.follows)
}
