package membership

import (
	"slices"
	"time"

	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/reason"
	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/internal/support/mark"
)

// This file decides which phones are in other pieces of the mesh, and whose job it is to call them.

// leftLabel is a label that the node has given up for a neighbour's. Beacons go on showing it for a while, and in a
// crowd most of their senders have come along.
type leftLabel struct {
	root  uint32
	until time.Duration
}

// locate brings the node's place in the tree up to date.
func (v *Views) locate(now time.Duration) {
	was := v.place.Beacon.Root
	if v.place = v.cfg.Tree.Place(now); v.place.Beacon.Root == was {
		return
	}
	if copy(v.left[1:], v.left[:]); v.place.Root || v.kin+v.foreign < crowdPhones {
		clear(v.left[:])
	} else {
		v.left[0] = leftLabel{was, now + beaconLag}
	}
	for i := range v.passive {
		if p := &v.passive[i]; !p.cut && !v.foreignLabel(now, p) {
			p.apartSince = link.Never
		}
	}
	v.takeSurvey()
}

func (v *Views) foreignLabel(now time.Duration, p *peer) bool {
	return p.Root != v.place.Beacon.Root &&
		!slices.ContainsFunc(v.left[:], func(l leftLabel) bool { return l.root == p.Root && now < l.until && mark.On("left-labels") })
}

// apart reports whether a phone waits in another piece.
func (v *Views) apart(p *peer) bool {
	return p.apartSince != link.Never && p.Root != v.place.Beacon.Root
}

// noteLabel takes the label in a beacon that has just been heard.
func (v *Views) noteLabel(now time.Duration, p *peer) {
	p.lot = v.cfg.Rand.Float64()
	switch foreign := v.foreignLabel(now, p) && !v.up.Has(v.slotOf(p.addr, p.ID)); {
	case foreign && p.apartSince == link.Never:
		p.apartSince, p.cut = now, false
	case !foreign && (!p.cut || now-beaconLag > p.apartSince):
		p.apartSince = link.Never
	}
}

// enlist takes a phone to be in range and in another piece, without waiting for its beacon.
func (v *Views) enlist(now time.Duration, p *peer, lot float64) {
	p.Root, p.apartSince, p.missed, p.cut, p.lot = ^v.place.Beacon.Root, now, 0, true, lot
}

// habit is whether a phone calls the node. Each turn takes it one step down. A hub behind a firewall has to make every call itself.
type habit int8

const (
	never habit = iota - 1
	perhaps
	lastTime
	justNow
)

// met notes a new link, which ends the wait of the phone's whole piece.
func (v *Views) met(now time.Duration, first *peer) {
	if first.waited = 0; first.apartSince == link.Never {
		return
	}
	first.waited, first.calls = now-first.apartSince, max(first.calls-1, never)
	for i := range v.passive {
		if p := &v.passive[i]; p == first || p.ID == first.ID && p.ID != 0 || p.Root == first.Root && !p.cut && !first.cut {
			p.apartSince = link.Never
		}
	}
}

// parted notes the end of a link. If it was a bridge its ends wait for each other at once, since it may be
// seconds before a beacon says so.
func (v *Views) parted(now time.Duration, s link.Slot, p *peer, why reason.Reason) {
	t := v.cfg.Tree
	p.trip = v.trip(s)
	if v.cfg.Node.Reconciled(s) {
		p.level, p.levelAt = v.slots[s].level, now
	}
	if why == reason.CloseUseless || !v.hadTurn(now, s) {
		v.backOff(now, p)
	} else {
		p.failures = 0
	}
	if why == reason.CloseRadio {
		v.yieldUntil, p.hungUp = now+yieldFor, v.scannedAt <= v.slots[s].since
	}
	p.apartSince = link.Never
	broke := v.place.Silent.Has(s) && mark.On("no-rest-after-a-break")
	switch {
	case why != reason.CloseUseless && !t.Loops(now).Has(s) && (t.Bridges().Has(s) || v.Hub(now) || p.hub()):
		if v.enlist(now, p, 0); why != reason.CloseSilent && !broke { // its next turn is about as far off as the last was
			p.retryAt = max(p.retryAt, now+retryGap+time.Duration(restShare*float64(min(p.waited, slowRetry/2))))
		}
		if why != reason.CloseViolation && v.cfg.Node.Awaited(s) {
			v.owe(now, p)
		}
	case why == reason.CloseSilent:
		p.missed = max(p.missed, memoryScans/2) // it has probably gone
	}
}

// inCrowd reports whether so many phones of its own piece are in range that the node is seldom anyone's only way in.
func (v *Views) inCrowd() bool { return v.kin >= crowdPhones }

// ways is about how many pairs of phones nearby could join the node's piece to another phone's.
func (v *Views) ways(p *peer) int { return max(min(int(p.Rivals), v.foreign), 1) }

// myLot reports whether it is for this node to call a phone of another piece. Each phone says how many could, and
// the odds make that a few calls a scan from all of them together. They rise as the phone waits.
//
// A call to a full phone may only move the split, and while it is under way the caller's own slot is not free. So
// where there are many other ways such calls are far rarer, and free slots have time to find each other.
func (v *Views) myLot(now time.Duration, p *peer) bool {
	rivals := int(p.Rivals)
	if v.inCrowd() { // a phone that has only just changed its label has yet to count them
		rivals = max(rivals, min(v.kin, v.foreign))
	}
	switch {
	case p.hub() && !v.inCrowd():
		return p.lot <= 1 // its callers are not rivals, since each needs a turn
	case p.missed > 0 && p.missed*v.mostSeen >= v.kin+v.foreign+v.walled:
		return false // a scan should have shown it again by now, so it may have joined, or gone
	case p.Room != wire.NoRoom:
		rivals = min(rivals, int(v.cfg.Tree.Phones()))
	case !v.inCrowd():
		rivals = v.ways(p) // it cannot call the node instead
	}
	odds := float64(rivals * min(rivals, v.mostSeen))
	if v.whole && mark.On("lots-by-roll") { // the node need not guess how many of the other piece can be called
		odds = float64(rivals * min(rivals, v.foreign))
	}
	if p.Room == wire.NoRoom {
		odds *= float64(max(rivals/soleRivals, 1))
	}
	haste := max(float64(now-max(p.apartSince, v.place.LabelledAt))/float64(2*v.dialTime), 1)
	return mark.Or("lots", p.lot*odds, 0) < callsEach*haste*haste
}
