package tree

import (
	"time"

	"floodlight.example/floodlight/internal/link"
	"floodlight.example/floodlight/internal/wire"
	"floodlight.example/floodlight/radio"
)

// A tree link is a bridge, the only way between two pieces, unless some other link leaves the subtree below it.
// Both ends of a link outside the tree put the same tag in their sums, by exclusive or. So the links inside
// a subtree cancel, and its sum is zero exactly when none leaves it.

// promptSize is the largest subtree that reports each change of its sum at once. A larger one changes
// too often for that, and hardly ever hangs on one link.
const promptSize = 512

func linkTag(a, b radio.Addr) uint32 {
	const mix = 0x9e3779b97f4a7c15
	h := (uint64(min(a, b))*mix ^ uint64(max(a, b))) * mix
	return uint32((h^h>>32)*mix>>32)%wire.MaxExits + 1
}

func (t *Tree) sumExits() (sum uint32) {
	for s := range (t.kin() &^ link.Only(t.parent)).All() {
		if n := &t.neighbours[s]; t.children.Has(s) && n.Exits.Known {
			sum ^= n.Exits.Sum
		} else {
			sum ^= linkTag(t.addr, n.addr)
		}
	}
	return sum
}

// Bridge reports whether closing a link would split the piece, or undo a merge that has only begun.
func (t *Tree) Bridge(s link.Slot) bool {
	switch {
	case t.silent.Has(s) && s == t.parent:
		return t.exits == 0
	case !t.heard.Has(s) || t.neighbours[s].Root != t.label.Root:
		return true
	case s == t.parent:
		return t.exits == 0
	}
	return t.children.Has(s) && t.neighbours[s].Exits == wire.Exits{Known: true}
}

var FragileFor = time.Minute

// Fragile reports whether the node has a bridge, in a piece that has lately split or merged.
func (t *Tree) Fragile(now time.Duration) bool {
	for s := range t.up.All() {
		if t.Bridge(s) {
			return now < t.labelledAt+FragileFor
		}
	}
	return false
}

// severed reports whether the node has lost the only link from its subtree to the rest.
func (t *Tree) severed() bool {
	return !t.root && t.parent == link.None && t.sumExits() == 0
}
