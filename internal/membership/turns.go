package membership

import (
	"math/bits"
	"time"

	"floodlight.example/floodlight/internal/link"
	"floodlight.example/floodlight/internal/tree"
	"floodlight.example/floodlight/internal/wire"
	"floodlight.example/floodlight/radio"
)

var (
	// shedFor is how long a full node gives its children to find other parents, before its slots take turns.
	ShedFor = 4 * time.Second
	// gatewaySpacing staggers the phones that could each give a piece a turn, so that one does at a time.
	Spacing = 1.0
	MaxStir = 15 * time.Second
	// crowdedFor is how long a node goes on taking turns after it last had to.
	CrowdedFor = 12 * time.Second
	// longestTurn ends the turn of a link that has much to exchange, or never finishes.
	LongestTurn = 5 * time.Second
	// longestRound is the wait for a turn beyond which even links to large pieces give up their slots.
	LongestRound = 13 * time.Second
)

// turns is the state of a node that has more pieces to join than slots.
type turns struct {
	shed         bool
	crowdedUntil time.Duration
	insistUntil  time.Duration // it has cut a link to call a phone that must cut one too
	cutUntil     time.Duration
	luck         float64 // its place in the queue of gateways, from 0 to 1
	pieces       int     // waiting now
	smallest     uint32  // of those
}

func (t *turns) crowded(now time.Duration) bool { return now < t.crowdedUntil }

func (t *turns) cutLately(now time.Duration) bool { return now < t.cutUntil }

// Crowded reports whether the node's slots take turns.
func (v *Views) Crowded(now time.Duration) bool {
	return v.turns.crowded(now) || v.turns.cutLately(now)
}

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

func (v *Views) noteWaiters(now time.Duration, waiters []*peer) {
	t := &v.turns
	t.pieces, t.smallest = len(waiters), wire.MaxMeasure
	for _, p := range waiters {
		t.smallest = min(t.smallest, p.phones())
	}
}

// needy reports whether a phone has hardly any way into the mesh but this node.
func (p *peer) needy() bool { return !p.shared && p.choices <= 3 }

// dependent reports whether no other phone can be expected to link this node's piece to p.
func (p *peer) dependent() bool { return p.needy() || !p.shared && p.Flags&wire.Crowded != 0 }

// owesTurn reports whether the node should cut a piece off, for a while, to make room for a waiting one.
// Every cut makes another piece that waits, so where many phones could do it they draw lots, and only
// a needy phone keeps a node's slots turning.
func (v *Views) owesTurn(now time.Duration, p *peer) bool {
	t := &v.turns
	wait := ShedFor
	switch {
	case t.crowded(now) && !p.shared, t.cutLately(now) && p.dependent():
		wait = 0
	case !p.dependent():
		wait += time.Duration(t.luck * float64(p.choices) * Spacing * float64(v.dialTime))
		wait += min(max(p.stirredAt-p.apartSince, 0), MaxStir)
		if !p.roomy() && p.choices > 3 {
			wait += crowdedWait // some other phone of its piece probably has room
		}
	}
	if now < p.apartSince+wait || wait > 0 && !t.crowded(now) && (!t.shed || v.taken != v.up) {
		return false
	}
	if p.needy() {
		t.crowdedUntil = now + CrowdedFor
		v.tree.Claim(now)
	} else if !p.dependent() && !p.roomy() {
		t.insistUntil = now + 3*v.dialTime + time.Second
	}
	return true
}

// endTurn closes the link to the smallest piece that has had its turn, and reports whether there was one.
// Links to much larger pieces stay, as long as another slot is taking turns and comes round in time.
func (v *Views) endTurn(now time.Duration) bool {
	least, rotating := link.None, (v.taken &^ v.up).Len()
	for s := range v.up.All() {
		if !v.node.Reconciled(s) && now < v.slots[s].since+LongestTurn {
			rotating++
		} else if least == link.None || v.lighter(s, least) {
			least = s
		}
	}
	if least == link.None {
		return false
	}
	t, cut := &v.turns, v.slots[least]
	inTime := time.Duration(t.pieces)*v.dialTime < time.Duration(rotating)*LongestRound
	if inTime && (cut.beyond > 2*t.smallest+1 || v.tree.LeadsOn(least)) {
		return false
	}
	v.Close(now, least)
	t.luck, t.cutUntil = v.rand.Float64(), now+CrowdedFor
	if p := v.find(cut.peer); p != nil { // it may be several scans before its beacon says so
		p.apartSince, p.scan, p.Piece = now, v.scans, uint8(bits.Len32(cut.beyond))
		p.Flags, p.Free = p.Flags|wire.Unrooted, max(p.Free, 1)
	}
	return true
}

// lighter reports whether link a should give up its slot before b.
func (v *Views) lighter(a, b link.Slot) bool {
	x, y := &v.slots[a], &v.slots[b]
	if v.tree.LeadsOn(a) != v.tree.LeadsOn(b) {
		return v.tree.LeadsOn(b)
	}
	return x.beyond < y.beyond || x.beyond == y.beyond && x.since < y.since
}

// hubs has a bit for this node and for each phone in range, if its slots take turns.
func (v *Views) hubs(now time.Duration) (bits uint32) {
	if v.turns.crowded(now) {
		bits = tree.HubBit(v.addr)
	}
	for i := range v.passive {
		if p := &v.passive[i]; p.Flags&wire.Crowded != 0 && v.scans-p.scan < waiterScans {
			bits |= tree.HubBit(p.addr)
		}
	}
	return bits
}

// admit makes room for a caller at a full node, and reports whether it could.
func (v *Views) admit(now time.Duration, caller radio.Addr) bool {
	const evictSpacing, evictBurst = 2 * time.Second, 3
	if now >= v.evictAt-(evictBurst-1)*evictSpacing && v.closeSpare(now) {
		v.evictAt = max(v.evictAt, now) + evictSpacing
		return true
	}
	p := v.find(caller)
	if p == nil || p.apartSince == link.Never {
		return false
	}
	crowded := p.Flags&wire.Crowded != 0
	if !v.turns.crowded(now) {
		// The caller has cut a piece off to make this dial, which would be for nothing if it were refused.
		v.turns.smallest = wire.MaxMeasure
		return crowded && v.spare(now) == link.None && v.endTurn(now)
	}
	// Two nodes that both take turns are hardly ever free at the same time, so one gives up a dial for the other.
	for s := range (v.taken &^ v.up).All() {
		if other := v.find(v.slots[s].peer); v.slots[s].outgoing && other != nil &&
			(other.apartSince > p.apartSince || crowded && other.Flags&wire.Crowded == 0) {
			v.Close(now, s)
			return true
		}
	}
	return v.endTurn(now)
}
