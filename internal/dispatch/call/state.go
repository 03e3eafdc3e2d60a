package call

import (
	"slices"
)

// State is whether a call still asks for help.
type State string

// A call is open while some plea, which is its first message or an update, was seen by no end.
const (
	StateOpen      State = "open"
	StateCancelled State = "cancelled" // by the caller
	StateResolved  State = "resolved"  // by the caller
	StateClosed    State = "closed"    // by a trusted key
)

// Over reports whether the caller herself has ended the call.
func (s State) Over() bool { return s == StateCancelled || s == StateResolved }

// takenBack reports whether a close's sender has since said otherwise, or its office has reopened it.
func (t *thread) takenBack(end *word, reopenings []*word) bool {
	return slices.ContainsFunc(t.voices[end.by], func(w *word) bool {
		replaces := w.Act == Close && !w.stamped() && w.Seen != end.Seen
		return (w.Act == Withdraw || w.Act == OnMyWay || replaces) && w.follows(end)
	}) || slices.ContainsFunc(reopenings, func(w *word) bool {
		return w.Verified == end.Verified && w.follows(end)
	})
}

// verdict is whether a call has ended, and by which words.
type verdict struct {
	state    State
	closer   *word
	hers     []*word // the caller's ends
	kept     []*word // the closes that nobody has taken back
	standing []*word // those of them that end the call
	undone   []*word // the closes after which it was open
}

func (t *thread) verdict() verdict {
	v := verdict{state: StateOpen, undone: t.closes}
	v.hers, v.kept = t.herEnds(), t.keptCloses()
	ends := slices.Concat(v.hers, v.kept)
	if !t.endedBy(ends) || t.missesNote(v.kept) && !t.endedBy(v.hers) {
		return v
	}
	alone := func(end *word) bool { return t.endedBy([]*word{end}) }
	if enough := where(ends, alone); enough != nil {
		ends = enough
	}
	// Clocks cannot say which came last, so her own word is shown before a desk's.
	for _, way := range []struct {
		act   Act
		state State
	}{{Resolved, StateResolved}, {Cancel, StateCancelled}, {Close, StateClosed}} {
		if i := slices.IndexFunc(ends, func(w *word) bool { return w.Act == way.act }); i >= 0 {
			v.state, v.closer = way.state, ends[i]
			break
		}
	}
	if v.standing = where(ends, func(w *word) bool { return w.Act == Close }); v.standing != nil {
		v.undone = where(t.words, func(w *word) bool {
			if w.Verified == "" || !w.stamped() {
				return w.Verified != "" && (w.Reopen || w.Act == Close && !t.namesLatest(w))
			}
			return w.Act == Close && !slices.Contains(v.standing, w)
		})
	}
	return v
}

func (t *thread) herEnds() []*word {
	return where(t.words, func(w *word) bool {
		return (w.Act == Cancel || w.Act == Resolved) && t.byCaller(w) && !t.mayBeForged(w)
	})
}

// keptCloses leaves out those that were taken back or that crossed a reopening, and with a close that had no room to list
// them all, the office's earlier ones that it saw.
func (t *thread) keptCloses() []*word {
	if len(t.closes) == 0 {
		return nil
	}
	reopenings := where(t.words, func(w *word) bool { return w.Reopen && w.Verified != "" })
	unanswered := t.unanswered()
	return where(t.closes, func(end *word) bool {
		crossed := slices.ContainsFunc(unanswered, func(w *word) bool { return w.Verified == end.Verified })
		back := t.takenBack(end, reopenings)
		if back && len(end.saw) >= mostRuns {
			reopenings = append(reopenings, end)
		}
		return !back && !crossed && !t.splitOff(end)
	})
}
