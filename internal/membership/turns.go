package membership

import (
	"math/bits"
	"time"

	"floodlight.example/floodlight/internal/link"
	"floodlight.example/floodlight/internal/wire"
	"floodlight.example/floodlight/radio"
)

var (
	CrowdedFor      = 12 * time.Second
	LongestTurn     = 5 * time.Second
	HurriedTurn     = 1500 * time.Millisecond
	LongestRound    = 6 * time.Second
	LongestHubRound = 12 * time.Second
	LeastRest       = 300 * time.Millisecond
	ActiveDials     = 0.9
	QueueSlack      = 1
	YoungDial       = 0.5
	AdmitWait       = 1500 * time.Millisecond
	AdmitBlind      = true
	AdmitBusy       = false
)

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
	holdLoop   hold = iota // it is no bridge
	holdWide               // other phones nearby can take the neighbour on
	holdAside              // but not the waiter
	holdNarrow             // the neighbour will have to wait for its next turn here
	holdHeavy              // many more phones hang on it than are waiting
	holdHub                // it leads to another crowded phone, and to wait at both would be to wait twice
)

func (v *Views) hold(now time.Duration, s link.Slot, waiter *peer) hold {
	const heavyFactor, heavyPhones = 3, 8
	p := v.find(v.slots[s].peer)
	switch narrow := p != nil && p.narrow(); {
	case !v.tree.Bridge(s):
		return holdLoop
	case p != nil && now-p.metAt < StrangerFor && now-waiter.metAt > StrangerFor && StrangerHold:
		return holdLoop
	case v.tree.LeadsOn(s) && (narrow || v.turns.crowded(now)):
		return holdHub
	case !narrow && Aside && !v.slots[s].circle.Has(waiter.tag) && !v.novel(waiter):
		return holdAside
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
		case !v.node.Reconciled(s) && now < v.slots[s].since+v.turnFor(s, longest):
			if h < holdHub {
				rotating++
			}
		case least == link.None || h < its || h == its && v.yields(now, s, least, h, waiter):
			least, its = s, h
		}
	}
	return least, its, rotating
}

var TurnTrips, TurnGrowth, RestShare = 6.0, 0.5, 0.4

func (v *Views) turnFor(s link.Slot, longest time.Duration) time.Duration {
	longest += time.Duration(TurnTrips * float64(min(v.node.RoundTrip(s), 600*time.Millisecond)))
	if p := v.find(v.slots[s].peer); p != nil {
		longest += time.Duration(TurnGrowth * float64(p.unfinished) * float64(longest))
	}
	return longest
}

// yields reports whether link a should give up its slot before b, which has the same hold.
func (v *Views) yields(now time.Duration, a, b link.Slot, h hold, waiter *peer) bool {
	if p, q := v.find(v.slots[a].peer), v.find(v.slots[b].peer); h <= holdAside && p != nil && q != nil {
		return v.novelty(p, waiter)+SteadyHold*p.steadiness(now) < v.novelty(q, waiter)+SteadyHold*q.steadiness(now)
	}
	return v.slots[a].since < v.slots[b].since
}

// ahead counts the callers that have waited longer than a phone.
func (v *Views) queuedBefore(now time.Duration, waiter *peer) (count int) {
	for i := range v.passive {
		if p := &v.passive[i]; p.apartSince < waiter.apartSince && v.calling(now, p, ActiveDials) && v.slotOf(p.addr) == link.None {
			count++
		}
	}
	return count
}

var SteadyHold = 0.3
var StrangerFor, StrangerWait = 15 * time.Second, 6 * time.Second
var StrangerHold, Loyal = true, true
var Aside, KeepNovel = true, true
var HubFirst = true

// endTurn closes a link in favour of a waiting phone, and reports whether it did. Links with a strong
// hold stay as long as other slots take turns and come round in time.
func (v *Views) endTurn(now time.Duration, waiter *peer, longest time.Duration) bool {
	t := &v.turns
	s, h, rotating := v.weakest(now, waiter, longest)
	if s == link.None || v.queuedBefore(now, waiter) >= QueueSlack && !(HubFirst && waiter.crowded()) {
		return false
	}
	p, limit := v.find(v.slots[s].peer), LongestRound
	if h == holdHub && p != nil && p.lone() {
		limit = LongestHubRound
	}
	if h != holdLoop && p != nil && now-waiter.metAt < min(StrangerWait, (now-p.metAt)/2) {
		return false
	}
	if rotating > 0 && (h > holdWide && !waiter.narrow() && !t.crowded(now) || h >= holdHeavy && now < waiter.apartSince+limit) {
		return false
	}
	// One cut may be mended elsewhere. A second, or one that cannot be, shows that slots are really short.
	if p != nil && p.narrow() && h != holdLoop {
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

var RedialAfter = 20 * time.Second

// parted notes the end of a link. If it was a bridge, its ends start to wait for each other at once,
// since it may be several scans before a beacon says so.
func (v *Views) parted(now time.Duration, s link.Slot, p *peer, closedByPeer bool) {
	sl := &v.slots[s]
	if v.node.Reconciled(s) || now-sl.since >= LongestTurn {
		p.failures = 0
	}
	if p.unfinished = min(p.unfinished+1, 3); v.node.Reconciled(s) {
		p.unfinished = 0
	}
	p.apartSince, p.calledAt = link.Never, 0
	if !closedByPeer && v.broke && now-p.metAt < min(RedialAfter, (now-v.startedAt)/2) {
		p.scan, p.cut = min(p.scan, v.scans-2), false
	} else if p.cut = sl.bridge; p.cut {
		p.apartSince, p.heardAt, p.scan, p.Piece = now, now, v.scans, uint8(bits.Len32(sl.beyond))
		p.Flags, p.Free = p.Flags&^wire.CanMakeRoom|wire.Unrooted, 1
		if closedByPeer || p.crowded() {
			p.Free = 0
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
	p := v.entry(caller)
	if p.signalDBm == 0 && p.calledAt == 0 {
		p.metAt = now
	}
	apart := p.apartSince != link.Never
	scarce := !v.looped() || len(v.slots) <= 2
	if p.calledAt = now; !apart && scarce {
		// Scans of a few beacons can miss it for a long time.
		p.apartSince, p.heardAt, p.scan, p.cut = now, now, v.scans, true
		p.Flags |= wire.Unrooted
		apart = AdmitBlind
	}
	if !apart {
		return false
	}
	for s := range (v.taken &^ v.up).All() {
		if v.slots[s].outgoing && v.outranks(now, p, s) {
			v.Close(now, s)
			return true
		}
	}
	if v.spare(now) != link.None || v.taken != v.up && !v.turns.crowded(now) && !p.narrow() && !AdmitBusy {
		return false
	}
	if p.crowded() {
		return v.endTurn(now, p, HurriedTurn)
	}
	return (scarce || p.narrow() || v.turns.crowded(now) || p.stuckFor(now) >= AdmitWait) && v.endTurn(now, p, LongestTurn)
}

// outranks reports whether to give up a dial of the node's own for a caller from another piece.
// A dial that comes in is half done, and two crowded nodes are hardly ever free at the same time.
func (v *Views) outranks(now time.Duration, caller *peer, s link.Slot) bool {
	switch called := v.find(v.slots[s].peer); {
	case called == nil:
		return false
	case KeepNovel && !v.turns.crowded(now) && v.novel(called) && !v.novel(caller):
		return false
	case Loyal && called.cut && called.roomy() && called.failures == 0 && !v.turns.crowded(now):
		return false
	case v.turns.crowded(now):
		return called.apartSince > caller.apartSince ||
			caller.crowded() && !called.crowded() && len(v.slots) > 1 && now-LongestHubRound < called.apartSince
	default:
		return caller.crowded() || float64(now-v.slots[s].since) < YoungDial*float64(v.dialTime) && (caller.narrow() || !called.narrow())
	}
}
