package tree

import (
	"time"

	"floodlight.example/floodlight/internal/link"
	"floodlight.example/floodlight/internal/wire"
)

// TrunkHeight is the height of subtree from which a phone counts as part of a tree's trunk.
var TrunkHeight uint32 = 6

// AvoidToll is what a tree that avoids another charges for a phone on that one's trunk, and again for a link of it.
var AvoidToll uint32 = 3 * Hop

// tallest returns the two children with the tallest subtrees, and the length of the path through both.
func (t *Tree) tallest() (first, second link.Slot, span uint32) {
	first, second = link.None, link.None
	var a, b uint32
	for s := range t.liveChildren().All() {
		if h := t.neighbours[s].Height + 1; h > a {
			first, second, a, b = s, first, h, a
		} else if h > b {
			second, b = s, h
		}
	}
	return first, second, a + b
}

// spine tells the child on s whether it lies on the longest path through the root, and how long that is.
func (t *Tree) spine(s link.Slot) (arm uint8, span uint32) {
	first, second, span := t.tallest()
	switch {
	case t.root && s == first:
		return 1, span
	case t.root && s == second:
		return 2, span
	case !t.root && s == first && t.parent != link.None:
		return t.neighbours[t.parent].Arm, t.neighbours[t.parent].Span
	}
	return 0, 0
}

// Nominate makes this node the root of side, which is tree i of n, if it stands at that tree's place
// along the spine and the present root was not chosen for a spine of about this length.
func (t *Tree) Nominate(now time.Duration, side *Tree, i, n uint32) {
	if t.parent == link.None || now < t.labelledAt+settleAfter || side.root || now < side.labelledAt+staleAfter {
		return
	}
	p := &t.neighbours[t.parent]
	at := p.Span * (2*i + 1) / (2 * n)
	if p.Arm == 2 {
		at = p.Span - at
	}
	// The label records the span that its root was chosen for, since a change of root costs messages time.
	const chosen, spanShift, maxSpan = 0xffc00000, 10, 1<<12 - 1
	var chosenFor uint32
	if side.label.Root >= chosen {
		chosenFor = side.label.Root >> spanShift & maxSpan
	}
	if p.Arm != 0 && t.height == at && p.Span > chosenFor*3/2+8 && p.Span <= maxSpan {
		root := chosen | p.Span<<spanShift | t.rand.Uint32N(1<<spanShift)
		side.found(now, wire.Label{Rank: max(side.label.Rank, t.label.Rank), Root: root})
		side.review(now)
	}
}

// Near is the distance to the root, if the tree is fit to be ridden.
func (t *Tree) Near(now time.Duration) (distance uint32, ok bool) {
	return t.distance, t.rooted(now) && now >= t.labelledAt+settleAfter
}

// trunk reports whether a link carries the tree to a tall subtree.
func (t *Tree) trunk(s link.Slot) bool {
	return s == t.parent && t.height >= TrunkHeight || t.children.Has(s) && t.neighbours[s].Height >= TrunkHeight
}

func (t *Tree) avoidance(s link.Slot) (toll uint32) {
	if t.Avoid != nil && t.Avoid.height >= TrunkHeight {
		if toll = AvoidToll; t.Avoid.trunk(s) {
			toll *= 2
		}
	}
	return toll
}

// sideUse counts the side trees that a link is in, and says whether it is in the trunk of one.
func (t *Tree) sideUse(s link.Slot) (trees int, trunk bool) {
	for _, side := range t.Sides {
		if side.eager.Has(s) {
			trees, trunk = trees+1, trunk || side.trunk(s)
		}
	}
	return trees, trunk
}
