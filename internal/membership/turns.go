package membership

import (
	"math/bits"
	"slices"
	"time"

	"floodlight.example/floodlight/internal/link"
	"floodlight.example/floodlight/internal/wire"
	"floodlight.example/floodlight/radio"
)

var (
	// CrowdedFor is how long a node goes on taking turns after it last had to.
	CrowdedFor = 12 * time.Second
	// LongestTurn ends the turn of a link that has much to exchange, or never finishes.
	LongestTurn = 5 * time.Second
	// TurnTrips is the round trips that are added to both, for the search that a turn begins with.
	TurnTrips = 6.0
	// LongestRound is the wait for a turn beyond which every slot takes turns, whatever hangs on its link.
	LongestRound = 5 * time.Second
	// LongestHubRound is the same for the only way to another crowded phone. In a line of them, a message
	// would wait for it at each one.
	LongestHubRound = 8 * time.Second
	// LeastRest keeps a radio with quick dials from spending its airtime on turns that find nothing new.
	LeastRest   = 300 * time.Millisecond
	ActiveDials = 1.5
	// AdmitWait is how long a caller with other ways in waits for a link that the tree uses.
	AdmitWait = 1500 * time.Millisecond
)

var SplitWait = 5 * time.Second

var NeedWitnesses uint8 = 4

// turns is the state of a node that has more pieces to join than slots.
type turns struct {
	shed         bool // it needs a slot, so its children should find other parents
	crowdedUntil time.Duration
	cutUntil     time.Duration // it has lately cut a narrow link
}

func (t *turns) crowded(now time.Duration) bool { return now < t.crowdedUntil }

// Crowded reports whether the node's slots take turns.
func (v *Views) Crowded(now time.Duration) bool { return v.turns.crowded(now) }

func (p *peer) crowded() bool { return p.Flags&wire.Crowded != 0 }

func (p *peer) phones() uint32 { return 3 << min(max(p.Piece, 1), 20) / 4 }

func (p *peer) calledSince(t time.Duration) bool { return p.calledAt > max(t, 0) }

// weighLinks notes how many phones hang on each link. The tree's count is wrong for a moment after every
// merge, so a new link goes by its beacon, and an older one forgets a high count slowly.
func (v *Views) weighLinks(now time.Duration) {
	for s := range v.up.All() {
		if sl := &v.slots[s]; now > sl.since+UnsettledWait {
			sl.beyond = max(v.tree.Beyond(s), sl.beyond*7/8)
		}
	}
}

// hold is a link's claim on its slot.
type hold int

const (
	holdLoop hold = iota // it is no bridge
	holdWide             // other phones nearby can take the neighbour on
	holdSide
	holdNarrow // the neighbour will have to wait for its next turn here
	holdHeavy  // many more phones hang on it than are waiting
	holdHub    // it leads to another crowded phone, and to wait at both would be to wait twice
)

func (v *Views) hold(now time.Duration, s link.Slot, waiter *peer) hold {
	const heavyFactor, heavyPhones = 3, 8
	p := v.find(v.slots[s].peer)
	switch narrow := p != nil && p.narrow(); {
	case v.tree.Loops(now).Has(s):
		return holdLoop
	case v.tree.LeadsOn(s) && (narrow || v.turns.crowded(now)):
		return holdHub
	case !narrow && p != nil && v.spans(p, waiter):
		return holdSide
	case !narrow:
		return holdWide
	case v.slots[s].beyond > heavyFactor*waiter.phones()+heavyPhones:
		return holdHeavy
	}
	return holdNarrow
}

// weakest picks the link with the least hold among those that have had their turn, or None. It also
// counts the slots that will come free by themselves.
func (v *Views) weakest(now time.Duration, waiter *peer) (least link.Slot, its hold, rotating int) {
	longest := LongestTurn + time.Duration(TurnTrips*float64(v.tree.RoundTrip()))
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
	if p, q := v.find(v.slots[a].peer), v.find(v.slots[b].peer); h <= holdWide && p != nil && q != nil {
		return v.novelty(p, waiter) < v.novelty(q, waiter)
	}
	return v.slots[a].since < v.slots[b].since
}

// jumpsQueue reports whether a phone would be served before a caller that has waited longer.
// A crowded one soon may, since it holds a slot of its own open meanwhile.
func (v *Views) jumpsQueue(now time.Duration, waiter *peer) bool {
	if waiter.crowded() && now >= waiter.apartSince+v.dialTime {
		return false
	}
	return slices.ContainsFunc(v.passive, func(p peer) bool {
		return p.apartSince < waiter.apartSince && p.calledSince(now-v.dials(ActiveDials)-2*RetryGap) && v.slotOf(p.addr) == link.None
	})
}

// endTurn closes a link in favour of a waiting phone, and reports whether it did. Links with a strong
// hold stay as long as other slots take turns and come round in time.
func (v *Views) endTurn(now time.Duration, waiter *peer) bool {
	t := &v.turns
	s, h, rotating := v.weakest(now, waiter)
	if s == link.None || v.jumpsQueue(now, waiter) {
		return false
	}
	if h != holdLoop && !v.scarce(now) && now < waiter.apartSince+SplitWait {
		return false
	}
	p, limit := v.find(v.slots[s].peer), LongestRound
	if h == holdHub && p != nil && p.lone() {
		limit = LongestHubRound
	}
	if rotating > 0 && (h > holdWide && !waiter.narrow() && !t.crowded(now) || h >= holdHeavy && now < waiter.apartSince+limit) {
		return false
	}
	// One cut may be mended elsewhere. A second, or one that cannot be, shows that slots are really short.
	if p != nil && p.narrow() && h != holdLoop && (p.Hears <= fewPhones || p.circle.witnesses >= NeedWitnesses) {
		if now < t.cutUntil || p.lone() {
			t.crowdedUntil = now + CrowdedFor
			v.tree.Claim(now)
		}
		t.cutUntil = now + CrowdedFor
	}
	waiter.drawn = false
	v.Close(now, s)
	return true
}

// ending is how a link came to an end.
type ending int

const (
	closedHere ending = iota
	closedThere
	wentSilent
)

// parted notes the end of a link. If it was a bridge, its ends start to wait for each other at once,
// since it may be several scans before a beacon says so.
func (v *Views) parted(now time.Duration, s link.Slot, p *peer, how ending) {
	sl := &v.slots[s]
	if v.node.Reconciled(s) || now-sl.since >= LongestTurn {
		p.failures = 0
	}
	p.apartSince, p.calledAt, p.cut = link.Never, 0, false
	switch {
	case how == wentSilent && !v.steady(now, p): // it has probably gone
		p.scan = min(p.scan, v.scans-2)
	case !v.tree.Loops(now).Has(s) && (v.tree.Bridges().Has(s) || v.scarce(now)):
		v.enlist(now, p)
		p.Piece, p.Flags, p.Free = uint8(bits.Len32(sl.beyond)), p.Flags&^wire.CanMakeRoom, 1
		if how == closedThere || p.crowded() {
			p.Free = 0
		}
	}
}

// enlist takes a phone to be in range and in another piece, without waiting for its beacon.
func (v *Views) enlist(now time.Duration, p *peer) {
	p.apartSince, p.heardAt, p.scan, p.cut = now, now, v.scans, true
	p.Flags |= wire.Unrooted
}

// admit makes room for a caller at a full node, and reports whether it could.
func (v *Views) admit(now time.Duration, caller radio.Addr) bool {
	const evictSpacing, evictBurst = 2 * time.Second, 3
	if now >= v.evictAt-(evictBurst-1)*evictSpacing && v.closeSpare(now) {
		v.evictAt = max(v.evictAt, now) + evictSpacing
		return true
	}
	p, scarce := v.entry(now, caller), v.scarce(now)
	if p.calledAt = now; p.apartSince == link.Never {
		// Scans of a few beacons can miss it for a long time. If it calls again, it is believed.
		if scarce {
			v.enlist(now, p)
		}
		return false
	}
	for s := range (v.taken &^ v.up).All() {
		if v.slots[s].outgoing && v.outranks(now, p, s) {
			v.Close(now, s)
			return true
		}
	}
	owed := scarce || p.narrow() || p.crowded() || v.taken == v.up && now >= p.apartSince+AdmitWait
	return owed && v.spare(now) == link.None && v.endTurn(now, p)
}

// outranks reports whether to give up a dial of the node's own for a caller from another piece.
// A dial that comes in is half done, and two crowded nodes are hardly ever free at the same time.
func (v *Views) outranks(now time.Duration, caller *peer, s link.Slot) bool {
	switch called := v.find(v.slots[s].peer); {
	case called == nil:
		return false
	case v.turns.crowded(now):
		return called.apartSince > caller.apartSince ||
			caller.crowded() && !called.crowded() && len(v.slots) > 1 && now-LongestHubRound < called.apartSince
	default:
		return caller.crowded() || caller.narrow() || !called.narrow()
	}
}
