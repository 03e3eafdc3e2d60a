package tree

import (
	"math/bits"
	"time"

	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/scale"
	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/internal/support/mark"
)

// demoteAfter is how long a root keeps a rank that its cluster has become far too small for.
const demoteAfter = 3 * Heartbeat

// grave remembers a label that the node has left. Only a newer heartbeat brings the node back to it.
type grave struct{ root, beat uint32 }

// rank grows by one for each fourfold growth. Finer steps would make growing clusters take turns to win.
func rank(size uint32) uint8 { return uint8(bits.Len32(size) / 2) }

// QueueLag is how much full radios may hold a heartbeat up. To take that for a split would cost links when they are needed most.
func (t *Tree) QueueLag() time.Duration { return min(4*t.roundTrip, 6*Heartbeat) }

// mendLag is what rare heartbeats add to the time in which a root's lost subtree hangs itself on again, and is counted.
func (t *Tree) mendLag() time.Duration {
	return 4 * (mark.Or("patient-root", min(t.Period(), 4*Heartbeat), Heartbeat) - Heartbeat)
}

// staleAt is when a node that is due a heartbeat at some time will take any live label.
func (t *Tree) staleAt(due time.Duration, period uint8) time.Duration {
	return due + time.Duration(period)*Heartbeat*3/2 + t.QueueLag()
}

// hearLabel takes an advert before it replaces the neighbour's last. A label that crosses a piece by its quickest
// links remakes the whole tree, which a busy medium cannot afford. So it is given time to come by the tree's own.
func (t *Tree) hearLabel(now time.Duration, s link.Slot, a *wire.Advert) {
	if n := &t.neighbours[s]; a.Root != n.Root && n.Root == t.label.Root && !t.Branches().Has(s) && t.load.Thrifty() {
		n.followAt = now + labelWaits*t.load.busy()
	}
}

func (t *Tree) reviewLabel(now time.Duration) {
	if !t.root && !t.stale && now >= t.staleAt(t.expectedAt(), t.period) {
		t.stale = true
		t.Owe(t.up)
	}
	best, wasBarred := link.None, t.barred
	t.barred = false
	for s := range (t.heard &^ t.silent).All() {
		n := &t.neighbours[s]
		if now >= n.followAt {
			n.followAt = 0
		}
		if t.root && n.Root == t.label.Root {
			t.giveWay(now, s)
		}
		if t.mayJoin(now, s) && (best == link.None || n.Beats(t.neighbours[best].Label) ||
			n.Label == t.neighbours[best].Label && t.offer(&t.lane, s) < t.offer(&t.lane, best)) {
			best = s
		}
	}
	if t.barred && !wasBarred {
		t.Owe(t.up &^ t.kin())
	}
	if best != link.None {
		t.follow(now, &t.lane, best)
		t.reviewLabel(now) // a parent's new label may lose to one that the old beat
	} else if (t.stale || t.orphan) && now >= t.expiry() {
		t.found(now)
	}
}

// mayJoin never holds for a child, which can only have had its label from this node.
func (t *Tree) mayJoin(now time.Duration, s link.Slot) bool {
	n := &t.neighbours[s]
	period := max(n.Period, 1)
	due := n.ways[Main].advancedAt + time.Duration(period)*Heartbeat
	if n.Root == t.label.Root || n.Flags&(wire.Stale|wire.Child) != 0 || n.Adrift > 0 || n.followAt != 0 && mark.On("label-by-the-tree") || now >= t.staleAt(due, period) {
		return false
	}
	joins := n.Beats(t.label) || s == t.parent || t.stale && n.Rank >= rank(t.size)
	for _, g := range t.buried {
		if g.root == n.Root && n.Beat <= g.beat {
			t.barred = t.barred || joins && max(period, t.period) > 1
			return false
		}
	}
	return joins
}

// expiry is when a node that gets no heartbeat founds a cluster of its own, since only a new label makes the two sides
// dial. The top of a cut-off subtree goes first, and its label follows the last heartbeat down.
func (t *Tree) expiry() time.Duration {
	switch {
	case t.orphan && !scale.Phones(t.size).Wide(false):
		return t.answeredAt() + Heartbeat/2 + t.QueueLag()
	case t.orphan: // another way in may lie far below it, and a needless label of its rank could re-root a whole valley
		return t.answeredAt() + 2*Heartbeat + t.QueueLag()
	}
	return t.expectedAt() + 3*t.Period() + t.expiryLag + t.QueueLag()
}

func (t *Tree) relabel(now time.Duration) {
	if t.up != 0 { // otherwise nobody has the label from this node
		copy(t.buried[1:], t.buried[:])
		t.buried[0] = grave{t.label.Root, t.beat}
	}
	t.leftDepth, t.past, t.beat = t.Depth(), past{}, 0
	t.restartSides()
	t.labelledAt, t.expiryLag = now, time.Duration(t.rand.Int64N(int64(Heartbeat)))
}

// found makes this node the root of a new cluster.
func (t *Tree) found(now time.Duration) {
	label := wire.Label{Rank: rank(t.size), Root: t.rand.Uint32()}
	t.relabel(now)
	t.succession = succession{}
	t.root, t.parent, t.label, t.total, t.depth, t.shrunkAt = true, link.None, label, t.size, t.height, now
	t.lead(now, 1)
}

func (t *Tree) beatAsRoot(now time.Duration) {
	if rank(t.size)+1 >= t.label.Rank || now > t.advancedAt+demoteAfter {
		t.shrunkAt = now
	} else if now >= t.shrunkAt+demoteAfter+t.mendLag() && mark.On("root-steps-down") {
		// A root that was carried off with a few phones must not re-root the valley when it returns.
		t.found(now)
		return
	}
	if rank(t.size) > t.label.Rank {
		t.Owe(t.up)
	}
	t.label.Rank, t.total, t.depth = max(t.label.Rank, rank(t.size)), t.size, t.height
	t.lead(now, t.beat+uint32(min(now-t.advancedAt, t.Period())/Heartbeat))
}
