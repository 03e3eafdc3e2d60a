package tree

import (
	"math"
	"math/bits"
	"time"

	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/scale"
	"floodlight.example/floodlight/internal/mesh/wire"
)

// Place is where a node stands in its tree.
type Place struct {
	Beacon wire.Beacon // without what membership adds
	Root   bool
	Orphan bool
	Size   uint32
	Height uint32

	Spine  bool // the longest way runs through it, on the spine or on a strand
	Second int  // on the spine, the Gain by its second parent, or the least that would do; elsewhere zero

	Silent     link.Set
	LabelledAt time.Duration
	MovedAt    time.Duration // about when it last changed its parent
}

// Place describes the node.
func (t *Tree) Place(now time.Duration) Place {
	p := Place{Root: t.root, Orphan: t.orphan, Spine: t.Carries(), Size: t.size, Height: t.height, Silent: t.silent, LabelledAt: t.labelledAt, MovedAt: t.quotedAt}
	if t.second != link.None {
		p.Second = t.gainBy(t.second)
	} else if t.onSpine {
		p.Second = -secondDetour
	}
	var first, second uint32
	for s := range t.liveChildren().All() {
		height := t.standingOf(&t.lane, s)
		first, second = max(first, height), max(second, min(first, height))
	}
	piece := t.size
	if !t.root && t.rooted(now) {
		piece = max(t.total, t.size)
	}
	p.Beacon = wire.Beacon{
		Root: t.label.Root, Distance: t.distance, Piece: uint8(bits.Len32(piece)),
		Toll:     uint8(min(t.tollAt(0), math.MaxUint8)),
		FullToll: uint8(min(t.tollAt(t.liveChildren().Len()), math.MaxUint8)),
		Bar:      uint8(min(bar(second), wire.MaxBar)),
	}
	// Elsewhere distances hardly move, and an idle phone's beacon can stay as it is.
	if t.wide || scale.Hops(t.Depth()).Long() && t.Period() < RestPeriod {
		p.Beacon.Beat = wire.BeatOf(t.beat)
	}
	if t.load.Crowding > 0.5 {
		p.Beacon.Flags |= wire.Shared
	}
	if t.settled(now) {
		p.Beacon.Flags |= wire.Settled
	}
	if !t.rooted(now) {
		p.Beacon.Flags |= wire.Unrooted
	}
	return p
}

// settled reports whether the node's label has had time to cross its piece.
func (t *Tree) settled(now time.Duration) bool {
	const least, longest = 150 * time.Millisecond, 2 * Heartbeat
	return now >= t.labelledAt+min(least+time.Duration(max(t.leftDepth, t.Depth()))*t.roundTrip, longest)
}

func (t *Tree) rooted(now time.Duration) bool {
	return t.root || t.adrift == 0 && !t.missed(now)
}

// missed reports whether a heartbeat has failed to come by any link, although it has had its grace.
func (t *Tree) missed(now time.Duration) bool {
	return !t.root && now >= t.expectedAt()+t.grace()
}

// Spare reports whether a link can close without splitting anything: the tree does not use it, and
// both of its ends have just heard the same root through other links, or lost it together.
func (t *Tree) Spare(now time.Duration, s link.Slot) bool {
	n := &t.neighbours[s]
	// Two phones that were cut off together hang on the same subtree, and need a slot to get back.
	if now >= t.expectedAt()+Heartbeat && !t.root && n.Beat == t.beat {
		return t.kin().Has(s) && !(t.eager | t.asked).Has(s)
	}
	lag := uint32(max(t.period, n.Period))
	return t.kin().Has(s) && !(t.eager | t.asked).Has(s) && t.rooted(now) &&
		n.Adrift == 0 && n.Flags&wire.Stale == 0 && n.Beat+lag >= t.beat && n.Beat <= t.beat+lag
}

// Worth ranks spare links by the height of the subtree that could use one to get round a dead parent:
// that of whichever end is farther from the root.
func (t *Tree) Worth(s link.Slot) int {
	apart := int(t.neighbours[s].Distance) - int(t.distance)
	height := t.neighbours[s].Height
	if apart <= 0 {
		height = t.height
	}
	for l := range t.lanes { // to close a link of a side lane is worse than to lose any way round
		if l.parent == s {
			height = wire.MaxMeasure + l.height
		} else if l.children.Has(s) {
			height = max(height, wire.MaxMeasure+t.way(l, s).Height)
		}
	}
	return int(height)
}

// Beyond is the number of phones whose way to the node runs over this link.
func (t *Tree) Beyond(s link.Slot) uint32 {
	switch n := &t.neighbours[s]; {
	case s == t.parent:
		return max(t.total, t.size+1) - t.size
	case t.strands().Has(s):
		return max(n.Size, t.size)
	case t.children.Has(s):
		return n.Size
	case n.Root != t.label.Root:
		return n.Total
	}
	return 0
}

// Trunk is the links of a lane that more than a few phones lie beyond.
func (t *Tree) Trunk(k Lane) link.Set {
	l := t.laneAt(k)
	trunk := link.Only(l.parent)
	for s := range l.children.All() {
		trunk.Put(s, t.way(l, s).Height >= 3)
	}
	return trunk
}

// Depth is the length, in hops, of the longest path from the root.
func (t *Tree) Depth() uint32 { return max(t.depth, t.height) }

// Phones is the size of the node's piece.
func (t *Tree) Phones() scale.Phones { return scale.Phones(max(t.total, t.size)) }

// RoundTrip is typical of the node's links.
func (t *Tree) RoundTrip() time.Duration { return t.roundTrip }
