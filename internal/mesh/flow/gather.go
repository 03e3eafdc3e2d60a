package flow

import (
	"math"
	"time"

	"floodlight.example/floodlight/internal/mesh/tree"
	"floodlight.example/floodlight/internal/support/mark"
	"floodlight.example/floodlight/internal/support/xp"
)

// A wake-up costs more than a message, and under traffic a node has a hundred a second. So one that few others wait for
// reads its radio only now and then. The farther a node is from the end of its branch, the more often it reads, so the
// waits along a way add up to little, and those on a long path read at once. journal/design/busy-machines.md has the figures.
const (
	// A leaf that is short of CPU leaves leafGather between reads, and any other leaf hopGather for each hop of its slack, up to that.
	leafGather, hopGather = 100 * time.Millisecond, 4 * time.Millisecond
	// Its place is taken by sideGather in a lane that carries only old messages.
	sideGather = 1200 * time.Millisecond
	// Under leastGather there is nothing to gain. It is also the wait for a radio to take more.
	leastGather = 8 * time.Millisecond
	// Nor is there under gatherRate messages a second, or from a read of over mostGathered, or one that moves over mostMoved bytes.
	gatherRate, mostGathered, mostMoved = 40, 64, 96 << 10
	// A neighbour would take the wait for a slow radio. It may be timing that for timedFor after it has linked, or sent padding.
	timedFor = 5 * time.Second
)

type gathering struct {
	mayGather   bool
	inRounds bool
	roundsUntil time.Duration
	timedUntil  time.Duration // see timedFor
	collectedAt time.Duration
	collectAt   time.Duration // as Gather last asked
}

// AllowGathering says that the host can let the radio's events wait.
func (f *Flow) AllowGathering() { f.mayGather = true }

// Gather takes when the parts want to be woken, and returns when they will be. While the node gathers, its timers wait for the next read.
func (f *Flow) Gather(wakeAt time.Duration) time.Duration {
	if !f.mayGather {
		return wakeAt
	}
	wait, was := f.gatherFor(), f.Queue.Gathering()
	if f.Queue.SetGathering(wait > 0); wait == 0 {
		f.Medium.SetUnread(0)
		return wakeAt
	} else if !was {
		f.collectedAt, f.collectAt = f.Now, f.Now
	}
	f.collectAt = max(f.collectedAt+wait, min(f.collectAt, f.Now)) // a wait that has just shrunk does not make the node late
	return f.collectAt
}

// Collecting comes before the events that were gathered.
func (f *Flow) Collecting(now time.Duration) {
	if now >= f.collectAt {
		f.NoteLate(now, now-f.collectAt)
	}
	f.Medium.SetUnread(now - f.collectedAt)
	f.collectedAt = now
}

func (f *Flow) reviewRound() {
	var round time.Duration
	if f.ShortOfCPU() {
		f.roundsUntil = f.Now + 30*time.Second
	}
	if f.inRounds = f.mayGather && f.Tree.Wide() && f.Now < f.roundsUntil && f.lastingRate < 0.2*f.typicalRate && xp.Round > 0; f.inRounds && !f.pulling && f.rate >= gatherRate {
		if round = f.placeRound(); round <= leafGather {
			round = 0
		}
	}
	f.Changed = f.Changed || round != f.Queue.Round()
	var trip time.Duration
	if f.Tree.Wide() {
 trip = 2*xp.Round
}
	f.Queue.SetRound(round, trip)
}

func (f *Flow) placeRound() time.Duration {
	round := time.Duration(float64(xp.Round) / math.Pow(float64(1+f.Tree.Height(tree.Main)), xp.Power))
	for k := tree.Main + 1; k < tree.Lanes; k++ {
		round = min(round, sideGather/time.Duration(1+f.Tree.Height(k)))
	}
	return round
}

func (f *Flow) roundFor() time.Duration {
	wait := min(f.placeRound(), max(f.Queue.Round(), leafGather), time.Duration(mostInRound/f.rate*float64(time.Second)))
	if wait < leastGather {
		return 0
	} else if f.Queue.AwaitsRadio() {
		return leastGather
	}
	return wait
}

const mostInRound = 240

// gatherFor is how long the radio's events may wait, or zero.
func (f *Flow) gatherFor() time.Duration {
	if f.rate < gatherRate || !f.Queue.MayBatch() || f.Medium.Crowded() || mark.Off("gathering") {
		return 0
	}
	if (f.Now < f.timedUntil || f.Queue.Timing()) && mark.On("prompt-while-timed") {
		return 0
	}
	if f.inRounds {
		return f.roundFor()
	}
	fresh := leafGather
	if !f.ShortOfCPU() {
		fresh = min(time.Duration(f.Tree.SpareHops())*hopGather, leafGather)
	}
	wait := min(fresh, time.Duration(min(mostGathered/f.rate, mostMoved/(f.use*f.Queue.Rate()))*float64(time.Second)))
	for k := range tree.Lanes {
		most := sideGather
		if k == tree.Main || f.broadcast.Aside() {
			most = fresh
		}
		wait = min(wait, most/time.Duration(1+f.Tree.Height(k)))
	}
	if wait < leastGather {
		return 0
	} else if f.Queue.AwaitsRadio() {
		return leastGather
	}
	return wait
}
