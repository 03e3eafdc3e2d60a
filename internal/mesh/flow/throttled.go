package flow

import (
	"time"

	"floodlight.example/floodlight/internal/mesh/gossip"
	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/link/liveness"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/part"
	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/internal/support/mark"
	"floodlight.example/floodlight/internal/support/xp"
)

// A node is throttled when it keeps standing still under traffic: its system rations its CPU, or its core is too slow.
// Left as it is, it would take its own lateness for its neighbours' faults, and spend what CPU it has on asking twice,
// searching and dialling. So it is patient, pulls little at a time, and ticks and syncs less often.
//
// It is a straggler if fresh messages alone outrun it, and its neighbours are mostly not throttled. It then counts as a slow
// radio, of the rate at which messages come, and so becomes a leaf (slow.go). A leaf can give up time for CPU:
//
//   - It pulls all status, and is told of that by its links on the tree alone. An SOS is still pushed, and so never
//     waits behind more than one pull.
//   - Its neighbours send few pulses.
//
// journal/design/slow-phones.md has the figures.
const (
	// It is throttled once its hold-ups add up to throttledAt, beyond one part in excusedPart of the time.
	throttledAt, excusedPart = 350 * time.Millisecond, 4
	// Under leastHoldUp, frames that wait only make better batches. Each counts for mostHoldUp at most, so a pause alone is not enough.
	leastHoldUp, mostHoldUp = 120 * time.Millisecond, 300 * time.Millisecond
	// It stays so for throttledFor. Thrift hides the shortage, so one hold-up renews that for a node that is outrun,
	// and it doubles at each relapse, up to longestThrottled.
	throttledFor, longestThrottled = 8 * time.Second, 4 * time.Minute
	// A straggler's children have leavingTime to find another parent. If they stay, it is their only way.
	leavingTime = 4 * time.Second
	// It asks for the messages of pulledTime at once, and at least leastPulled. So a round of asking, checking and handing
	// over comes to take that long, whatever the CPU. A sync of over longestSync is no part of the round.
	pulledTime, leastPulled, longestSync = 700 * time.Millisecond, 4, 3 * time.Second
	// Without a hold-up in heldUpFor, with only backlog to blame, or among its like, something else makes the round long.
	// It then asks for sparePulled.
	heldUpFor, sparePulled = 2 * time.Second, 128
	// Pulses come at least relayApart to a relay, leafApart to a leaf, and lazyApart on a leaf's links outside the tree.
	relayApart, leafApart, lazyApart = wire.GatherStep, 300 * time.Millisecond, wire.MostGathered
)

type throttle struct {
	busy             bool // since calledAt, with no Flush yet
	calledAt         time.Duration
	heldUp, heldUpAt time.Duration // the sum, and when it was last added to
	stay, until      time.Duration
	outrun           bool // by fresh messages, and not just busy with backlog
	straggler        bool
	thrifty          bool          // it is a straggler and a leaf, or soon will be
	leafAt           time.Duration // when it was last a leaf, or became throttled
	syncedAt         time.Duration
	idleDiskAt       time.Duration
	behind           link.Set
}

// gatherings is how far apart one link's pulses are to be, by the wish of each end. Zero is a node that is not throttled.
type gatherings struct{ ownApart, theirApart time.Duration }

// NoteCall takes each call of the host's, and when the node had asked to be woken. It is held up for as long as it
// has work to do, or is doing it, and can answer nothing. A device that may sleep is not, and nor is one that was paused while it had nothing in hand.
func (f *Flow) NoteCall(wakeAt time.Duration, maySleep bool) {
	paused := !f.busy && !f.Throttled() && f.Now-wakeAt > liveness.LongestStall
	if f.busy {
		wakeAt = min(wakeAt, f.calledAt)
	}
	if f.busy, f.calledAt = true, f.Now; f.Now-wakeAt > leastHoldUp && !maySleep && !paused {
		f.noteHeldUp(f.Now - wakeAt)
	}
}

// NoteFlushed ends a run of calls.
func (f *Flow) NoteFlushed() { f.busy = false }

func (f *Flow) noteHeldUp(held time.Duration) {
	f.heldUp = max(f.heldUp-(f.Now-f.heldUpAt)/excusedPart, 0) + min(held, mostHoldUp)
	f.heldUp, f.heldUpAt = min(f.heldUp, 2*throttledAt), f.Now
	if f.heldUp < throttledAt && !f.outrun || f.rate < part.BusyRate || mark.Off("throttled") {
		return
	}
	if !f.Throttled() {
		if f.Now > f.until+f.stay {
			f.stay = 0
		}
		f.stay, f.leafAt, f.Changed = min(max(2*f.stay, throttledFor), longestThrottled), f.Now, true
		f.Queue.SetThrottled(true)
	}
	f.until = f.Now + f.stay
	f.outrun = f.outrun || f.oldRate < f.rate/8 && f.Puller.Backlog(message.Status) < wire.MaxKeys || mark.Off("outrun-only")
	f.reviewStraggling()
}

// reviewThrottle follows the node's state and its neighbours', at a tick.
func (f *Flow) reviewThrottle() {
	if f.Throttled() && f.Now >= f.until {
		f.Queue.SetThrottled(false)
		f.outrun, f.Changed = false, true
	}
	f.reviewStraggling()
	f.Queue.SetThrottledPeers(f.throttledPeers())
}

func (f *Flow) reviewStraggling() {
	if f.Leaf() {
		f.leafAt = f.Now
	}
	straggler := f.outrun && (2*f.throttledPeers().Len() < f.Up().Len() || mark.Off("stragglers-only"))
	leaving := f.Now < f.leafAt+leavingTime && (f.Tree.Bridges()&f.Tree.Branches()).Len() < 2
	thrifty := straggler && (leaving || mark.Off("leaves-only"))
	if straggler != f.straggler || thrifty != f.thrifty {
		f.straggler, f.thrifty, f.Changed = straggler, thrifty, true
		f.Tree.Owe(f.Up())
		f.reviewPulling()
	}
}

// Leaf reports whether the node relays for no other.
func (f *Flow) Leaf() bool { return f.Tree.Branches().Len() <= 1 }

func (f *Flow) throttledPeers() link.Set {
	return f.Up().Where(func(s link.Slot) bool { return f.FramesApart(s) > 0 })
}

// LimitPulls sets how much may be asked for just now. Each step of a sync and a hand-over would wait for the CPU behind
// whatever had come meanwhile, so a leaf asks for nothing during one, unless the disk is what keeps it waiting.
func (f *Flow) LimitPulls(syncing bool) {
	if !syncing {
		f.idleDiskAt = f.Now
	}
	switch {
	case !f.Throttled() || mark.Off("few-pulls"):
		f.Puller.SetMost(gossip.Unbounded)
	case f.thrifty && syncing && f.Now < f.idleDiskAt+longestSync && mark.On("hand-over-first"):
		f.Puller.SetMost(0)
	default:
		least := mark.Or("spare-pulls", sparePulled, leastPulled)
		if f.straggler && f.Now < f.heldUpAt+heldUpFor {
			least = leastPulled
		}
		f.Puller.SetMost(max(int((f.statusRate+f.oldRate)*pulledTime.Seconds()), least))
	}
}

// DiskHangs reports whether one sync has lasted for so long that the CPU is not to blame.
func (f *Flow) DiskHangs() bool { return f.Now >= max(f.idleDiskAt, f.syncedAt)+longestSync }

// AskForGathering follows any change to the tree, and tells each neighbour how far apart its pulses are to be.
func (f *Flow) AskForGathering() {
	for s := range f.Up().All() {
		var apart time.Duration
		switch {
		case !f.Throttled() && f.Queue.Round() == 0:
		case f.thrifty && !f.broadcast.Eager().Has(s):
			apart = lazyApart
		case f.thrifty && f.Leaf():
			apart = leafApart
		default:
			apart = relayApart
		}
		if l := &f.slots[s]; apart != l.ownApart {
			l.ownApart = apart
			f.Queue.Control(s, wire.TypeFlow, wire.AppendGather(nil, apart))
			f.Tree.Owe(link.Only(s)) // see unwanted
		}
	}
}

// unwanted reports whether a link is to say nothing of status. It owns up to that once it joins the tree.
func (f *Flow) unwanted(s link.Slot) bool {
	return f.slots[s].ownApart == lazyApart && mark.On("status-by-tree-alone")
}

// FramesApart is the time that a throttled neighbour wants between a link's pulses, or zero.
func (f *Flow) FramesApart(s link.Slot) time.Duration { return f.slots[s].theirApart }

// hopeless reports whether the status that a leaf is told of now will come too late. Until then, to be told costs it less than a search.
func (f *Flow) hopeless() bool {
	const fewest = 1024
	if f.SOSOnly() { // to be told again would begin with a search of every link
		return f.thrifty && f.Puller.Missing() > wire.MaxKeys
	}
	return f.thrifty && f.Puller.Owed(f.Now, gossip.AnnouncedFresh) > max(int(f.rate*wire.FreshFor.Seconds()), fewest)
}

// Defers reports whether a message that a link has pushed is to be taken only as word of it. A leaf that has just found
// itself throttled has seconds of such status in its radio, and each SOS would wait for the checks of all before it.
func (f *Flow) Defers(s link.Slot, key message.Key) bool {
	return f.thrifty && key.Kind() == message.Status && f.broadcast.Eager().Has(s) &&
		f.Puller.Asked(key) == 0 && mark.On("deferred-status")
}

// TakesSOSAhead reports whether fresh SOS are to be taken before the other records that have come. A thrifty leaf has few of those.
func (f *Flow) TakesSOSAhead() bool { return f.Throttled() && !f.thrifty && (f.Queue.Round() == 0 || f.outrun && xp.Ahead) && mark.On("sos-ahead") }

// Behind is the links that have brought whole records which the node has yet to act on.
func (f *Flow) Behind() link.Set { return f.behind }

// SetBehind changes that for one link.
func (f *Flow) SetBehind(s link.Slot, behind bool) { f.behind.Put(s, behind) }

// takes is the bytes a second that the node can take, by its radio or by its processor.
func (f *Flow) takes() float64 {
	if f.straggler && mark.On("throttled-rate") {
		return min(max(f.rate, part.BusyRate)*f.meanBytes, f.Queue.Rate())
	}
	return f.Queue.Rate()
}
