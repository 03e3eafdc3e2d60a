package tree

import (
	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/scale"
	"floodlight.example/floodlight/internal/mesh/wire"
)

// A message has reached everyone only when it has crossed the main lane's longest path. Every other way has time
// to spare, and its phones can spend that on saving their batteries. journal/design/batching.md has the figures.

// beyond is the hops to the farthest phone that way, for a link of the tree.
func (t *Tree) beyond(s link.Slot) uint32 {
	if s == t.parent {
		return t.neighbours[s].Reach + 1
	}
	return t.neighbours[s].Height + 1
}

// reach is the hops from the node to the farthest phone that is not beyond one link.
func (t *Tree) reach(without link.Slot) (hops uint32) {
	for s := range ((t.liveChildren() | link.Only(t.parent)) &^ link.Only(without)).All() {
		hops = max(hops, t.beyond(s))
	}
	return min(hops, wire.MaxMeasure)
}

// spanFor is the hops of the longest path: within the subtree for the parent, and in the whole tree for any other neighbour.
func (t *Tree) spanFor(to link.Slot) (hops uint32) {
	if t.parent != link.None && t.parent != to {
		return t.neighbours[t.parent].Span
	}
	var first, second uint32
	for s := range t.liveChildren().All() {
		child := &t.neighbours[s]
		hops, first, second = max(hops, child.Span), max(first, child.Height+1), max(second, min(first, child.Height+1))
	}
	return min(max(hops, first+second), wire.MaxMeasure)
}

// Slack is the hops by which the longest way to the node is surely shorter than the longest way to any.
func (t *Tree) Slack() uint32 {
	if t.parent == link.None {
		return 0
	}
	span := max(t.neighbours[t.parent].Span, scale.LeastSpan)
	span -= span / spanDoubt
	return span - min(t.beyond(t.parent), span)
}

// SpareHops is the slack of the farthest phone of the node's subtree, in a cluster that has a spine.
func (t *Tree) SpareHops() uint32 {
	if !t.long || t.Carries() {
		return 0
	}
	return t.Slack() - min(t.height, t.Slack())
}

// HasSlack reports whether the node's whole subtree can take its messages in batches.
func (t *Tree) HasSlack() bool {
	return !t.Carries() && t.height < batchHeight && t.Slack() >= t.height+batchSlack
}

// WithSlack returns the neighbours that say so of their subtrees, and those of them that are children.
func (t *Tree) WithSlack() (all, children link.Set) {
	for s := range t.kin().All() {
		all.Put(s, t.neighbours[s].Flags&wire.Slack != 0)
	}
	return all, all & t.children
}
