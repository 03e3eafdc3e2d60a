package flow

import (
	"time"

	"floodlight.example/floodlight/internal/mesh/gossip"
	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/internal/support/mark"
)

const (
	// A link is overrun when fresh messages will wait overrunAt for it, or old ones oldOverrunAt.
	overrunAt, oldOverrunAt = time.Second, 8 * time.Second
	// A node goes on pulling while it has more than pullsLeft to fetch.
	pullsLeft = time.Second
	// pullingFor keeps a node from switching back and forth.
	pullingFor = 3 * time.Second
	// relievedAt is the demand on a radio, as a part of its rate, below which an overrun link is tried again.
	relievedAt = 0.7
)

// fallback turns a node from push to pull when the tree cannot keep up.
//
// A tree link carries every message, so a node needs a copy's worth of airtime for each. When it has
// not got that, it and its tree neighbours pull status instead, from any link with room. That is
// slower, but it uses the lazy links too, and no pull races a push to make a duplicate.
type fallback struct {
	pulling                    bool
	pullingUntil               time.Duration
	overrun                    link.Set
	overrunPeers, pullingPeers link.Set
}

// reviewOverrun marks the links that have fallen behind. An overrun link gets no pushes, and so has no queue
// to show when it could take them again: the traffic must have come to fit the radio.
func (f *Flow) reviewOverrun() {
	overrun := f.overrun & f.broadcast.Eager()
	if f.broadcast.Copies()*f.freshShare < relievedAt {
		overrun = 0
	}
	for s := range (f.Up() &^ f.links.Silent() &^ f.Queue.Thin()).All() {
		overrun.Put(s, overrun.Has(s) || f.Queue.Delays(s).Fresh > overrunAt && mark.On("overrun") ||
			f.Queue.Delays(s).Backlog > oldOverrunAt && mark.On("overrun-by-backlog") && !f.deep())
	}
	if overrun &^= f.Tree.Bridges(); f.broadcast.Thrifty() { // no other link has more room, and pulls take some
		overrun = 0
	}
	if f.inRounds { // the CPU is what runs short, and pulls take more of it
		overrun = 0
	} else if f.Tree.Wide() {
		overrun &^= f.throttledPeers()
	}
	f.Tree.Owe(overrun ^ f.overrun)
	f.overrun = overrun
	f.reviewSOSOnly()
	f.reviewPulling()
}

func (f *Flow) reviewPulling() {
	own := f.overrun != 0 && (f.broadcast.Copies()*f.freshShare >= relievedAt || f.oldRate > f.statusRate)
	if own || f.thrifty || f.overrunPeers&f.broadcast.Eager() != 0 ||
		max(f.timeToPull(), f.timeToPullAll(gossip.AnnouncedOld, f.oldRate)) > pullsLeft && !f.inRounds {
		f.pullingUntil = f.Now + pullingFor
	}
	if pulling := f.Now < f.pullingUntil; pulling != f.pulling {
		f.pulling, f.Changed = pulling, true
		f.Tree.Owe(f.Up())
		f.Puller.Wake()
	}
}

// timeToPull is how long the node will take to fetch the fresh messages that it has been told of, and will not be pushed.
func (f *Flow) timeToPull() time.Duration {
	return f.timeToPullAll(gossip.AnnouncedFresh, f.statusRate)
}

func (f *Flow) timeToPullAll(word gossip.Word, perSecond float64) time.Duration {
	if !f.pulling {
		return 0
	}
	return f.timeToFetch(f.Puller.Owed(f.Now, word), perSecond)
}

// Pullers is the neighbours that get no pushes of status. Over a bridge there is no other link to pull from,
// so only a throttled leaf does that.
func (f *Flow) Pullers() link.Set {
	return f.pullingPeers &^ (f.pullingPeers & f.Tree.Bridges()).Where(func(s link.Slot) bool { return f.FramesApart(s) < leafApart })
}

// hearFlags takes a neighbour's flags.
func (f *Flow) hearFlags(s link.Slot, flags wire.AdvertFlags) {
	f.sosOnlyPeers.Put(s, flags&wire.SOSOnly != 0)
	f.hurriedPeers.Put(s, flags&wire.Hurry != 0)
	f.overrunPeers.Put(s, flags&wire.Overrun != 0)
	f.pullingPeers.Put(s, flags&wire.Pulling != 0)
}
