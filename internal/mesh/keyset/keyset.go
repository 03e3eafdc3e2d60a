// Package keyset has ordered sets of message keys that can be counted and summed, as reconciliation needs.
package keyset

import (
	"math"
	"slices"
	"sort"

	"floodlight.example/floodlight/internal/mesh/message"
)

// Ordered is the part of message.Set from which the rest of its order follows.
type Ordered interface {
	// Below summarises the keys under key.
	Below(key message.Key) message.Summary
	// KeysBelow appends the highest keys under key, descending, until it has appended most or none is left.
	KeysBelow(key message.Key, most int, to []message.Key) []message.Key
}

// Set is the keys that a node compares with another's.
type Set interface {
	Ordered
	// KeyAt returns the key that has rank keys under it.
	KeyAt(rank int) message.Key
}

// Span is the keys whose stamps are from From up to, but not including, To. The zero Span is empty.
type Span struct{ From, To uint64 }

// OfKind is the keys of one kind whose origins' clocks said at least unixSeconds.
func OfKind(kind message.Kind, unixSeconds uint32) Span {
	return Span{message.NewKey(kind, unixSeconds, 0).Stamp, message.NewKey(kind+1, 0, 0).Stamp}
}

// Has reports whether a key is in the span.
func (s Span) Has(key message.Key) bool { return s.From <= key.Stamp && key.Stamp < s.To }

// Lo is the lowest key of the span.
func (s Span) Lo() message.Key { return message.Key{Stamp: s.From} }

// Hi is the lowest key above the span.
func (s Span) Hi() message.Key { return message.Key{Stamp: s.To} }

// Count is the number of a set's keys that are in the span.
func (s Span) Count(set Ordered) int { return set.Below(s.Hi()).Count - set.Below(s.Lo()).Count }

// Join is the least span that has both.
func (s Span) Join(other Span) Span {
	switch {
	case s.From == s.To:
		return other
	case other.From == other.To:
		return s
	}
	return Span{min(s.From, other.From), max(s.To, other.To)}
}

// KeyAt finds the key that has rank keys under it. It returns message.EndKey if there is none.
// Most that are wanted are among the newest of their kind, so it goes down in growing steps before it bisects.
func KeyAt(set Ordered, rank int) message.Key {
	const few, growth = 16, 4
	lo, hi := message.Key{}, message.EndKey
	step, gap := uint64(1), true // gap says that no key is known to be near hi
	for above := set.Below(hi).Count - rank; above > 0; {
		if gap && above > few && hi.Stamp > lo.Stamp+1 {
			if top := set.KeysBelow(hi, 1, nil); len(top) > 0 && top[0].Stamp >= lo.Stamp && top[0].Stamp < hi.Stamp {
				hi = message.Key{Stamp: top[0].Stamp + 1}
			}
		}
		mid := message.Key{Stamp: max(lo.Stamp+(hi.Stamp-lo.Stamp)/2, hi.Stamp-min(step, hi.Stamp))}
		if mid.Stamp == lo.Stamp {
			top := hi.Tag
			if hi.Stamp > lo.Stamp {
				top = math.MaxUint64
			}
			mid.Tag = lo.Tag + (top-lo.Tag)/2
		}
		if above <= few || mid == lo {
			if keys := set.KeysBelow(hi, above, nil); len(keys) > 0 {
				return keys[len(keys)-1]
			}
			break
		}
		under := set.Below(mid).Count
		if gap = under == rank+above; under > rank {
			hi, above, step = mid, under-rank, min(step, math.MaxUint64/growth)*growth
		} else {
			lo = mid
		}
	}
	return message.EndKey
}

// Ranked gives a set the method KeyAt.
type Ranked struct{ Ordered }

// KeyAt calls the package's KeyAt.
func (r Ranked) KeyAt(rank int) message.Key { return KeyAt(r.Ordered, rank) }

// Union is several sets that have no key in common.
type Union []Ordered

// Below implements Ordered.
func (u Union) Below(key message.Key) (sum message.Summary) {
	for _, set := range u {
		sum = sum.Plus(set.Below(key))
	}
	return sum
}

// KeysBelow implements Ordered.
func (u Union) KeysBelow(key message.Key, most int, to []message.Key) []message.Key {
	start := len(to)
	for _, set := range u {
		before, wanted := len(to), most
		if most > 0 && before-start == most { // only keys above the lowest so far can matter
			wanted = min(most, set.Below(key).Count-set.Below(to[before-1]).Count)
		}
		if to = set.KeysBelow(key, wanted, to); len(to) > before && before > start {
			slices.SortFunc(to[start:], func(a, b message.Key) int { return b.Compare(a) })
			to = to[:start+min(len(to)-start, most)]
		}
	}
	return to
}

// Without is a set less the keys of one span.
type Without struct {
	Set  Ordered
	Span Span
}

// Below implements Ordered.
func (w Without) Below(key message.Key) message.Summary {
	switch {
	case w.Span.Has(key):
		return w.Set.Below(w.Span.Lo())
	case key.Stamp < w.Span.From || w.Span.From == w.Span.To:
		return w.Set.Below(key)
	}
	return w.Set.Below(key).Minus(w.Set.Below(w.Span.Hi())).Plus(w.Set.Below(w.Span.Lo()))
}

// KeysBelow implements Ordered.
func (w Without) KeysBelow(key message.Key, most int, to []message.Key) []message.Key {
	start := len(to)
	to = w.Set.KeysBelow(key, most, to)
	if first := slices.IndexFunc(to[start:], w.Span.Has); first >= 0 {
		return w.Set.KeysBelow(w.Span.Lo(), most-first, to[:start+first])
	}
	return to
}

// List is a set in memory, for up to some tens of thousands of keys. The zero List is empty.
type List struct {
	keys []message.Key // ascending
	sums []uint64      // of the first strides of keys, as far as they are known
}

const stride = 64

// Keys is the list's own slice of its keys, ascending.
func (l *List) Keys() []message.Key { return l.keys }

func (l *List) rank(key message.Key) (int, bool) {
	return sort.Find(len(l.keys), func(i int) int { return key.Compare(l.keys[i]) })
}

// Has reports whether the list has a key.
func (l *List) Has(key message.Key) bool {
	_, found := l.rank(key)
	return found
}

func (l *List) changedFrom(rank int) { l.sums = l.sums[:min(len(l.sums), rank/stride)] }

// Add merges in keys that the list lacks. It sorts them.
func (l *List) Add(keys ...message.Key) {
	slices.SortFunc(keys, message.Key.Compare)
	keys = slices.Compact(keys)
	old := List{keys: slices.Grow(l.keys, len(keys))}
	l.keys = old.keys[:len(old.keys)+len(keys)]
	for i, key := range slices.Backward(keys) {
		at, _ := old.rank(key)
		copy(l.keys[at+i+1:], old.keys[at:])
		l.keys[at+i], old.keys = key, old.keys[:at]
	}
	l.changedFrom(len(old.keys))
}

// Remove takes a key out, and reports whether it was there.
func (l *List) Remove(key message.Key) bool {
	at, found := l.rank(key)
	if found {
		l.keys = slices.Delete(l.keys, at, at+1)
		l.changedFrom(at)
	}
	return found
}

// RemoveFunc takes out the keys that match.
func (l *List) RemoveFunc(match func(message.Key) bool) {
	if l.keys, l.sums = slices.DeleteFunc(l.keys, match), nil; len(l.keys) == 0 {
		l.keys = nil
	}
}

// Below implements Ordered.
func (l *List) Below(key message.Key) message.Summary {
	rank, _ := l.rank(key)
	upTo := func(strides int) uint64 {
		if strides == 0 {
			return 0
		}
		return l.sums[strides-1]
	}
	for known := len(l.sums); known < rank/stride; known++ {
		l.sums = append(l.sums, upTo(known)+Summarise(l.keys[known*stride:][:stride]).Sum)
	}
	return message.Summary{Count: rank, Sum: upTo(rank/stride) + Summarise(l.keys[rank/stride*stride:rank]).Sum}
}

// KeysBelow implements Ordered.
func (l *List) KeysBelow(key message.Key, most int, to []message.Key) []message.Key {
	end, _ := l.rank(key)
	for _, k := range slices.Backward(l.keys[max(end-max(most, 0), 0):end]) {
		to = append(to, k)
	}
	return to
}

// Summarise is the summary of some keys.
func Summarise(keys []message.Key) (sum message.Summary) {
	for _, key := range keys {
		sum = sum.Plus(key.Summary())
	}
	return sum
}

// Has reports whether a key is in a set.
func Has(set Ordered, key message.Key) bool {
	return set.Below(key.Next()).Count > set.Below(key).Count
}
