package call

import (
	"maps"
	"slices"
)

// This file has both halves of one rule: what an end lists of the caller's pleas, and what readers take it to have seen.

// mostPleaBytes is the room that an end has for its list of pleas.
const mostPleaBytes = 400

// Marks that a list of pleas may have beside its runs.
var (
	// unreadFirst is listed by whoever lacks a call's first message, which has no stamp.
	unreadFirst = Stamp{"-", 1}
	// onlyListed says that nothing may be taken for read but what is listed.
	onlyListed = Stamp{"_", 1}
	// readRepeats says that the writer was shown the earlier words in the update that it has Seen.
	readRepeats = Stamp{"=", 1}
)

// pleasHeld lists the caller's updates so that readers find all that are here, and no other.
func (t *thread) pleasHeld() knowledge {
	updates := stamped(t.updates)
	all, list, found := known(updates, true), listed(updates, true), knowledge{}
	if len(list) < len(all) {
		for _, w := range updates {
			for i, s := range w.stamps {
				if found[s.Run].n < all[s.Run].n {
					list[s.Run] = all[s.Run]
				}
				found.add(w.saws[i])
			}
		}
		for run, r := range all {
			if !r.whole() {
				list[run] = r
			}
		}
	}
	if len(list.String()) <= mostPleaBytes {
		return list
	}
	return t.somePleas(updates)
}

// somePleas lists as many as fit of the updates that no end has seen, so that enough ends cover any call.
func (t *thread) somePleas(updates []*word) knowledge {
	list, seen := knowledge{}, t.sightOf(slices.Concat(t.herEnds(), t.keptCloses()), updates)
	list.hold(onlyListed)
	for _, w := range slices.Concat(where(updates, func(w *word) bool { return !seen.saw(w) }), updates) {
		if list.hold(w.Stamp); len(list.String()) > mostPleaBytes {
			break
		}
	}
	return list
}

// pleasSeen is the reverse of pleasHeld. An end that had no room for a run read as much of it as the updates
// that it read knew of. The caller need not read again what she wrote.
func pleasSeen(end *word, hers bool, updates []*word) knowledge {
	seen := end.saw
	if hers {
		seen = seen.allRead()
	}
	if len(seen) < mostRuns {
		return seen
	}
	seen = maps.Clone(seen)
	for _, w := range updates {
		for i, s := range w.stamps {
			if !seen.covers(s) {
				continue
			}
			vouches := seen.read(s) && !seen.covers(onlyListed)
			for run, r := range w.saws[i] {
				if _, named := end.saw[run]; hers || vouches && !named {
					seen[run] = seen[run].with(wholeTo(r.n))
				} else {
					seen.hearOf(Stamp{run, r.n})
				}
			}
		}
	}
	return seen
}

// sight is what some ends saw between them.
type sight struct {
	everything bool
	first      bool
	unstamped  bool // the updates that have no stamp
	pleas      knowledge
	retellers  []*word // the updates whose earlier words were read too
}

// sightOf answers for the call's first message and for some of its updates.
func (t *thread) sightOf(ends, updates []*word) sight {
	s := sight{pleas: knowledge{}}
	for _, end := range ends {
		hers := end.Act != Close && t.byCaller(end)
		all := hers || t.heardAll(end) && t.namesLatest(end)
		first := hers || all && !end.stamped() || end.stamped() && !end.saw.covers(unreadFirst)
		s.first, s.unstamped = s.first || first, s.unstamped || all
		switch {
		case !end.stamped():
			s.everything = s.everything || all
		case hers || !t.misled(end):
			if s.pleas.add(pleasSeen(end, hers, updates)); end.saw.covers(readRepeats) {
				s.retellers = append(s.retellers, where(updates, func(w *word) bool { return slices.Contains(w.ids, end.Seen) })...)
			}
		}
	}
	return s
}

// misled reports whether an end answers a stranger who passed for the caller at a node that lacked
// the first message. His stamps may be those of pleas that she has yet to make.
func (t *thread) misled(end *word) bool {
	return end.Heard != 0 && !t.namesLatest(end) &&
		slices.ContainsFunc(t.words, func(w *word) bool { return w.Message.ID == end.Seen && !t.byCaller(w) })
}

// saw takes an update for seen if a later one was, which carries its details, and it has no words that went unread.
func (s sight) saw(update *word) bool {
	switch {
	case s.everything:
		return true
	case !update.stamped():
		return s.unstamped
	}
	return slices.ContainsFunc(update.stamps, s.pleas.read) || update.Text == "" && update.in(s.pleas) ||
		slices.ContainsFunc(s.retellers, func(w *word) bool { return w.repeats(update) })
}

// endedBy reports whether some ends saw every plea between them.
func (t *thread) endedBy(ends []*word) bool { return t.sawAll(ends, t.updates) }

func (t *thread) sawAll(ends, updates []*word) bool {
	if len(ends) == 0 {
		return false
	}
	s := t.sightOf(ends, updates)
	return (s.first || t.standIn) && !slices.ContainsFunc(updates, func(w *word) bool { return !s.saw(w) })
}

// MissedFirst reports whether an end says that its sender had not read the call's first message, which it then does not answer.
func (b Body) MissedFirst() bool { return parseKnowledge(b.Saw).covers(unreadFirst) }
