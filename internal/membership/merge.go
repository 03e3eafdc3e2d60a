package membership

import (
	"cmp"
	"slices"
	"time"

	"floodlight.example/floodlight/internal/link"
	"floodlight.example/floodlight/internal/wire"
)

const (
	// unsettledWait lets the labels catch up after a merge elsewhere, before they set off another.
	unsettledWait = 2500 * time.Millisecond
	// largerWait leaves the first move to the smaller piece, so that a crowd does not all call one boat.
	largerWait = 2 * time.Second
	// crowdedWait is how long a phone waits to be called by one whose slots take turns.
	crowdedWait = 12 * time.Second
)

// merge dials other pieces of the mesh, and makes room for them if it must.
func (v *Views) merge(now time.Duration) {
	waiters := v.waiters(now)
	v.noteWaiters(now, waiters)
	stuck := false
	for _, p := range waiters {
		// A phone that does not answer costs one link at most.
		switch {
		case !v.mayMerge(now), p.doubtful() && v.free() == 0:
		case v.free() > 0 || v.spare(now) != link.None:
			if v.myMove(now, p) && (v.free() > 0 || (p.failures < 2 || !v.dialling()) && v.closeSpare(now)) {
				v.dialToMerge(now, p)
			}
		case v.owesTurn(now, p) && v.endTurn(now):
			v.dialToMerge(now, p)
		default:
			stuck = true
		}
	}
	v.turns.shed = stuck || v.turns.crowded(now) || v.turns.shed && v.free() == 0 && v.anyApart()
}

// waiters lists one phone from each other piece that is due a dial, longest unserved first.
func (v *Views) waiters(now time.Duration) (due []*peer) {
	for i := range v.passive {
		if p := &v.passive[i]; p.apartSince != link.Never && v.callable(now, p) && v.due(now, p) {
			due = append(due, p)
		}
	}
	if len(due) == 0 {
		return nil
	}
	slices.SortStableFunc(due, func(a, b *peer) int {
		return cmp.Or(cmp.Compare(a.failures/4, b.failures/4), cmp.Compare(a.apartSince, b.apartSince))
	})
	var picked []*peer
	for s := range (v.taken &^ v.up).All() {
		if p := v.find(v.slots[s].peer); p != nil {
			picked = append(picked, p)
		}
	}
	underWay := len(picked)
	for _, p := range due {
		if i := slices.IndexFunc(picked, p.samePiece); i < 0 {
			picked = append(picked, p)
		} else if i >= underWay && p.roomy() && !picked[i].roomy() {
			picked[i] = p
		}
	}
	return picked[underWay:]
}

// due reports whether a phone in another piece has waited long enough for this node to act.
func (v *Views) due(now time.Duration, p *peer) bool {
	if v.turns.crowded(now) && !p.shared || v.turns.cutLately(now) && p.dependent() {
		return true
	}
	// What it said before the last two scans may have changed, since a filtered scan omits a phone that has joined.
	if v.scans-p.scan > 1 {
		return false
	}
	var wait time.Duration
	switch {
	case !p.roomy(), p.Flags&v.place.Beacon.Flags&wire.Settled == 0:
		wait = unsettledWait
	case p.Root == v.place.Beacon.Root && v.ahead(p) < 0, p.Root != v.place.Beacon.Root && v.place.Beacon.Beats(p.Label):
		wait = largerWait
	}
	return now >= p.apartSince+wait && (wait == 0 || p.heardAt >= p.apartSince+wait)
}

// myMove reports whether to spend a free or spare slot on a waiting phone. It thins out the dials where
// many phones of two pieces hear each other, since a crowd whose slots all dial can accept nothing.
func (v *Views) myMove(now time.Duration, p *peer) bool {
	waited := now - p.apartSince
	switch {
	case v.turns.crowded(now):
		return true
	case !p.roomy():
		return !v.dialling() && (waited >= crowdedWait || now < v.turns.insistUntil)
	case p.dependent():
		return true
	}
	return !v.dialling() && (waited >= 2*unsettledWait || v.rand.IntN(min(int(p.choices), v.rivals())+1) < 2)
}

// rivals counts this node and the phones of its piece in range that have room for a dial too.
func (v *Views) rivals() int {
	rivals := 1
	for i := range v.passive {
		if p := &v.passive[i]; p.apartSince == link.Never && p.roomy() && v.scans-p.scan < memoryScans {
			rivals++
		}
	}
	return rivals
}

// hopeful reports whether the node can expect to join another piece without anyone cutting a link for it.
func (v *Views) hopeful() bool {
	return (v.free() > 0 || v.dialling()) && slices.ContainsFunc(v.passive, func(p peer) bool {
		return p.apartSince != link.Never && p.roomy() && p.failures < 3 && v.scans-p.scan < memoryScans
	})
}

func (v *Views) anyApart() bool {
	return slices.ContainsFunc(v.passive, func(p peer) bool { return p.apartSince != link.Never && v.scans-p.scan <= 2 })
}

// exposure says which other pieces the node hears several phones of, and how many phones of other pieces
// it hears in all. From its beacon, each of those can tell whether it is the node's only way in.
func (v *Views) exposure() (several uint16, choices uint8) {
	var roots []uint32
	for i := range v.passive {
		if p := &v.passive[i]; p.apartSince != link.Never && v.scans-p.scan < 2*memoryScans {
			if slices.Contains(roots, p.Root) {
				several |= wire.RootBit(p.Root)
			}
			roots = append(roots, p.Root)
		}
	}
	return several, uint8(len(roots))
}
