package call

import (
	"slices"

	"floodlight.example/floodlight"
)

// Each call is read from its own messages. What follows from another call therefore needs a desk's word.
// This file says when a call is due one.

// FollowUps are the facts about a call on which a desk acts by itself.
type FollowUps struct {
	// Crossed has the place of each close of this node's that news was on its way to, while the call is open.
	Crossed []floodlight.Cursor
}

func (t *thread) followUps(v verdict) (f FollowUps) {
	if v.state == StateOpen {
		for _, end := range v.kept {
			if t.sentHere(end.Post) && end.stamped() && end.Batch == 0 && t.crosses(end) {
				f.Crossed = append(f.Crossed, end.Cursor)
			}
		}
	}
	return f
}

func (r Reader) sentHere(p *Post) bool { return !p.Late && p.Message.Origin.Equal(r.Identity) }

// crosses reports whether a close has missed news that the caller sent before any close had reached her.
// A plain note may be her thanks, and has only its date to go by.
func (t *thread) crosses(end *word) bool {
	seen := t.sightOf([]*word{end}, t.updates)
	if missed := where(t.updates, func(w *word) bool { return !seen.saw(w) }); missed != nil {
		return !slices.ContainsFunc(missed, func(w *word) bool { return w.AfterEnd })
	}
	return slices.ContainsFunc(t.plainNotes(), func(w *word) bool {
		return w.Verified == "" && !w.in(end.saw) && !w.Message.Sent.After(end.Message.Sent)
	})
}

// closedElsewhere reports whether the call is closed where the sender of its latest close is trusted, as it is not here.
func (t *thread) closedElsewhere() bool {
	i := slices.IndexFunc(t.words, func(w *word) bool { return w.Act == Close || w.Reopen })
	return i >= 0 && t.words[i].Act == Close && t.words[i].Verified == "" && t.endedBy(t.words[i:i+1])
}

// ClosedWithRow returns the place of the close of this node's that ends a duplicate. It reports false unless every
// close that ends it came by way of its join, and this node has not tried to reopen it since.
func ClosedWithRow(id floodlight.ID, posts []Post, r Reader) (at floodlight.Cursor, ok bool) {
	t, held := newThread(id, posts, r)
	if !held {
		return 0, false
	}
	v := t.verdict()
	for _, end := range v.standing {
		along := slices.ContainsFunc(t.directions[topicOf(Join, 0)], func(w *word) bool { return w.Act == Join && w.in(end.saw) })
		if !along || end.Singly || end.Batch != 0 || v.state != StateClosed {
			return 0, false
		} else if t.sentHere(end.Post) {
			at, ok = max(at, end.Cursor), true
		}
	}
	return at, ok && !slices.ContainsFunc(t.words, func(w *word) bool { return w.Reopen && w.Cursor > at && t.sentHere(w.Post) })
}

// CrossedSince reports whether the first close that this node has given the call after a place is one that news has crossed.
func (f FollowUps) CrossedSince(at floodlight.Cursor, posts []Post, r Reader) bool {
	i := slices.IndexFunc(posts, func(p Post) bool { return p.Act == Close && p.Cursor > at && r.sentHere(&p) })
	return i >= 0 && slices.Contains(f.Crossed, posts[i].Cursor)
}
