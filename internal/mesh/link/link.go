// Package link holds what every part of the protocol needs to know about a node's links:
// how they are numbered, and whether one is still alive.
package link

import (
	"iter"
	"math"
	"math/bits"
	"time"
)

// Never is the time of a timer that is not set.
const Never = time.Duration(math.MaxInt64)

// MaxSlots is the most slots that a node uses, whatever its radio allows.
const MaxSlots = 64

// ID is the short form of a node's key, by which its beacons and links are known. Zero is unknown.
type ID uint32

// Slot numbers one of a node's places for a link, from zero.
type Slot int8

// None is no slot.
const None Slot = -1

// Set is a set of slots.
type Set uint64

// Only is the set that holds s alone. It is empty for None.
func Only(s Slot) Set { return 1 << uint8(s) }

// Has reports whether s is in the set.
func (set Set) Has(s Slot) bool { return set&Only(s) != 0 }

// Len is the number of slots in the set.
func (set Set) Len() int { return bits.OnesCount64(uint64(set)) }

// Put adds s to the set, or removes it.
func (set *Set) Put(s Slot, in bool) {
	if *set &^= Only(s); in {
		*set |= Only(s)
	}
}

// All yields the slots in ascending order.
func (set Set) All() iter.Seq[Slot] {
	return func(yield func(Slot) bool) {
		for rest := set; rest != 0 && yield(Slot(bits.TrailingZeros64(uint64(rest)))); {
			rest &= rest - 1
		}
	}
}

// Where is the slots of the set for which something holds.
func (set Set) Where(holds func(Slot) bool) Set {
	for s := range set.All() {
		set.Put(s, holds(s))
	}
	return set
}

// Sets lists the sets that a part keeps, so that a link which ends is taken out of them all.
type Sets []*Set

// Remove takes s out of each.
func (sets Sets) Remove(s Slot) {
	for _, set := range sets {
		set.Put(s, false)
	}
}

// Union is the slots that are in any.
func (sets Sets) Union() (all Set) {
	for _, set := range sets {
		all |= *set
	}
	return all
}
