package membership

import (
	"cmp"
	"slices"
	"time"

	"floodlight.example/floodlight/internal/link"
	"floodlight.example/floodlight/internal/wire"
	"floodlight.example/floodlight/radio"
)

const (
	// unsettledWait lets the labels catch up after a merge elsewhere, before they set off another.
	unsettledWait = 3 * time.Second
	// largerWait leaves the first move to the smaller piece, so that a crowd does not all call one boat.
	largerWait = 2500 * time.Millisecond
	// crowdedWait is how long a phone waits to be called by one whose slots take turns.
	crowdedWait = 15 * time.Second
	// shedFor is how long a full node gives its children to find other parents, before its slots take turns.
	shedFor = 3 * time.Second
	// crowdedFor is how long a node goes on taking turns after it last had to.
	crowdedFor = 12 * time.Second
	// longestTurn ends the turn of a link that has much to exchange, or never finishes.
	longestTurn = 5 * time.Second
	// longestRound is the wait for a turn beyond which even links to large pieces give up their slots.
	longestRound = 13 * time.Second
	// evictSpacing limits how fast callers can cost a node its spare links.
	evictSpacing = 200 * time.Millisecond
)

// turns is the state of a node that has more pieces to join than slots.
type turns struct {
	shed         bool
	shedSince    time.Duration
	crowdedUntil time.Duration
	waiting      uint32 // phones in the pieces that wait
	pieces       int
	smallest     uint32
}

func (t *turns) crowded(now time.Duration) bool { return now < t.crowdedUntil }

// Crowded reports whether the node's slots take turns.
func (v *Views) Crowded(now time.Duration) bool { return v.turns.crowded(now) }

func (p *peer) phones() uint32 { return 3 << min(max(p.Piece, 1), 20) / 4 }

// weighLinks notes how many phones hang on each link. The tree's count is wrong for a moment after every
// merge, so a new link goes by its beacon, and an older one forgets a high count slowly.
func (v *Views) weighLinks(now time.Duration) {
	for s := range v.up.All() {
		if sl := &v.slots[s]; now > sl.since+unsettledWait {
			sl.beyond = max(v.tree.Beyond(s), sl.beyond*7/8)
		}
	}
}

// waiters lists one phone from each other piece that is due a dial, longest unserved first.
func (v *Views) waiters(now time.Duration) (due []*peer) {
	crowded := v.turns.crowded(now)
	for i := range v.passive {
		p := &v.passive[i]
		if p.apartSince != link.Never && v.callable(now, p) && (crowded || v.due(now, p)) {
			due = append(due, p)
		}
	}
	slices.SortStableFunc(due, func(a, b *peer) int {
		return cmp.Or(cmp.Compare(a.failures/3, b.failures/3), cmp.Compare(a.apartSince, b.apartSince))
	})
	var picked []*peer
	for s := range (v.taken &^ v.up).All() {
		if p := v.find(v.slots[s].peer); p != nil {
			picked = append(picked, p)
		}
	}
	underWay := len(picked)
	for _, p := range due {
		if !slices.ContainsFunc(picked, p.samePiece) {
			picked = append(picked, p)
		}
	}
	return picked[underWay:]
}

// due reports whether a phone in another piece has waited long enough for this node to act.
func (v *Views) due(now time.Duration, p *peer) bool {
	// What it said before the last two scans may have changed, since a filtered scan omits a phone that has joined.
	if v.scans-p.scan > 1 || p.Root == v.place.Beacon.Root && p.scan != v.scans && v.ahead(p) < apartBeats-1 {
		return false
	}
	var wait time.Duration
	switch {
	case p.Flags&wire.Crowded != 0:
		wait = crowdedWait
	case p.Flags&v.place.Beacon.Flags&wire.Settled == 0:
		wait = unsettledWait
	case p.Root == v.place.Beacon.Root && v.ahead(p) < 0, p.Root != v.place.Beacon.Root && v.place.Beacon.Beats(p.Label):
		wait = largerWait
	}
	return now >= p.apartSince+wait && (wait == 0 || p.scan == v.scans)
}

// merge dials other pieces, and makes room for them if it must.
func (v *Views) merge(now time.Duration) {
	t := &v.turns
	waiters := v.waiters(now)
	t.waiting, t.pieces, t.smallest = 0, len(waiters), wire.MaxMeasure
	for _, p := range waiters {
		t.smallest = min(t.smallest, p.phones())
		p.waitedAt, p.waitedWith = now, min(p.phones(), 64)
	}
	for i := range v.passive {
		if p := &v.passive[i]; t.crowded(now) && now < p.waitedAt+2*longestRound {
			t.waiting += p.waitedWith
		}
	}
	stuck := false
	for _, p := range waiters {
		if !t.crowded(now) && !v.myMove(now, p) {
			continue
		}
		if stuck = v.free() == 0 && !v.closeSpare(now) && !v.endTurn(now); stuck {
			break
		}
		v.dial(now, p)
	}
	v.noteStuck(now, stuck)
}

// myMove thins out the dials where many phones of two pieces hear each other.
func (v *Views) myMove(now time.Duration, p *peer) bool {
	if v.up == 0 {
		return !p.roomy() // connect dials the others
	}
	heard := 0
	for i := range v.passive {
		if other := &v.passive[i]; other.Root == p.Root && v.scans-other.scan <= 1 {
			heard++
		}
	}
	overdue := now >= p.apartSince+2*unsettledWait
	return overdue || v.taken == v.up && v.rand.IntN(heard+1) < 2
}

// noteStuck moves a node that cannot make room from asking its children to leave, to taking turns.
func (v *Views) noteStuck(now time.Duration, stuck bool) {
	t := &v.turns
	switch {
	case stuck && !t.shed:
		t.shed, t.shedSince = true, now
	case stuck && (t.crowded(now) || now >= t.shedSince+shedFor && v.taken == v.up):
		first := !t.crowded(now)
		if t.crowdedUntil = now + crowdedFor; first {
			v.merge(now)
		}
		v.tree.Claim(now)
	case !stuck && t.shed && !t.crowded(now) && !v.anyApart():
		t.shed = false
	}
}

func (v *Views) anyApart() bool {
	return v.free() == 0 && slices.ContainsFunc(v.passive, func(p peer) bool {
		return p.apartSince != link.Never && v.scans-p.scan <= 2
	})
}

// endTurn closes the link to the smallest piece that has had its turn, and reports whether there was one.
// Links to much larger pieces stay, as long as another slot is taking turns and comes round in time.
func (v *Views) endTurn(now time.Duration) bool {
	t := &v.turns
	if !t.crowded(now) {
		return false
	}
	least, rotating := link.None, (v.taken &^ v.up).Len()
	for s := range v.up.All() {
		if !v.node.Reconciled(s) && now < v.slots[s].since+longestTurn {
			rotating++
		} else if least == link.None || v.slots[s].beyond < v.slots[least].beyond {
			least = s
		}
	}
	if least == link.None {
		return false
	}
	inTime := rotating > 0 && time.Duration(t.pieces)*v.dialTime < time.Duration(rotating)*longestRound
	if inTime && v.slots[least].beyond > 2*t.smallest+1 {
		return false
	}
	v.Close(now, least)
	return true
}

// admit makes room for a caller at a full node, and reports whether it could.
func (v *Views) admit(now time.Duration, caller radio.Addr) bool {
	if now >= v.evictAt && v.closeSpare(now) {
		v.evictAt = now + evictSpacing
		return true
	}
	p := v.find(caller)
	if p == nil || p.apartSince == link.Never || !v.turns.crowded(now) {
		return false
	}
	// Two nodes that both take turns are each other's only way on, and are hardly ever free at the same time.
	for s := range (v.taken &^ v.up).All() {
		other := v.find(v.slots[s].peer)
		if v.slots[s].outgoing && other != nil && (other.Flags&wire.Crowded == 0 || other.apartSince > p.apartSince) &&
			(p.Flags&wire.Crowded != 0 || other.apartSince > p.apartSince) {
			v.Close(now, s)
			return true
		}
	}
	return v.endTurn(now)
}
