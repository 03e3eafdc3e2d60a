package tree

import (
	"time"

	"floodlight.example/floodlight/internal/link"
)

const (
	// busyHeight is the height of subtree from which a detour keeps off a node, and off the link to it.
	busyHeight = 6
	// avoidToll is what a detour pays to go through such a node, and again to use such a link.
	avoidToll = 3 * Hop
)

// NewDetour returns a second tree over the same links, with a root and a heartbeat of its own, that
// keeps off this one's long paths where it can.
func (t *Tree) NewDetour(now time.Duration) *Tree {
	t.detour = New(now, t.addr, len(t.neighbours), t.rand)
	t.detour.avoids = t
	for s := range t.up.All() {
		t.detour.Linked(now, s, t.neighbours[s].addr)
	}
	t.detour.silent = t.silent
	return t.detour
}

// DropDetour forgets the detour.
func (t *Tree) DropDetour() { t.detour = nil }

// Spans reports whether a detour reaches about as many phones as the tree that it avoids.
func (t *Tree) Spans() bool { return t.total >= t.avoids.total*3/4 }

// beyondHeight is the height of the subtree that hangs on a link, at whichever end.
func (t *Tree) beyondHeight(s link.Slot) uint32 {
	switch {
	case s == t.parent:
		return t.height
	case t.children.Has(s):
		return t.neighbours[s].Height
	}
	return 0
}

func (t *Tree) avoidance(s link.Slot) uint32 {
	switch {
	case t.avoids == nil || t.avoids.height < busyHeight:
		return 0
	case t.avoids.beyondHeight(s) >= busyHeight:
		return 2 * avoidToll
	}
	return avoidToll
}
