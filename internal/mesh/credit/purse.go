// Package credit shares the room of the mesh's narrowest place among origins, before they send.
//
// One origin's part of that room may be far less than a message, so credit is pooled. The tree's sizes cut it into
// pools that do not overlap, the node at the head of each keeps its purse, and a status asks upwards until one pays.
// The purses together fill no faster than the room, however many origins begin at once.
// journal/design/credit.md has the trials.
//
// Times are in seconds, and rates in bytes a second. Nothing here reads a clock or does any I/O.
package credit

import "math"

const (
	// A pool is large enough to hold poolBytes, or as large as it can be among fewestPools.
	poolBytes, fewestPools = 3000.0, 16
	// The root has rootPart of the room beside its pool, since its neighbours have no other purse to ask.
	rootPart = 0.15
	// byUse of the room goes to the purses that have lately paid, so that a busy corner gets what idle ones leave.
	// Word of the others' use is late, so none earns over mostGain times its own. The rest goes by phones.
	byUse, mostGain = 0.75, 3.0
	// Use counts only once it is about unheardLags old, or every purse would take itself for the only busy one.
	unheardLags = 2.0
	// The heaviest sender must leave reserve of a purse to lighter ones.
	reserve = 0.6
	// A sender counts as half heavy with halfHeavy bytes in the last weightMemory seconds.
	halfHeavy, weightMemory = 8000.0, 20.0
)

// Word is what a node knows of the mesh.
type Word struct {
	Room   float64 // for fresh status, at the narrowest place
	Heard  float64 // fresh status from everywhere, over Memory
	Lag    float64 // until a node hears what the others have saved
	Burst  float64 // the seconds of the room that may be held as credit: fewer, the less sure the room is
	Phones uint32
}

// Memory is the seconds that use is a mean over. Shares must move more slowly than word of them.
func (w Word) Memory() float64 { return 4 + 2*w.Lag }

// Part is the share of the mesh whose purse a node keeps, from the sizes of its subtree and of its children's.
// Each whole pool belongs to the lowest node that has all of it below, so the parts of a tree add up to one.
func (w Word) Part(size uint32, children []uint32, root bool) float64 {
	phones := float64(max(w.Phones, size))
	// A power of two, so that nodes whose word differs a little agree on it.
	pool := uint32(math.Exp2(math.Floor(math.Log2(max(phones*min(poolBytes/(w.Burst*w.Room+1), 1.0/fewestPools), 1)))))
	kept, extra := size-size%pool, 0.0
	if root {
		kept, extra = size, rootPart*float64(size)
	}
	for _, child := range children {
		kept -= min(child-child%pool, kept)
	}
	return ((1-rootPart)*float64(kept) + extra) / phones
}

// Purse is the credit of one pool. The zero Purse is ready.
type Purse struct {
	level, most float64 // bytes; a long status may leave the level below zero
	fresh, use  float64 // bytes that it has paid: those that the others may not have heard yet, and the rest, fading
	all         float64 // see Word.Heard
	part, at    float64
}

// Fill moves the purse on to the present. A pool that has just moved here comes as full as the mesh is empty.
func (p *Purse) Fill(now float64, w Word, part float64) {
	elapsed := now - p.at
	aged := 1 - math.Exp(-elapsed/(1+unheardLags*w.Lag))
	heard := p.fresh * aged
	// The total falls as late as the use does, or each lull would be shared out on top of the use before it.
	p.all = max(p.all+(w.Heard-p.all)*aged, w.Heard)
	p.at, p.fresh, p.use = now, p.fresh-heard, p.use*math.Exp(-elapsed/w.Memory())+heard
	gain := min(byUse*w.Room/(p.all+1), mostGain)
	byPhones := w.Room - gain*p.all
	rate := min(gain*p.use/w.Memory()+byPhones*part, w.Room)
	p.level += max(part-p.part, 0) * w.Burst * max(w.Room-w.Heard, 0)
	p.part, p.most = part, w.Burst*rate
	p.level = min(p.level+rate*elapsed, p.most)
}

// Grant pays for a status, if the purse can. weight is its origin's. A long status may overdraw the purse,
// or short ones would always take the credit first.
func (p *Purse) Grant(bytes, weight float64) bool {
	if p.most == 0 || p.part == 0 && bytes > p.most || p.level < min(bytes, p.most/3)+reserve*weight*p.most {
		return false
	}
	p.level, p.fresh = p.level-bytes, p.fresh+bytes
	return true
}

// Sender is what one origin has lately saved.
type Sender struct{ bytes, at float64 }

// Saved counts a status.
func (s *Sender) Saved(now, bytes float64) { s.bytes, s.at = s.recent(now)+bytes, now }

// Weight is from 0 for a rare sender to 1 for a runaway.
func (s *Sender) Weight(now float64) float64 { return s.recent(now) / (s.recent(now) + halfHeavy) }

func (s *Sender) recent(now float64) float64 { return s.bytes * math.Exp((s.at-now)/weightMemory) }
