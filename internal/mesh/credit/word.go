package credit

import (
	"math"

	"floodlight.example/floodlight/internal/support/mark"
)

const (
	// A pool is large enough to hold poolBytes, or as large as it can be among fewestPools.
	poolBytes, fewestPools = 3000.0, 16
	// Where phones share purses the root has rootPart of the room beside its pool, since its neighbours have no other to ask.
	rootPart = 0.15
	// The mesh is idle while others use under idleAt of the room, has some to spare under spareAt, and is full from fullAt.
	idleAt, spareAt, fullAt = 0.33, 0.5, 0.8
	// Up to mostOwed seconds of the room may be saved ahead of it, for a burst that can wait no longer.
	mostOwed = 10.0
	// The Lot falls while over lotOwed seconds of the room are owed, or fewer after a delay, by e up to mostShut times.
	// The radios are not known to be full until it has stayed down for about lastingMemory.
	lotOwed, mostShut, lastingMemory = 2.0, 6.0, 30.0
)

var KPass = mark.K("pass", 30)

// Word is what a node knows of the mesh.
type Word struct {
	Room   float64 // for fresh status, at the narrowest place
	Whole  float64 // the same for the whole mesh, of which the node may hear only a piece
	Burst  float64 // the seconds of the room that all purses together may hold
	Heard  float64 // fresh status from everywhere, over Memory
	Own    float64 // the node's part of that
	Owed   float64 // the bytes that would be waiting at that place, if it passed just the room
	Lag    float64 // until a node hears what the others have saved
	Calm   float64 // see Gauge.Untried
	Phones uint32
	Open   bool // the room is that of the phones' own radios: see Lot

	shut    float64 // how many times e the Lot is under one
	lasting float64 // from 0 to 1: for how much of lastingMemory it has been shut
}

// Memory is the seconds that use is a mean over. Shares must move more slowly than word of them.
func (w *Word) Memory() float64 { return 4 + 2*w.Lag }

// Hear counts a fresh status.
func (w *Word) Hear(bytes float64, own bool) {
	if w.Heard, w.Owed = w.Heard+bytes/w.Memory(), w.Owed+bytes; own {
		w.Own += bytes / w.Memory()
	}
}

// Age lets some time pass, and returns the part of a mean over Memory that is left.
func (w *Word) Age(elapsed float64) (kept float64) {
	kept = math.Exp(-elapsed / w.Memory())
	w.Heard, w.Own = kept*w.Heard, kept*w.Own
	w.Owed = max(min(w.Owed, 2*w.lendable())-elapsed*w.Room, 0)
	w.shut = min(max(w.shut-mark.Or("lot-shuts", w.drift(stretchOwed+(lotOwed-stretchOwed)*w.Calm), 0)*elapsed, 0), mostShut)
	full, memory := w.shut/mostShut, lastingMemory
	if !w.Open && KPass > 0 {
		full, memory = 1-w.Calm, KPass
	}
	w.lasting += (full - w.lasting) * mark.Or("lasting", min(elapsed/memory, 1), 0)
	return kept
}

// Lot is the chance with which a status needs no credit. Radios carry more than their room, so that too much is heard
// at once, and they clear it as fast as they can. Shared air and narrow places do neither, and have no lot.
func (w *Word) Lot() float64 {
	if !w.Open {
		return 0
	}
	return mark.Or("lot", math.Exp(-w.shut), 0)
}

// Passing is 1 while a trouble on the radios may well pass, and 0 once it has lasted.
func (w *Word) Passing() float64 { return 1 - w.lasting }

// drift is how many times e, in a second, the origins may take more than their credit: as fast as they hear each other
// while the room goes unused, and below zero once over calmOwed seconds of it are owed.
func (w *Word) drift(calmOwed float64) float64 {
	const fastestFall = -4.0
	return max(1-w.Owed/(calmOwed*w.Room+1), fastestFall) / (1 + w.Lag/3)
}

// Spare is 1 while other origins leave much of the room, and 0 once they leave next to none.
func (w *Word) Spare() float64 {
	spare := min(max((fullAt-(w.Heard-w.Own)/w.Whole)/(fullAt-spareAt), 0), 1)
	if w.Open {
		return max(spare, w.Passing())
	}
	return spare
}

// Full reports whether most of the room is in use, the node's own status included, and is likely to stay so.
func (w *Word) Full() bool {
	return w.Heard > (spareAt+fullAt)/2*w.Whole && (!w.Open || w.Passing() < 0.5)
}

// Overdrawn reports whether more is owed than all the purses hold.
func (w *Word) Overdrawn() bool { return w.Owed >= w.Burst*w.Room }

// Idle reports whether the mesh has plain room for one more status.
func (w *Word) Idle() bool { return w.Heard-w.Own < idleAt*w.Room && w.Owed < w.Room }

// Pace is about the rate that the node can expect.
func (w *Word) Pace() float64 {
	return max(w.Whole-w.Heard+w.Own, w.Room*w.Own/(w.Heard+1), w.Room/min(float64(w.Phones), fewestPools))
}

// Lends reports whether one more status of a burst would arrive within some seconds, without credit.
// Any origin that has been sending as much may have as many bytes waiting, and may be about to do the same.
func (w *Word) Lends(waiting, within float64) bool {
	lines := min((w.Heard+1)/(w.Own+1), float64(w.Phones), fewestPools)
	return w.Owed < w.lendable() && mark.Or("lend-by-lines", lines*waiting, 0) < within/mostOwed*w.lendable()
}

func (w *Word) lendable() float64 { return mostOwed * math.Sqrt(w.Room*w.Whole) }

// Chance is that with which a status goes without credit, once it has been denied for so long in a mesh that is Idle.
// At first all phones together would take a second of the room. It doubles only as fast as they would hear each other.
func (w *Word) Chance(bytes, denied float64) float64 {
	const leastRound = 0.3
	rounds := denied/(leastRound+w.Lag) - 1
	if rounds < 0 {
		return 0
	}
	return math.Exp2(rounds) * w.Room / bytes / float64(w.Phones)
}

// Part is the share of the mesh whose purse a node keeps, from the sizes of its subtree and of its children's.
// Each whole pool belongs to the lowest node that has all of it below, so the parts of a tree add up to one.
func (w *Word) Part(size uint32, children []uint32, root bool) float64 {
	phones := float64(max(w.Phones, size))
	// A power of two, so that nodes whose word differs a little agree on it.
	pool := uint32(math.Exp2(math.Floor(math.Log2(max(phones*min(poolBytes/(w.Burst*w.Room+1), 1.0/fewestPools), 1)))))
	kept, extra := size-size%pool, 0.0
	if root {
		kept, extra = size, float64(size)
	}
	for _, child := range children {
		kept -= min(child-child%pool, kept)
	}
	if pool == 1 {
		return float64(kept) / phones
	}
	return ((1-rootPart)*float64(kept) + rootPart*extra) / phones
}
