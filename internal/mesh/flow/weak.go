package flow

import (
	"time"

	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/part"
	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/internal/support/mark"
)

// A node is weak when it makes a poor relay for a cause that no link shows: its battery is low, its disk is slow, or its
// system keeps freezing it. It tells its neighbours, and charges the highest toll unless most of them are weak too.
// After two days most batteries are low, and a toll that all charge would only hide the true distances.
//
// A node that is frozen can say nothing, but nor can it be taken as a parent. It has its say whenever it can be.
const (
	// A disk is slow once a sync has taken slowSync. A second freeze counts if it comes within weakFor of the first.
	slowSync, weakFor = 1500 * time.Millisecond, 30 * time.Second
)

type weakness struct {
	weak, lowBattery bool
	weakPeers        link.Set
	weakUntil        time.Duration
	frozenUntil      time.Duration // weakFor after the last freeze
	syncTook         time.Duration // so far, for the one under way
}

// SetLowBattery says whether the device's is nearly flat.
func (f *Flow) SetLowBattery(low bool) { f.lowBattery = low }

// NoteFrozen takes the end of a time in which the node was not run at all.
func (f *Flow) NoteFrozen() {
	if f.Now < f.frozenUntil && mark.On("frozen-toll") {
		f.weakUntil = f.Now + weakFor
		f.setWeak(true)
	}
	f.frozenUntil = f.Now + weakFor
}

// NoteSynced takes the end of a sync.
func (f *Flow) NoteSynced() { f.syncTook, f.syncedAt = 0, f.Now }

// ReviewWeakness follows the disk and the battery, at a tick. It does not blame the disk for time that the node itself has lost.
func (f *Flow) ReviewWeakness(elapsed time.Duration, syncing bool) {
	if syncing && !f.Throttled() {
		if f.syncTook += min(elapsed, part.IdleTick/2); f.syncTook >= slowSync && mark.On("disk-toll") {
			f.weakUntil = f.Now + weakFor
		}
	}
	f.setWeak(f.Now < f.weakUntil || f.lowBattery && mark.On("battery-toll"))
}

func (f *Flow) setWeak(weak bool) {
	if weak != f.weak {
		f.weak, f.Changed = weak, true
		for s := range f.Up().All() {
			f.tellWeak(s)
		}
		f.Tree.Owe(f.Up())
	}
}

func (f *Flow) tellWeak(s link.Slot) { f.Queue.Control(s, wire.TypeFlow, wire.AppendWeak(nil, f.weak)) }

// poorPeers is the neighbours that are weak or throttled.
func (f *Flow) poorPeers() link.Set { return f.weakPeers | f.throttledPeers() }

// spared reports whether the node is to be a leaf, where there is another way.
func (f *Flow) spared() bool {
	return f.weak && (2*f.poorPeers().Len() <= f.Up().Len() || mark.Off("weak-among-sound"))
}

// Heirs is the links to which the node would hand over the role of root, which no toll can make a leaf of.
// A straggler hands it over only among sound neighbours, or it would never come to rest.
func (f *Flow) Heirs() link.Set {
	if f.Outpaced() {
		return f.Up()
	} else if f.spared() || f.straggler && f.throttledPeers() == 0 {
		return mark.Or("throttled-root", f.Up()&^f.poorPeers(), 0)
	}
	return 0
}
