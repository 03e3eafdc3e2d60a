package notice

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"encoding/hex"
	"maps"
	"slices"
	"strings"
)

// A relayed notice has ended if the desk has withdrawn it, or on this evidence:
//
//   - an alert that reaches Wholly refers to its alert; or
//   - the alerts that refer to it together repeat each of its places, as far as they reach.
//     A cancellation that refers to one of those cancellations counts too.
//
// An exercise never ends a real alert, and an alert counts only once all of it has arrived. Nothing else
// counts: no clock, no order of arrival, no likeness of words. So a further alert can only end more,
// and a withdrawal that was sent for this rule never needs undoing.

// places has the shapes that go with each name.
type places map[string][]string

func (set places) add(more []Place) places {
	for _, p := range more {
		if !slices.Contains(set[p.Name], p.Shape) {
			set[p.Name] = append(set[p.Name], p.Shape)
		}
	}
	return set
}

// has wants equal names, and equal shapes where both give one.
func (set places) has(p Place) bool {
	return slices.ContainsFunc(set[p.Name], func(shape string) bool { return shape == p.Shape || shape == "" || p.Shape == "" })
}

func (set places) hasAny(some []Place) bool { return slices.ContainsFunc(some, set.has) }

func (set places) hasAll(some []Place) bool {
	return len(some) > 0 && !slices.ContainsFunc(some, func(p Place) bool { return !set.has(p) })
}

// witnesses are the alerts whose places count against this one.
func (a *alert) witnesses(counts func(*alert) bool) map[*alert]bool {
	return a.reachable(func(from *alert) []*alert {
		return slices.DeleteFunc(slices.Clone(from.referrers), func(later *alert) bool {
			return from != a && (!from.Cancel || !later.Cancel) || later.Exercise && !a.Exercise || later.lead() == nil || !counts(later)
		})
	})
}

// ender returns an alert that has a part in the notice's end, or nil if it has not ended. It goes by those that count.
func (n *relayed) ender(counts func(*alert) bool) *alert {
	if len(n.alert.referrers) == 0 || n.revived() {
		return nil
	}
	var ender *alert
	wholly, repeated := false, places{}
	for _, w := range slices.SortedFunc(maps.Keys(n.alert.witnesses(counts)), bySuccession) {
		if w.Reach == Wholly && slices.Contains(w.refers, n.alert) {
			ender, wholly = w, true
		}
		for _, s := range w.Sections {
			if (s.Clear || w.Reach == InItsPlaces) && (places{}).add(s.Places).hasAny(n.Places) {
				ender = w
				repeated.add(s.Places)
			}
		}
	}
	if wholly || repeated.hasAll(n.Places) {
		return ender
	}
	return nil
}

func anyAlert(*alert) bool { return true }

// hearsay returns the other keys whose alerts bear on an ended notice, unless a key's own alerts give it the same end.
func (n *relayed) hearsay(me ed25519.PublicKey) string {
	own := func(a *alert) bool { return bytes.HasPrefix(me, a.by[:]) }
	if n.ender(own) == n.endedBy {
		return ""
	}
	others := map[string]bool{}
	for w := range n.alert.witnesses(anyAlert) {
		if !own(w) {
			others[hex.EncodeToString(w.by[:])] = true
		}
	}
	return strings.Join(slices.Sorted(maps.Keys(others)), " ")
}

// bySuccession puts last the alert that is best named as a notice's end. If any replaces it, it was not just cancelled.
func bySuccession(a, b *alert) int {
	switch {
	case a.takesBack() && !b.takesBack():
		return -1
	case b.takesBack() && !a.takesBack():
		return 1
	}
	return cmp.Or(cmp.Compare(a.SentS, b.SentS), strings.Compare(a.name, b.name))
}

// judge applies the rule to all that has been said.
func judge(from topics) alerts {
	from.breakCircles()
	all := gather(from)
	for _, n := range all.notices {
		if n.current() && (n.heard() || !n.Unsent) {
			n.endedBy = n.ender(anyAlert)
		}
	}
	all.endWords(from)
	return all
}

// endWords ends the words of each long cancellation that an order has replaced. Until then they are a plain notice.
func (all alerts) endWords(from topics) {
	for _, a := range all.byTopic {
		s := from[topic{a.office, a.name + WordsMark}]
		if s == nil || s.withdrawn() || len(a.Sections) == 0 {
			continue
		}
		words := &relayed{said: s, Section: a.Sections[0], alert: a}
		if words.endedBy = words.ender(anyAlert); words.endedBy != nil && !words.endedBy.Cancel {
			all.notices[s] = words
		}
	}
}

// current reports whether nothing has taken the notice back. It may have expired. That of a cancellation
// is withdrawn from the start, which is how it says what it cancels.
func (n *relayed) current() bool {
	return n.endedBy == nil && n.withdrawn() == n.alert.Cancel
}
