package flow

import (
	"math"
	"time"

	"floodlight.example/floodlight/internal/mesh/gossip"
	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/tree"
	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/internal/support/mark"
)

// A large cluster takes seconds to cross, so there a node that is short of CPU can gather for far longer. It works in rounds:
// one wake-up reads, checks, passes on, ticks and syncs. Most nodes are near the end of a branch, and the CPU that they
// leave goes to the few on a long path, which still read at once.
//
//   - Its side lanes follow the main one, or nearly every node would be on some lane's long path.
//   - It tells its neighbours, as a throttled node does, and both ends allow for the wait in their windows and pulls.
//   - It leaves the tree longer before it pulls, and never falls back on pulling: another link has no more CPU.
//
// journal/design/slow-relays.md has the figures.
const (
	// A leaf's round is leafRound, or half of that unless its timers have waited longWait for a core within fullFor.
	// That of a node h hops above its farthest leaf is (1+h) to the roundPower times shorter,
	// so all those of a way down add up to about two leaves'.
	leafRound, roundPower = 600 * time.Millisecond, 1.5
	longWait, fullFor     = 10 * time.Millisecond, 6 * time.Second
	// To mend a break takes several steps, so meanwhile a round is at most mendingRound.
	mendingRound = 50 * time.Millisecond
	// One with long rounds asks for pulses roundsApart, by which its neighbours know that.
	roundsApart = 2 * wire.GatherStep
	// A read of fullRead bytes may have been all that the driver's buffer holds, so another follows for the rest.
	fullRead = 40 << 10
	// A round has no more messages than one hand-over takes.
	mostInRound = 240
	// Rounds end the shortage that began them, and the side lanes are dear to remake. So they go on for roundsFor.
	roundsFor = 30 * time.Second
	// On a machine that is full but keeps up, a frame waits up to usualLain for a core.
	usualLain = 400 * time.Millisecond
	// There one branch may also be usualLead ahead of another.
	usualLead = 1500 * time.Millisecond
	// Traffic of over oneLaneShare of a typical radio needs the side lanes.
	oneLaneShare = 0.2
)

type rounds struct {
	inRounds    bool
	roundsUntil time.Duration
	fullUntil   time.Duration // of rounds of the whole length
}

// InRounds reports whether the node works in rounds, however short its own are.
func (f *Flow) InRounds() bool { return f.inRounds }

// LeafRound is the round that the node would have as a leaf, or zero if it works in none.
func (f *Flow) LeafRound() time.Duration {
	switch {
	case !f.inRounds:
		return 0
	case f.Now < f.fullUntil:
		return leafRound
	}
	return leafRound / 2
}

// reviewRounds runs at a tick, before the node promises to be heard.
func (f *Flow) reviewRounds() {
	if f.ShortOfCPU() && f.Tree.Wide() { // they outlast a split, which a shortage may itself cause
		f.roundsUntil = f.Now + roundsFor
	}
	if f.wait >= longWait || f.Throttled() || mark.Off("half-rounds") {
		f.fullUntil = f.Now + fullFor
	}
	f.inRounds = f.mayGather && f.Now < f.roundsUntil && !f.Medium.Crowded() &&
		f.lastingRate < oneLaneShare*f.typicalRate && mark.On("rounds")
	var round time.Duration
	if f.inRounds && !f.pulling && f.rate >= gatherRate && f.roundByPlace() > leafGather {
		round = f.roundByPlace()
	}
	f.Changed = f.Changed || round != f.Queue.Round()
	f.Queue.SetRounds(round, f.Up().Where(func(s link.Slot) bool { return f.FramesApart(s) == roundsApart }))
}

func (f *Flow) roundByPlace() time.Duration {
	round := time.Duration(float64(f.LeafRound()) / math.Pow(float64(1+f.Tree.Height(tree.Main)), roundPower))
	for k := tree.Main + 1; k < tree.Lanes; k++ { // a neighbour that is not in rounds may hang on the node in any
		round = min(round, sideGather/time.Duration(1+f.Tree.Height(k)))
	}
	return round
}

// roundFor is how long the radio's events may wait. That is never longer than the neighbours have been told.
func (f *Flow) roundFor() time.Duration {
	if f.Queue.BytesReceived()-f.collectedBytes >= fullRead && mark.On("read-the-rest") {
		return leastGather
	}
	if parent := f.Tree.Parent(); !f.Throttled() && (f.Tree.Adrift() || parent != link.None && f.links.Overdue(parent) > 0) && mark.On("short-rounds-adrift") {
		return min(f.roundByPlace(), mendingRound)
	}
	return min(f.roundByPlace(), max(f.Queue.Round(), leafGather), time.Duration(mostInRound/f.rate*float64(time.Second)))
}

// Lain is how long the messages that a link now brings have waited for a throttled node's CPU. Their ages leave that out,
// and a few such nodes in a row could hide a queue of half a minute in their windows.
func (f *Flow) Lain(s link.Slot) time.Duration {
	if f.inRounds && f.Throttled() && mark.On("age-in-the-radio") {
		return max(f.Medium.Lain(s)-usualLain, 0)
	}
	return 0
}

// behindNeighbours is how long a throttled node will take over the fresh messages that it has only been told of. Each change of
// parent leaves it some. The newest are still pushed, so nothing that it takes or passes on need look late.
func (f *Flow) behindNeighbours() time.Duration {
	if !f.inRounds || !f.Throttled() || mark.Off("late-by-what-is-owed") {
		return 0
	}
	takes := float64(f.Puller.Owed(f.Now, gossip.AnnouncedFresh)) / max(f.takenRate, gatherRate)
	return max(time.Duration(takes*float64(time.Second))-usualLead, 0)
}

// Swamped reports whether the node is more than a round behind with some link.
func (f *Flow) Swamped() bool {
	return f.inRounds && f.Up().Where(func(s link.Slot) bool { return f.Lain(s) > leafRound }) != 0
}

// slowedByCPU is the links of a large cluster whose queues are for want of CPU at one end, and not of airtime.
func (f *Flow) slowedByCPU() link.Set {
	switch {
	case !f.Tree.Wide() && !f.inRounds || mark.Off("no-pulling-for-cpu"):
		return 0
	case f.inRounds:
		return f.Up()
	}
	return f.throttledPeers()
}
