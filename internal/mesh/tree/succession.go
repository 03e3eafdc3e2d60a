package tree

import (
	"time"

	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/support/mark"
)

// A root that moves keeps losing the links on which the whole tree hangs, and at last carries the label off. Slow radios
// cannot afford either. So a root that has lost a child makes another its successor, which beats on under the same label,
// and the role comes to rest at a phone that stands still. journal/design/thin-places.md has the figures.

// succession is a root's part in that.
type succession struct {
	restless  bool     // it has just lost a child
	successor link.Set // the link of the one that it has named. It names no second, or both might take over
}

// loseLink takes the end of a root's link, once that is forgotten.
func (t *Tree) loseLink(now time.Duration, s link.Slot, child bool) {
	t.restless = t.restless || child && mark.On("succession")
	if t.successor.Has(s) { // it may have taken over, and two pieces with one label would not dial each other
		t.secede(now)
	}
}

// Abdicate is NameSuccessor among some links, for a root that has lost no child.
func (t *Tree) Abdicate(among link.Set) link.Slot {
	t.restless = t.root
	return t.nameSuccessor(among)
}

// secede leaves the label to the successor. The new one is ranked without that subtree, or it could beat the old.
func (t *Tree) secede(now time.Duration) {
	t.measure(now)
	t.found(now)
}

// giveWay has a root leave its label to anyone else who beats under it: its successor, or another by chance or by design.
// Over a slow link a successor's beats may come no sooner than the root's own, and then cannot be followed.
func (t *Tree) giveWay(now time.Duration, s link.Slot) {
	n := &t.neighbours[s]
	switch ahead := n.Beat > t.beat; {
	case ahead && t.successor != 0 && !t.children.Has(s):
		t.follow(now, &t.lane, s)
	case ahead:
		t.found(now)
	case t.successor.Has(s) && n.Distance == 0:
		t.secede(now)
	}
}

// NameSuccessor returns the link, if any, that is to be told now to take over as the root.
func (t *Tree) NameSuccessor() link.Slot { return t.nameSuccessor(t.up) }

func (t *Tree) nameSuccessor(among link.Set) link.Slot {
	successor := link.None
	if !t.root || !t.restless || t.successor != 0 {
		return successor
	}
	for s := range (t.liveChildren() & among).All() {
		if successor == link.None || t.neighbours[s].Size > t.neighbours[successor].Size {
			successor = s
		}
	}
	if t.restless = false; successor == link.None || t.HasHubs() { // their links end because they take turns
		return link.None
	}
	t.successor = link.Only(successor)
	return successor
}

// Succeed takes a neighbour's word that the node is its successor. The first heartbeat is a period ahead of any of the old root's.
func (t *Tree) Succeed(now time.Duration, s link.Slot) {
	if n := &t.neighbours[s]; s != t.parent || n.Distance != 0 || n.Root != t.label.Root { // only its root can give a label away
		return
	}
	period := uint32(t.period)
	t.root, t.parent, t.shrunkAt, t.succession = true, link.None, now, succession{}
	t.restartSides()
	t.lead(now, (t.beat/period+2)*period)
	t.Owe(t.up)
	t.review(now)
}
