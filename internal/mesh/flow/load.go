package flow

import (
	"floodlight.example/floodlight/internal/support/xp"
	"time"

	"floodlight.example/floodlight/internal/mesh/tree"
	"floodlight.example/floodlight/internal/mesh/wire"
)

// strainedAt is the share of fresh traffic at which a third child costs more.
const strainedAt = 0.15

// Load adds how good a relay the node makes.
func (f *Flow) Load(load *tree.Load) {
	load.Strained = f.peakShare > strainedAt
	if xp.Spine > 0 && f.broadcast.Aside() {
		load.Strained = f.peakShare*0.5 > strainedAt
	}
	load.Narrow = f.narrow()
	load.Toll += f.slowToll()
	if f.presence.Returning() && f.broadcast.Aside() && f.Puller.Missing() > 64 {
		load.Toll += uint32(xp.Toll * tree.Hop)
	}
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
	if f.Views.Hub(f.Now) {
		waiting, _ := f.Views.Around()
		copies = f.Up().Len() + waiting
	}
	if copies == 0 || f.TooSlow() {
		return 0
	}
	return wire.NarrowTo(f.Queue.Rate() / float64(copies))
}
