package flow

import (
	"floodlight.example/floodlight/internal/mesh/xp"
	"time"

	"floodlight.example/floodlight/internal/mesh/tree"
	"floodlight.example/floodlight/internal/mesh/wire"
)

// strainedAt is the share of fresh traffic at which a third child costs more.
const strainedAt = 0.15

// Load adds how good a relay the node makes.
func (f *Flow) Load(load *tree.Load) {
	load.Strained = f.peakShare > strainedAt || xST > 0 && f.Medium.Slow()
	load.Narrow = f.narrow()
	load.Toll += f.slowToll()
}

// OldToFetch is how long the old messages that the node has to fetch will take, and the time left.
func (f *Flow) OldToFetch() (takes, left time.Duration) {
	count, left, _ := f.owedOld()
	return f.timeToFetch(count, f.oldRate), left
}

// timeToFetch is how long some messages will take to come, at a rate that is not yet known when a burst begins.
func (f *Flow) timeToFetch(messages int, perSecond float64) time.Duration {
	const copies = 6 // a radio can be counted on for this much
	if messages == 0 {
		return 0
	}
	perSecond = max(perSecond, 1/f.Queue.Airtime(int(f.meanBytes)*copies).Seconds())
	return time.Duration(float64(messages) / perSecond * float64(time.Second))
}

// narrow is the traffic that the node can carry, with only the copies that no other phone could take from it.
func (f *Flow) narrow() wire.Narrow {
	copies := max(f.Tree.Bridges().Len(), min(f.broadcast.Eager().Len(), 2))
	if xNB > 0 { copies = max((f.Tree.Bridges()&f.Tree.Branches()).Len(), min(f.broadcast.Eager().Len(), 2)) }
	if waiting, _ := f.Views.Around(); f.Views.Hub(f.Now) && (xHW == 0 || waiting >= int(xHW)) {
		copies = f.Up().Len() + waiting
	}
	if copies == 0 || f.TooSlow() {
		return 0
	}
	return wire.NarrowTo(f.Queue.Rate() / float64(copies))
}

var xNB = xp.V("NB", 0)

var xHW = xp.V("HW", 0)

var xST = xp.V("ST", 0)
