package reconcile

import (
	"math"
	"slices"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/wire"
)

// Counts show only how many more keys a neighbour has. When two groups meet, each has as many that the
// other lacks, and those cancel out. So a search notes how many new keys it has lately found for
// each of the node's own among them, and expects the same of the ranges next to those.

// hiddenShare is that share, for one kind.
type hiddenShare struct{ share, found float32 }

// note takes some of the node's keys, and how many new ones they could have hidden.
// The memory grows with what has been found, since either group has its quiet seconds.
func (h *hiddenShare) note(compared, hidden int) {
	memory := wire.MaxKeys + h.found/2
	h.share = (h.share*memory + float32(hidden)) / (memory + float32(compared))
	h.found += float32(hidden)
}

// compare takes the neighbour's highest keys of a range, of which it has listed some or all.
func (h *hiddenShare) compare(set Set, r wire.Range, theirs []message.Key, all bool) {
	if !all {
		r.Lo = theirs[len(theirs)-1]
	}
	mine := set.KeysBelow(r.Hi, min(summarise(set, r).Count, wire.MaxKeys), nil)
	listed, shared := 0, 0
	for _, key := range theirs {
		at, has := slices.BinarySearchFunc(mine, key, func(a, b message.Key) int { return b.Compare(a) })
		if at == wire.MaxKeys {
			break
		}
		if listed++; has {
			shared++
		}
	}
	compared := min(listed, len(mine))
	h.note(compared, min(listed-shared, compared))
}

// Earliest is the time under which the search will find no more keys of one kind.
func (s *Session) Earliest(kind message.Kind) uint32 {
	earliest := uint32(math.MaxUint32)
	for _, d := range slices.Concat(s.pending, s.asked) {
		if d.Lo.Kind() == kind {
			earliest = min(earliest, d.Lo.UnixSeconds())
		}
	}
	return earliest
}

// Likely is about how many keys the search has yet to find. It is never under Expected.
func (s *Session) Likely() int {
	keys, shares := 0.0, s.hidden
	count := func(d difference) {
		h := &shares[d.Lo.Kind()]
		keys += max(float64(d.more), float64(h.share)*float64(d.alike))
		h.note(d.sameBelow, 0)
	}
	for _, d := range s.asked {
		count(d)
	}
	for _, d := range slices.Backward(s.pending) {
		count(d)
	}
	return int(min(keys, math.MaxInt32))
}
