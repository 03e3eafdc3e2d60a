package flow

import (
	"math"
	"time"

	"floodlight.example/floodlight/internal/mesh/credit"
	"floodlight.example/floodlight/internal/mesh/part"
	"floodlight.example/floodlight/internal/support/mark"
)

// A processor shows its rate only when it is full: what it takes while messages queue for it. Their queue is mostly at the
// neighbours that push them, so the node goes by how late they come. If that is for another place's sake, the node's rate is
// that place's too. It does not go by word of the mesh's delay, or one late phone would have every starved one report.
// journal/design/slow-phones.md has the figures.
const (
	// It counts as full from a queue of fullAt, and tries for more under one of clearAt.
	fullAt, clearAt = 1500 * time.Millisecond, 750 * time.Millisecond
	// A peak is forgotten over rateMemory. The rate grows by e in slowGrowth while most of it is in use,
	// and in quickGrowth once the CPU is no longer short.
	rateMemory, slowGrowth, quickGrowth = 20 * time.Second, 40 * time.Second, 8 * time.Second
	// The fresh traffic is taken over lastingMemory, so that no stretch of messages that have waited can pass for it.
	lastingMemory = 6 * time.Second
	// It offers rateUsed of that, and stops reporting once that is spareTimes the traffic.
	rateUsed, spareTimes = 0.9, 4
)

type capacity struct {
	lastingRate float64 // bytes a second of fresh messages
	mostRate    float64 // messages a second, or zero if it is not known
	peakRate    float64 // that it has lately taken. The present rate may be low only because status is being refused
}

// pressed reports whether the node's CPU may be what holds messages up, and the mesh is to wait for it. As with a radio,
// it waits for one under the least rate only where that is the only way. To refuse status does not help one that is busy with backlog.
func (f *Flow) pressed() bool {
	if f.Tree.Wide() {
		return f.Throttled() && (f.dependants() >= fewPhones || f.onlyWay())
	} else if f.lastingRate >= f.leastWaitedFor() {
		return f.outrun || f.starved()
	}
	return f.outrun && (f.onlyWay() || mark.Off("room-of-only-way")) && (!f.busyWithBacklog() || mark.Off("room-not-for-backlog"))
}

const fewPhones, manyPhones = 8, 100

func (f *Flow) dependants() uint32 {
	var all, most uint32
	for s := range f.Tree.Branches().All() {
		all, most = all+uint32(f.Tree.Beyond(s)), max(most, uint32(f.Tree.Beyond(s)))
	}
	return all - most
}

func (f *Flow) borneDelay() time.Duration {
	if !f.Tree.Wide() {
		return f.Tree.Phones().UsualWorst()
	}
	const forMany, forFew = 8 * time.Second, 16 * time.Second
	return forFew - (forFew-forMany)*time.Duration(min(f.dependants(), manyPhones))/manyPhones
}

// onlyWay reports whether some phones have no way round the node. In a large mesh, children that stay with a straggler may only have no better neighbour.
func (f *Flow) onlyWay() bool {
	return !f.Leaf() && (f.Tree.Bridges()&f.Tree.Branches() != 0 || f.straggler && !f.Tree.Wide())
}

// busyWithBacklog reports whether old messages are much of what the node takes, or most of what it sends.
func (f *Flow) busyWithBacklog() bool {
	const upkeepUse = 0.01
	return f.oldRate > f.rate/4 || f.use > 3*max(f.broadcast.Copies(), 1)*f.steadyShare+upkeepUse
}

// ProcessorRoom is the messages a second to which the node holds the mesh for its CPU's sake, or zero.
func (f *Flow) ProcessorRoom() float64 { return rateUsed * f.mostRate }

// reportRoom tells admission of a processor that messages must wait for.
func (f *Flow) reportRoom(elapsed time.Duration) {
	queued := f.admission.FreshDelay() - f.borneDelay()
	f.peakRate = max(f.peakRate*math.Exp(-elapsed.Seconds()/rateMemory.Seconds()), f.rate)
	part.Smooth(&f.lastingRate, f.steadyShare*f.Queue.Rate(), elapsed.Seconds(), lastingMemory.Seconds())
	grow := func(by time.Duration) { f.mostRate *= math.Exp(elapsed.Seconds() / by.Seconds()) }
	switch {
	case f.TooSlow() || mark.Off("processor-room"):
		f.mostRate = 0
	case !f.pressed():
		if grow(quickGrowth); f.mostRate > spareTimes*max(f.rate, part.BusyRate) {
			f.mostRate = 0
		}
	case queued >= fullAt:
		f.mostRate = max(f.peakRate, part.BusyRate)
	case queued < clearAt && f.rate > f.mostRate*2/3:
		grow(slowGrowth)
	}
	if f.mostRate > 0 {
		f.admission.Report(credit.Room{Cause: credit.Processor, Messages: f.ProcessorRoom(), Queued: max(queued, 0)})
	}
}
