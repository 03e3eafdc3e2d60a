package flow

import (
	"time"

	"floodlight.example/floodlight/internal/mesh/tree"
	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/internal/support/mark"
	"floodlight.example/floodlight/internal/support/xp"
)

// strainedAt is the share of fresh traffic at which a third child costs more. On a slow radio it always does,
// since any wave of backlog fills that, and the tree cannot move under one (journal/design/return.md).
const strainedAt = 0.15

// heavyAt is the share of a typical radio from which the side lanes get ready for status. They take several heartbeats to move.
const heavyAt = 0.05

// Load adds how good a relay the node makes.
func (f *Flow) Load(load *tree.Load) {
	load.Strained = f.peakShare > strainedAt && mark.On("strained") || f.Medium.Slow() && mark.On("slow-strained")
	load.Heavy = f.Tree.Wide() && f.peakShare*f.Queue.Rate() > heavyAt*f.typicalRate
	load.OneLane = f.inRounds && xp.OneLane
	load.Narrow = mark.Or("narrowest", f.narrow(), 0)
	load.Price = time.Duration(f.priceWeight() * float64(f.Medium.Spacing()))
	load.Toll += mark.Or("slow-toll", f.slowToll(), 0)
}

// priceWeight is what the air's price counts for with the origins. Where backlog has no time to yield, that is all of it,
// until backlog is most of the traffic. To hold status would then gain it little; journal/design/long-valley.md.
func (f *Flow) priceWeight() float64 {
	if f.LongAndCrowded() {
		return min(mark.Or("wave-alone", 2*(1-f.oldPart()), 2.0), 1)
	}
	return f.FreshPart()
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
// A link that is new, or whose other end has a new label, is a bridge only for a moment.
func (f *Flow) narrow() wire.Narrow {
	copies := max(mark.Or("narrow-by-branches", f.Tree.Bridges()&f.Tree.Branches(), f.Tree.Bridges()).Len(), min(f.broadcast.Eager().Len(), 2))
	if f.Views.Hub(f.Now) && mark.On("hub-copies") {
		waiting, _ := f.Views.Around()
		copies = f.Up().Len() + waiting
	}
	if copies == 0 || f.TooSlow() {
		return 0
	}
	return wire.NarrowTo(f.Queue.Rate() / float64(copies))
}
