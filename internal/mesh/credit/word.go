package credit

import "math"

var mem = float64(4)

const (
	// A pool is large enough to hold poolBytes, or as large as it can be among fewestPools.
	poolBytes, fewestPools = 3000.0, 16
	// Where phones share purses the root has rootPart of the room beside its pool, since its neighbours have no other to ask.
	rootPart = 0.15
	// The mesh has room to spare while others use under spareAt of it, and is full from fullAt.
	spareAt, fullAt = 0.5, 0.8
	// Up to mostOwed seconds of the room may be saved ahead of it, for a burst that can wait no longer.
	mostOwed = 10.0
	mostShut = 5.0
)

// Word is what a node knows of the mesh.
type Word struct {
	Room   float64 // for fresh status, at the narrowest place
	Whole  float64 // the same for the whole mesh, of which the node may hear only a piece
	Burst  float64 // the seconds of the room that all purses together may hold
	Open   bool    // status may go by lot
	Heard  float64 // fresh status from everywhere, over Memory
	Own    float64 // the node's part of that
	Owed   float64 // the bytes that would be waiting at that place, if it passed just the room
	Lag    float64 // until a node hears what the others have saved
	Phones uint32

	shut float64 // how many times e the Lot is under one
}

// Memory is the seconds that use is a mean over. Shares must move more slowly than word of them.
func (w *Word) Memory() float64 { return mem + 2*w.Lag }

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
	w.Owed = max(min(w.Owed, 2*mostOwed*w.Whole)-elapsed*w.Room, 0)
	if w.Owed > w.Burst*w.Room {
		w.shut = min(w.shut+elapsed/(1+w.Lag), mostShut)
	} else {
		w.shut = min(max(w.shut+elapsed*(w.Heard/(w.Room+1)-1)*2/w.Memory(), 0), mostShut)
	}
	return kept
}

// Spare is 1 while other origins leave much of the room, and 0 once they leave next to none.
func (w *Word) Spare() float64 {
	return min(max((fullAt-(w.Heard-w.Own)/w.Whole)/(fullAt-spareAt), 0), 1)
}

// Idle reports whether the mesh has plain room for one more status.
func (w *Word) Idle() bool { return w.Heard-w.Own < spareAt*w.Room && w.Owed < w.Room }

// Lot is the chance with which any status goes without credit. It falls quickly when more has been saved than
// credit would allow, and rises slowly while there is room.
func (w *Word) Lot() float64 {
	if !w.Open || w.Owed >= w.Burst*w.Room {
		return 0
	}
	return math.Exp(-w.shut)
}

// Pace is about the rate that the node can expect.
func (w *Word) Pace() float64 {
	return max(w.Whole-w.Heard+w.Own, w.Room*w.Own/(w.Heard+1), w.Room/min(float64(w.Phones), fewestPools))
}

// Lends reports whether one more status of a burst would still be in time, without credit.
func (w *Word) Lends() bool { return w.Owed < mostOwed*math.Sqrt(w.Room*w.Whole) }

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
