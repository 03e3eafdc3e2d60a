package tree

import (
	"time"

	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/scale"
	"floodlight.example/floodlight/internal/mesh/wire"
)

// A tree link is a bridge, the only way between two pieces, unless some other link leaves the subtree below it.
// Both ends of a link outside the tree put the same tag in their sums, by exclusive or. So the links inside
// a subtree cancel, and its sum is zero exactly when none leaves it.

const (
	// loopAfter covers the moments in which only one end of a link has counted it.
	loopAfter = time.Second
	// fragileFor is how long after a split or a merge another is likely.
	fragileFor = 2 * time.Minute
)

func linkTag(a, b link.ID) uint32 {
	const mix = 0x9e3779b97f4a7c15
	h := (uint64(min(a, b))*mix ^ uint64(max(a, b))) * mix
	return uint32((h^h>>32)*mix>>32)%wire.MaxExits + 1
}

func (t *Tree) sumExits() (sum uint32) {
	for s := range (t.kin() &^ link.Only(t.parent)).All() {
		if n := &t.neighbours[s]; t.children.Has(s) {
			sum ^= n.Exits
		} else {
			sum ^= linkTag(t.id, n.id)
		}
	}
	return sum
}

// Bridges is the links that cannot close without splitting the piece, or undoing a merge that has only begun.
func (t *Tree) Bridges() link.Set { return t.bridges }

// Loops is the links that surely can, although the tree may have to be mended.
func (t *Tree) Loops(now time.Duration) (loops link.Set) {
	for s := range (t.up &^ t.bridges).All() {
		n := &t.neighbours[s]
		large := s == t.parent && !scale.Phones(t.size).MayHang() ||
			t.children.Has(s) && !scale.Phones(n.Size).MayHang()
		loops.Put(s, !large && now >= n.loopedAt+loopAfter)
	}
	return loops
}

func (t *Tree) reviewBridges(now time.Duration) {
	var bridges link.Set
	for s := range t.up.All() {
		switch n := &t.neighbours[s]; {
		case !t.heard.Has(s) || n.Root != t.label.Root:
			bridges.Put(s, true)
		case s == t.parent:
			bridges.Put(s, t.exits == 0)
		default:
			bridges.Put(s, t.children.Has(s) && n.Exits == 0)
		}
	}
	for s := range (t.bridges &^ bridges).All() {
		t.neighbours[s].loopedAt = now
	}
	t.bridges = bridges
}

// Fragile reports whether the node has a bridge, in a piece that has lately split or merged.
func (t *Tree) Fragile(now time.Duration) bool {
	return now < t.labelledAt+fragileFor && t.bridges != 0
}

func (t *Tree) Inward(s link.Slot) bool { return t.children.Has(s) && t.neighbours[s].Exits == 0 }

func (t *Tree) Hangs() bool { return t.exits == 0 }

// severed reports whether the node has lost the only link from its subtree to the rest.
func (t *Tree) severed() bool {
	return !t.root && t.parent == link.None && t.sumExits() == 0
}
