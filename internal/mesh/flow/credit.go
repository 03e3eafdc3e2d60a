package flow

import (
	"time"

	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/part"
	"floodlight.example/floodlight/internal/mesh/scale"
	"floodlight.example/floodlight/internal/mesh/tree"
	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/internal/support/mark"
)

// Priority ends at a radio's own queue, and a sender cannot see the one at the far end. So under traffic each node
// grants each link a credit: the bytes a second of old messages that it has room for. A link goes by the lesser of
// its two ends'. A share is a part of the radio's time. journal/design/backlog.md has the figures.

const (
	// fullUse is the most of a radio that fresh and old messages should take together.
	fullUse = 0.85
	// quickUse is the same for the typical radio, where a queue at every hop would add up.
	quickUse = 0.7
	// Links in a hurry share what is left of hurriedUse, and at least leastHaste.
	hurriedUse, leastHaste = 0.92, 0.3
	// servePart is the copies of the backlog that a link counts for while one end catches up with the other.
	servePart = 0.5
	// typicalCopies is what the typical radio carries of any message, with its duplicates.
	typicalCopies = 2.2
	// A copy of the backlog gets at least leastCredit, and at most mostCredit where queues add up.
	leastCredit, mostCredit = 0.03, 0.25
	// Fresh traffic is heavy from heavyShare a copy. Under lightShare it needs no room kept, even in a large cluster.
	heavyShare, lightShare = 0.08, 0.005
	// waveLull ends a wave of backlog.
	waveLull = 2 * time.Second
	// In a shallow mesh under light traffic, a wave of up to shortWave is best got over with.
	shortWave = 4 * time.Second
	// airPerByte is the radio's time that a frame's byte takes, with retries and the radio's own framing.
	airPerByte = 1.13
)

// credits is the node's room for old messages.
type credits struct {
	allowance        float64 // the share that each copy of them may take
	use              float64 // the share that everything has taken lately
	haste            float64 // the share of all the links that are in a hurry
	readBytes        uint64
	waveFrom, waveAt time.Duration
}

// linkCredit is one link's, by wire.EncodeRate. Zero is no limit.
type linkCredit struct{ granted, toldCredit, theirCredit byte }

// deep reports whether the mesh reaches so far from its root that queues add up.
func (f *Flow) deep() bool { return scale.Hops(f.Tree.Depth()).Long() && mark.On("deep") }

// backlogPart is how many copies of the backlog a link counts for.
func (f *Flow) backlogPart(s link.Slot) float64 {
	if f.catchUp.Reconciled().Has(s) && !f.Puller.Behind(s) {
		return f.broadcast.BacklogOn(s)
	}
	return f.broadcast.BacklogOn(s) + servePart
}

// reviewCredits gives old messages what fresh ones leave.
func (f *Flow) reviewCredits(elapsed time.Duration) {
	share := max(0.8*f.freshShare, f.steadyShare) // the first is quicker to rise, and noisier
	f.reviewAllowance(share, elapsed.Seconds())
	f.Queue.SetSpaced(f.broadcast.Aside() && f.deep())
	limited, hurried := f.limitsBacklog(share) && mark.On("credits"), mark.Or("haste-credit", f.hasty, 0)
	for s := range f.Up().All() {
		l := &f.slots[s]
		if l.granted = 0; limited && (share >= heavyShare || !hurried.Has(s)) {
			part := f.allowance * max(f.backlogPart(s), tree.SideLanePart)
			if hurried.Has(s) {
				part = max(part, f.haste/float64(hurried.Len()))
			}
			l.granted = max(wire.EncodeRate(part*f.Queue.Rate()/airPerByte), 1)
		}
		const third, twofold = 4, 8 // steps of a rate
		if rise := int(l.granted-1) - int(l.toldCredit-1); f.oldRate >= 1 && (rise < -third || rise > twofold) {
			f.Tree.Owe(link.Only(s))
		}
		f.setCredit(s)
	}
}

// limitsBacklog reports whether there is anything for credits to protect.
func (f *Flow) limitsBacklog(share float64) bool {
	switch {
	case share < lightShare:
		return false
	case f.deep() || f.Tree.Wide() && (share >= heavyShare || f.Now > f.waveFrom+shortWave && mark.On("late-credit")):
		return true
	}
	// Where status is being held back, backlog must have its share, or the status that is let in would take its place.
	return share >= heavyShare && mark.On("shallow-credit") && !f.pulling && !f.broadcast.Thrifty() && f.admission.Calm()
}

func (f *Flow) reviewAllowance(share, elapsed float64) {
	const useMemory, gain, mostLent = 0.3, 2, 1.5
	rate, total := f.Queue.Rate(), f.Queue.RadioBytes()
	part.Smooth(&f.use, airPerByte*float64(total-f.readBytes)/rate/elapsed, elapsed, useMemory)
	if f.readBytes = total; f.catchUp.Lacking() != 0 {
		f.waveAt = f.Now
	}
	if f.Now > f.waveAt+waveLull {
		f.waveFrom = f.Now
	}
	var copies float64
	for s := range f.Up().All() {
		copies += f.backlogPart(s)
	}
	copies = max(copies, 1)
	room := fullUse - f.broadcast.Copies()*share
	if f.waveFrom == f.Now || mark.Off("lent-credit") {
		f.allowance = room / copies
	} else { // not every link has backlog, so the others may have more until the radio is full
		f.allowance = min(f.allowance+(fullUse-f.use)/copies*min(gain*elapsed, 1), mostLent*room)
	}
	// Every phone goes by one figure here, whatever its own load, since the least would hold up a whole lane.
	if typical := f.typicalRate / rate; f.deep() && f.statusRate >= part.BusyRate || share >= heavyShare*typical {
		if share >= heavyShare*typical {
			f.allowance = min(f.allowance, room/copies)
		}
		f.allowance = min(f.allowance, min(quickUse/typicalCopies-share/typical, mostCredit)*typical)
	}
	f.allowance = min(max(f.allowance, leastCredit), mark.Or("starved-credit", f.affordable(), 1e9)) // fresh messages wait for the CPU behind old ones
	if room = max(hurriedUse-max(f.broadcast.Copies(), 1)*share, leastHaste); f.hasty == 0 {
		f.haste = room
	} else {
		f.haste = min(max(f.haste+(hurriedUse-f.use)*min(gain*elapsed, 1), leastHaste), 2*room)
	}
}

func (f *Flow) setCredit(s link.Slot) {
	l, credit := &f.slots[s], 0.0
	if least := min(l.granted-1, l.theirCredit-1) + 1; least != 0 { // zero wraps round to be the greatest
		credit = wire.DecodeRate(least)
	}
	f.Queue.SetCredit(s, credit)
}
