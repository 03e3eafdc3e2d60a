package membership

import (
	"math/bits"
	"time"

	"floodlight.example/floodlight/internal/link"
	"floodlight.example/floodlight/internal/wire"
	"floodlight.example/floodlight/radio"
)

const (
	// crowdedFor is how long a node goes on taking turns after it last had to.
	crowdedFor = 12 * time.Second
	// longestTurn ends the turn of a link that has much to exchange, or never finishes.
	longestTurn = 5 * time.Second
	// hurriedTurn does so when another crowded phone calls, since it holds a slot of its own open meanwhile.
	hurriedTurn = 1500 * time.Millisecond
	// longestRound is the wait for a turn beyond which every slot takes turns, whatever hangs on its link.
	longestRound = 6 * time.Second
	// longestHubRound is the same for the only way to another crowded phone. In a line of them, a message
	// would wait for it at each one.
	longestHubRound = 12 * time.Second
	// leastRest keeps a radio with quick dials from spending its airtime on turns that find nothing new.
	leastRest = 300 * time.Millisecond
	// healingRest is how long, beside a dial, a phone that was cut off needs to find another way in.
	healingRest = 1500 * time.Millisecond
)

// turns is the state of a node that has more pieces to join than slots.
type turns struct {
	shed         bool // it needs a slot, so its children should find other parents
	crowdedUntil time.Duration
	cutUntil     time.Duration // it has lately cut a narrow link
	stay         time.Duration // what a turn usually takes once its link is up
	pieces       int           // that wait, or are being dialled
}

func (t *turns) crowded(now time.Duration) bool { return now < t.crowdedUntil }

// Crowded reports whether the node's slots take turns.
func (v *Views) Crowded(now time.Duration) bool { return v.turns.crowded(now) }

func (p *peer) crowded() bool { return p.Flags&wire.Crowded != 0 }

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

// turnAt is when a crowded node may next call a waiting phone without hearing from it first, or Never.
func (v *Views) turnAt(p *peer) time.Duration {
	rest := max(v.dialTime, leastRest)
	switch {
	case p.crowded() && !p.cut:
		return p.apartSince
	case !p.narrow():
		return link.Never
	case p.cut && !p.lone():
		return p.apartSince + rest + v.dialTime + healingRest
	case p.cut, p.Root != v.place.Beacon.Root && p.Flags&wire.Settled != 0:
		return p.apartSince + rest
	}
	return link.Never // it may be in the same piece as a phone that was cut off
}

// owesTurn reports whether the node should cut a piece off, for a while, to make room for a waiting one.
func (v *Views) owesTurn(now time.Duration, p *peer) bool {
	if v.turns.crowded(now) {
		return p.narrow() || p.roomy() || p.crowded() || p.drawn
	}
	return v.turns.shed && v.taken == v.up && p.worthACut(now)
}

// hold is a link's claim on its slot.
type hold int

const (
	holdWide   hold = iota // other phones nearby can take the neighbour on
	holdNarrow             // the neighbour will have to wait for its next turn here
	holdHeavy              // many more phones hang on it than are waiting
	holdHub                // it leads to another crowded phone, and to wait at both would be to wait twice
)

func (v *Views) hold(now time.Duration, s link.Slot, waiter *peer) hold {
	const heavyFactor, heavyPhones = 3, 8
	p := v.find(v.slots[s].peer)
	switch narrow := p != nil && p.narrow(); {
	case v.tree.LeadsOn(s) && (narrow || v.turns.crowded(now)):
		return holdHub
	case !narrow:
		return holdWide
	case v.slots[s].beyond > heavyFactor*waiter.phones()+heavyPhones:
		return holdHeavy
	}
	return holdNarrow
}

// weakest picks the link with the least hold among those that have had their turn, or None. It also
// counts the slots that will come free by themselves.
func (v *Views) weakest(now time.Duration, waiter *peer, longest time.Duration) (least link.Slot, its hold, rotating int) {
	least, rotating = link.None, (v.taken &^ v.up).Len()
	for s := range v.up.All() {
		switch h := v.hold(now, s, waiter); {
		case !v.node.Reconciled(s) && now < v.slots[s].since+longest:
			if h < holdHub {
				rotating++
			}
		case least == link.None || h < its || h == its && v.yields(s, least, h, waiter):
			least, its = s, h
		}
	}
	return least, its, rotating
}

// yields reports whether link a should give up its slot before b, which has the same hold.
func (v *Views) yields(a, b link.Slot, h hold, waiter *peer) bool {
	if p, q := v.find(v.slots[a].peer), v.find(v.slots[b].peer); h == holdWide && p != nil && q != nil {
		return v.novelty(p, waiter) < v.novelty(q, waiter)
	}
	return v.slots[a].since < v.slots[b].since
}

// endTurn closes a link in favour of a waiting phone, and reports whether it did. Links with a strong
// hold stay as long as other slots take turns and come round in time.
func (v *Views) endTurn(now time.Duration, waiter *peer, longest time.Duration) bool {
	t := &v.turns
	s, h, rotating := v.weakest(now, waiter, longest)
	if s == link.None {
		return false
	}
	p, limit := v.find(v.slots[s].peer), longestRound
	if h == holdHub && p != nil && p.lone() {
		limit = longestHubRound
	}
	inTime := time.Duration(t.pieces)*(v.dialTime+t.stay) < time.Duration(rotating)*limit
	switch {
	case h > holdWide && rotating > 0 && !waiter.narrow() && !t.crowded(now),
		h == holdHeavy && inTime && now < waiter.apartSince+longestRound+v.dialTime,
		h == holdHub && inTime:
		return false
	}
	// One cut may be mended elsewhere. A second, or one that cannot be, shows that slots are really short.
	if p != nil && p.narrow() {
		if now < t.cutUntil || p.lone() {
			t.crowdedUntil = now + crowdedFor
			v.tree.Claim(now)
		}
		t.cutUntil = now + crowdedFor
	}
	waiter.drawn = false
	v.Close(now, s)
	return true
}

// parted notes the end of a link. Where either end takes turns, the other starts to wait at once,
// since it may be several scans before its beacon says so.
func (v *Views) parted(now time.Duration, s link.Slot, p *peer) {
	sl, crowded := &v.slots[s], v.turns.crowded(now)
	lasted := now - sl.since
	if v.node.Reconciled(s) || lasted >= longestTurn {
		p.failures = 0
	}
	if lasted < longestTurn+v.scanTime {
		v.turns.stay += (lasted - v.turns.stay) / 4
	}
	p.apartSince = link.Never
	if p.cut = (crowded || p.crowded()) && v.tree.Branches().Has(s) || crowded && !v.tree.Kin(s); p.cut {
		p.apartSince, p.heardAt, p.scan, p.Piece = now, now, v.scans, uint8(bits.Len32(sl.beyond))
		if p.Flags |= wire.Unrooted; !p.crowded() {
			p.Free = max(p.Free, 1)
		}
	}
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
		if v.turns.crowded(now) {
			v.enlist(now, caller)
		}
		return false
	}
	for s := range (v.taken &^ v.up).All() {
		if v.slots[s].outgoing && v.outranks(now, p, s) {
			v.Close(now, s)
			return true
		}
	}
	if v.spare(now) != link.None {
		return false
	}
	if p.crowded() {
		return v.endTurn(now, p, hurriedTurn)
	}
	// The caller may have heard of the split sooner, so half of its wait will do.
	owed := v.turns.crowded(now) || p.narrow() && now >= p.apartSince+cutWait/2 || v.taken == v.up && p.stuckFor(now) >= cutWait/2
	return owed && v.endTurn(now, p, longestTurn)
}

// enlist puts a caller in the queue. Scans of a few beacons can miss it for a long time.
func (v *Views) enlist(now time.Duration, caller radio.Addr) {
	p := v.entry(caller)
	p.apartSince, p.heardAt, p.scan, p.cut = now, now, v.scans, true
}

// outranks reports whether to give up a dial of the node's own for a caller from another piece.
// A dial that comes in is half done, and two crowded nodes are hardly ever free at the same time.
func (v *Views) outranks(now time.Duration, caller *peer, s link.Slot) bool {
	switch called := v.find(v.slots[s].peer); {
	case called == nil:
		return false
	case v.turns.crowded(now):
		return called.apartSince > caller.apartSince ||
			caller.crowded() && !called.crowded() && len(v.slots) > 1 && now-longestHubRound < called.apartSince
	default:
		return caller.crowded() || now < v.slots[s].since+v.dialTime/2 && (caller.narrow() || !called.narrow())
	}
}
