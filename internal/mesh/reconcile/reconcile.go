// Package reconcile finds what a neighbour has and this node lacks, by range-based set reconciliation.
//
// The asker sends its summary of a range of keys. If the neighbour's differs, it answers with the keys
// themselves, or with summaries of smaller ranges to ask about in turn. The cost follows the difference,
// not the length of history. Each end of a link runs its own Session, and answering takes no state.
package reconcile

import (
	"math"
	"math/bits"
	"slices"

	"floodlight.example/floodlight/internal/mesh/keyset"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/wire"
)

const (
	// MaxAsks is the most asks that may be unanswered on a link.
	MaxAsks = 16
	// fewKeys is the size of a range that is cheaper to list than to split.
	fewKeys = 24
	// newestKeys is how many of a kind's newest keys are listed even to a neighbour that holds as many.
	newestKeys = 16
	// fanOut is the number of parts that a range is split into.
	fanOut = 16
	// nearKeys of a range are quicker to read in a row than the cuts among them are to find by rank.
	nearKeys = 1024
	// listsARound is the lists of keys that a nearly empty node gets in one round trip: enough to keep a fast link full.
	listsARound = 6
	// maxPending bounds the ranges still to ask about. Highest-first order keeps an honest search far below it.
	maxPending = 8192
)

// Set is the keys that a node compares.
type Set = keyset.Set

// sosFrom divides the keys of status from those of SOS.
var sosFrom = message.NewKey(message.SOS, 0, 0)

// Barren takes the place of an ask that is to find nothing. Answers carry no number, so none may be left out.
var Barren = wire.Part{Range: wire.Range{Hi: message.Key{}.Next()}}

// steadily repeats work until the set has stood still for it. A store drops damaged messages in the middle
// of any call, and figures from before and after that can add up to a record for which the neighbour bans.
func steadily[T any](set Set, work func() T) T {
	for {
		before := set.Below(message.EndKey)
		if result := work(); set.Below(message.EndKey) == before {
			return result
		}
	}
}

func summarise(set Set, r wire.Range) message.Summary {
	return steadily(set, func() message.Summary { return set.Below(r.Hi).Minus(set.Below(r.Lo)) })
}

// Answer replies to a neighbour's ask.
func Answer(set Set, ask wire.Part) wire.Answer {
	return steadily(set, func() wire.Answer { return answer(set, ask) })
}

func answer(set Set, ask wire.Part) wire.Answer {
	floor, top := set.Below(ask.Lo), set.Below(ask.Hi)
	mine := top.Minus(floor)
	if mine == ask.Summary || mine.Count <= 0 {
		return wire.Answer{}
	}
	listed, then := plan(ask, mine.Count)
	if listed == 0 {
		return wire.Answer{Parts: split(set, ask.Range, floor, top, then)}
	}
	a := wire.Answer{Keys: set.KeysBelow(ask.Hi, min(mine.Count, listed), nil)}
	if len(a.Keys) > 0 && len(a.Keys) < mine.Count {
		rest := wire.Range{Lo: ask.Lo, Hi: a.Keys[len(a.Keys)-1]}
		a.Parts = split(set, rest, floor, set.Below(rest.Hi), then)
	}
	return a
}

// cuts says how to split a range: the keys in the top part, the growth from each part to the next, and
// the most parts, of which the last takes what is left.
type cuts struct{ size, growth, most int }

// plan says how many of a range's highest keys to list, and how to split the rest. Most differences are
// among the newest messages, so for a whole kind those are listed at once, which saves a round trip.
func plan(ask wire.Part, count int) (listed int, rest cuts) {
	switch likely := newestKeys + 2*max(count-ask.Count, 0); {
	case count <= fewKeys || ask.Count <= count/8:
		return wire.MaxKeys, cuts{size: wire.MaxKeys, growth: 1, most: listsARound}
	case ask.Hi != sosFrom && ask.Hi != message.EndKey:
		return 0, cuts{size: (count + fanOut - 1) / fanOut, growth: 1, most: fanOut}
	case likely <= wire.MaxKeys:
		return likely, cuts{size: fewKeys, growth: 2, most: wire.MaxParts}
	}
	return 0, cuts{size: fewKeys / 2, growth: 2, most: wire.MaxParts}
}

// split cuts a range into parts, from the top down.
func split(set Set, r wire.Range, floor, top message.Summary, c cuts) (parts []wire.Part) {
	var near []message.Key // the highest keys that are not yet in a part
	if c.size <= nearKeys/fanOut {
		near = set.KeysBelow(r.Hi, min(top.Count-floor.Count, nearKeys), nil)
	}
	for hi := r.Hi; ; c.size *= c.growth {
		lo, below := r.Lo, floor
		switch cut := top.Count - c.size; {
		case cut <= floor.Count || len(parts) >= c.most-1:
		case c.size < len(near):
			lo, below, near = between(near[c.size], near[c.size-1]), top.Minus(keyset.Summarise(near[:c.size])), near[c.size:]
		default:
			lo, near = set.KeyAt(cut), nil
			if under := set.KeysBelow(lo, 1, make([]message.Key, 0, 1)); len(under) > 0 {
				lo = between(under[0], lo)
			}
			below = set.Below(lo)
		}
		parts = append(parts, wire.Part{Range: wire.Range{Lo: lo, Hi: hi}, Summary: top.Minus(below)})
		if lo == r.Lo {
			return parts
		}
		hi, top = lo, below
	}
}

// between is the bound, shortest on the wire, that is above low and not above high.
func between(low, high message.Key) message.Key {
	if low.Stamp != high.Stamp {
		return message.Key{Stamp: high.Stamp}
	}
	spare := (bits.Len64(low.Tag^high.Tag) - 1) / 8 * 8
	return message.Key{Stamp: high.Stamp, Tag: high.Tag >> spare << spare}
}

// Session is one search through one neighbour's keys. The zero Session is idle.
type Session struct {
	pending []difference // ascending, so that the newest SOS is asked about first
	asked   []difference
	hidden  [2]hiddenShare              // by kind
	focus   func(wire.Range) wire.Range // see Seek
}

// difference is a range in which the neighbour's keys may differ.
type difference struct {
	wire.Range
	more      int // keys that it has there than this node
	alike     int // its other keys there
	sameBelow int // keys that both have, from there down to the next difference
}

// Start begins a search of everything. The session must be idle.
func (s *Session) Start() {
	s.pending = []difference{{Range: wire.Range{Hi: sosFrom}}, {Range: wire.Range{Lo: sosFrom, Hi: message.EndKey}}}
}

// Seek begins a search of the keys that each node has had. focus cuts each range down to the part
// that matters, just before it is asked about.
func (s *Session) Seek(focus func(wire.Range) wire.Range) {
	s.Start()
	s.focus = focus
}

// Around cuts a range down towards the keys that a set has in it.
func Around(set keyset.Ordered, r wire.Range) wire.Range {
	keys := slices.DeleteFunc(set.KeysBelow(r.Hi, fewKeys, nil), func(key message.Key) bool { return key.Compare(r.Lo) < 0 })
	if len(keys) == 0 || set.Below(r.Hi).Count <= set.Below(r.Lo).Count {
		return wire.Range{}
	}
	if r.Hi = keys[0].Next(); len(keys) < fewKeys {
		r.Lo = keys[len(keys)-1]
	}
	return r
}

// Skip leaves a range out of what is still to be asked about.
func (s *Session) Skip(r wire.Range) {
	overlaps := func(d difference) bool { return r.Lo != r.Hi && d.Lo.Compare(r.Hi) < 0 && r.Lo.Compare(d.Hi) < 0 }
	for i := slices.IndexFunc(s.pending, overlaps); i >= 0; i = slices.IndexFunc(s.pending, overlaps) {
		d := s.pending[i]
		sides := []difference{{Range: wire.Range{Lo: d.Lo, Hi: r.Lo}}, {Range: wire.Range{Lo: r.Hi, Hi: d.Hi}, more: d.more, alike: d.alike}}
		s.pending = slices.Replace(s.pending, i, i+1, slices.DeleteFunc(sides, func(d difference) bool { return d.Lo.Compare(d.Hi) >= 0 })...)
	}
}

// Expected is at least how many keys the search has yet to find.
func (s *Session) Expected() (keys int) {
	for _, d := range slices.Concat(s.pending, s.asked) {
		keys += min(d.more, math.MaxInt32-keys)
	}
	return keys
}

// Idle reports whether no search is under way.
func (s *Session) Idle() bool { return len(s.pending) == 0 && len(s.asked) == 0 }

// Waiting reports whether the neighbour owes an answer.
func (s *Session) Waiting() bool { return len(s.asked) > 0 }

// Ask passes the next round of asks to send, once the last has been answered.
// It leaves out the kinds for which the node has no room to note more keys, and stops once the answers
// are likely to list mostKeys.
func (s *Session) Ask(set Set, room func(message.Kind) bool, mostKeys int, send func(wire.Part)) {
	if s.Waiting() {
		return
	}
	short := mostKeys / 8
	for i := len(s.pending) - 1; i >= 0 && len(s.asked) < MaxAsks && mostKeys > 0; i-- {
		r := s.pending[i]
		if !room(r.Lo.Kind()) {
			continue
		}
		if s.pending = slices.Delete(s.pending, i, i+1); s.focus != nil {
			if r.Range = s.focus(r.Range); r.Empty() {
				continue
			}
		}
		ask, listed := wire.Part{Range: r.Range, Summary: summarise(set, r.Range), Had: s.focus != nil}, r.more
		// A seek has a range listed, and not split, if it is short or the node lacks a fair part of it.
		// That saves round trips. To claim to have nothing there gets a list.
		theirs, lacks := r.more+r.alike, max(r.more, int(s.hidden[r.Lo.Kind()].share*float32(r.alike)))
		if ask.Had && theirs > 0 && (theirs <= short || lacks > theirs/8) {
			ask.Summary, listed = message.Summary{}, theirs
		}
		s.asked, mostKeys = append(s.asked, r), mostKeys-min(listed, wire.MaxKeys)
		send(ask)
	}
}

// Answered takes the next answer. Its keys are for the caller to fetch.
func (s *Session) Answered(set Set, a wire.Answer) error {
	if !s.Waiting() || len(s.pending) > maxPending {
		return wire.ErrMalformed
	}
	asked := s.asked[0]
	s.asked = s.asked[1:]
	hidden := &s.hidden[asked.Lo.Kind()]
	if len(a.Keys) > 0 {
		hidden.compare(set, asked.Range, a.Keys, len(a.Parts) == 0)
	}
	noteSame := func(keys int) { hidden.note(keys, 0) }
	for _, part := range a.Parts {
		if part.Range == asked.Range || part.Lo.Compare(asked.Lo) < 0 || part.Hi.Compare(asked.Hi) > 0 {
			return wire.ErrMalformed
		}
		if part.Count == 0 {
			continue
		}
		if mine := summarise(set, part.Range); part.Summary != mine {
			at, _ := slices.BinarySearchFunc(s.pending, part.Lo, func(d difference, lo message.Key) int { return d.Lo.Compare(lo) })
			alike := min(part.Count, mine.Count)
			s.pending = slices.Insert(s.pending, at, difference{Range: part.Range, more: part.Count - alike, alike: alike})
			noteSame = func(keys int) { s.pending[at].sameBelow += keys }
		} else {
			noteSame(mine.Count)
		}
	}
	noteSame(asked.sameBelow)
	if s.Idle() {
		*s = Session{}
	}
	return nil
}
