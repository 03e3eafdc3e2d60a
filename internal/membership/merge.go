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
	crowdedWait = 8 * time.Second
	// cutWait is how long a full node gives its children to find other parents, before it splits anything.
	cutWait = 3 * time.Second
	// longestStir is the most that signs of the pieces joining by themselves can add to that.
	longestStir = 5 * time.Second
	// freeEndsLead is how much longer a full phone in a crowd waits to cut than one with a free slot waits to call.
	freeEndsLead = 8 * time.Second
	// cutSpacing is the mean time between cuts for one piece among all the phones in range, in dials.
	cutSpacing = 0.6
	// fewSlots is the most with which a mesh is split by most breaks.
	fewSlots = 3
	// hubLead moves a crowded phone up the queue, since others wait behind it.
	hubLead = 3 * time.Second
)

// merge dials other pieces of the mesh, and makes room for them if it must.
func (v *Views) merge(now time.Duration) {
	waiters := v.waiters(now)
	v.turns.pieces = len(waiters) + (v.taken &^ v.up).Len()
	stuck := false
	for _, p := range waiters {
		switch {
		case !v.mayMerge(now), v.free() == 0 && v.doubtful(p):
		case v.free() > 0 || v.spare(now) != link.None:
			// A phone that does not answer costs one link at most.
			if v.myMove(now, p) && (v.free() > 0 || (p.failures < 2 || !v.dialling()) && v.closeSpare(now)) {
				v.dialToMerge(now, p)
			}
		case v.owesTurn(now, p) && v.endTurn(now, p, longestTurn):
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
	for _, p := range due {
		p.queuedAt = v.queuePlace(now, p)
	}
	slices.SortStableFunc(due, func(a, b *peer) int { return cmp.Compare(a.queuedAt, b.queuedAt) })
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
		} else if i >= underWay && (p.roomy() && !picked[i].roomy() || p.roomy() == picked[i].roomy() && p.drawn) {
			picked[i] = p
		}
	}
	return picked[underWay:]
}

// queuePlace is the time that a waiting phone counts as having waited since.
func (v *Views) queuePlace(now time.Duration, p *peer) time.Duration {
	const novel, novelLead = 2.0 / 3, time.Hour
	at := p.apartSince + time.Duration(p.failures/4)*quickRetry
	if p.crowded() {
		at -= hubLead
	}
	if !v.turns.crowded(now) && v.up != 0 && v.novelty(p, nil) >= novel {
		at -= novelLead
	}
	return at
}

// due reports whether a phone in another piece has waited long enough for this node to act.
func (v *Views) due(now time.Duration, p *peer) bool {
	if at := v.turnAt(p); v.turns.crowded(now) && at != link.Never {
		return now >= at
	}
	// What it said before the last two scans may have changed, since a filtered scan omits a phone that has joined.
	if v.scans-p.scan > 1 {
		return false
	}
	var wait time.Duration
	switch {
	case len(v.slots) <= fewSlots && v.free() > 0 && p.Free > 0:
		// Such a mesh is little more than a chain. A needless link between two loose ends only makes it safer.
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
	case v.awaitsTurn() && !p.crowded() && !p.lone() && waited < crowdedWait:
		return false
	case p.crowded() && p.Free == 0:
		return !v.dialling() && waited >= crowdedWait
	case !p.roomy():
		return !v.dialling() && p.worthACut(now)
	case p.narrow():
		return true
	}
	return !v.dialling() && (len(v.slots) <= fewSlots || waited >= 2*unsettledWait || v.rand.IntN(min(int(p.common())+1, v.rivals())+1) < 2)
}

// awaitsTurn reports whether the node's last free slot should be kept for a crowded phone's call.
func (v *Views) awaitsTurn() bool { return v.survey.hubs != 0 && v.free() == 1 }

// worthACut reports whether a phone has waited long enough for either end to split its own piece.
func (p *peer) worthACut(now time.Duration) bool {
	return p.drawn || p.narrow() && now >= p.apartSince+cutWait
}

// stuckFor is how long a phone has been apart, less the time for which the pieces seemed about to join anyway.
func (p *peer) stuckFor(now time.Duration) time.Duration {
	return now - p.apartSince - min(max(p.stirredAt-p.apartSince, 0), longestStir)
}

// drawLots picks the waiting phones that are worth a cut until the next scan. Every cut makes another
// piece that waits, so the odds keep the cuts of a whole crowd slower than its pieces can join up again.
// Phones with a free slot go first, since they need only the other end to cut.
func (v *Views) drawLots(now time.Duration) {
	for i := range v.passive {
		p := &v.passive[i]
		if p.drawn = false; p.apartSince == link.Never || p.stuckFor(now) < cutWait {
			continue
		}
		rivals := p.common() + 1
		if v.free() > 0 {
			rivals = float64(v.rivals())
		} else if p.stuckFor(now) < cutWait+v.dialTime+freeEndsLead {
			continue
		}
		p.drawn = v.rand.Float64()*rivals*float64(v.survey.apart)*cutSpacing*float64(v.dialTime) < float64(v.scanTime)
	}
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

func (v *Views) anyApart() bool {
	return slices.ContainsFunc(v.passive, func(p peer) bool { return p.apartSince != link.Never && v.scans-p.scan <= 2 })
}
