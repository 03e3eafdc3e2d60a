package tree

import (
	"time"

	"floodlight.example/floodlight/internal/mesh/link"
)

// A root that moves keeps losing the links on which the whole tree hangs, and at last carries the label off. Slow radios
// cannot afford either. So a root that has lost a child makes another its successor, which beats on under the same label,
// and the role comes to rest at a phone that stands still. journal/design/moving-root.md has the figures.

// succession is a root's part in that.
type succession struct {
	restless bool     // it has lost a child since it last named a successor
	successor     link.Set // the link of that successor, while it lasts
	yielding bool     // it has named one
}

// loseChild takes the end of a root's link.
func (t *Tree) loseChild(now time.Duration, s link.Slot) {
	t.restless = t.restless || t.children.Has(s)
	if (t.successor & t.bridges).Has(s) { // the successor may have taken over, and two pieces with one label would not dial each other
		t.found(now)
	}
	t.successor.Put(s, false)
}

// NameSuccessor returns the link, if any, that is to be told now to take over as the root.
func (t *Tree) NameSuccessor() link.Slot {
	successor := link.None
	if !t.root || !t.restless {
		return successor
	}
	for s := range t.liveChildren().All() {
		if successor == link.None || t.neighbours[s].Size > t.neighbours[successor].Size {
			successor = s
		}
	}
	if t.restless = false; successor == link.None || t.HasHubs() { // their links end because they take turns
		return link.None
	}
	t.successor, t.yielding = link.Only(successor), true
	return successor
}

// Succeed takes a neighbour's word that the node is its successor. The first heartbeat is a period ahead of any of the old root's.
func (t *Tree) Succeed(now time.Duration, s link.Slot) {
	if s != t.parent || t.neighbours[s].Distance != 0 {
		return
	}
	period := uint32(t.period)
	t.root, t.parent, t.shrunkAt, t.succession = true, link.None, now, succession{}
	t.lead(now, (t.beat/period+2)*period)
	t.Owe(t.up)
	t.review(now)
}
