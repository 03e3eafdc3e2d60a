// Package credit shares the room of the mesh's narrowest place among origins, before they send.
//
// One origin's part of that room may be far less than a message, so credit is pooled along the tree. Each node keeps a
// purse for its whole subtree, and a status asks upwards until some purse covers it. The shares of disjoint subtrees
// never add up to more than the room, however many origins begin together. journal/design/credit.md has the trials.
//
// Times are in seconds, and rates in bytes a second. Nothing here reads a clock or does any I/O.
package credit

import "math"

const (
	// Burst is the seconds of its share that a purse holds.
	Burst = 3.0
	// byUse of the room goes where status has lately come from, so that a busy corner need not ask far. The rest goes
	// by phones, which wears down a heavy sender's share. Word of the others' use is late, so none earns over mostGain times itself.
	byUse, mostGain = 0.75, 2.0
	// The heaviest sender must leave reserve of a purse to lighter ones.
	reserve = 0.5
	// A sender counts as half heavy with halfHeavy bytes in the last weightMemory seconds.
	halfHeavy, weightMemory = 4000.0, 20.0
	// promiseMemory is how long a granted status is expected.
	promiseMemory = 3.0
)

// Word is what a purse is told of the mesh.
type Word struct {
	Room  float64 // for fresh status, at the narrowest place
	Heard float64 // fresh status from everywhere, over Memory
	Part  float64 // of all phones, that are in the subtree
	Lag   float64 // until a node hears what the others have saved
}

// Memory is the seconds that use is a mean over. Shares must move more slowly than word of them.
func (w Word) Memory() float64 { return 4 + 2*w.Lag }

// Ask is a status on its way up the tree.
type Ask struct {
	Bytes  float64
	Weight float64 // of its origin, from Sender.Weight
	Unseen float64 // bytes that the purses below have granted, and those above know nothing of yet
}

// Purse is the credit of one subtree. The zero Purse is full at its first Fill.
type Purse struct {
	level, most float64 // bytes; the level is below zero after the subtree has borrowed
	promised    float64 // bytes that were granted, and have yet to pass
	use         float64 // bytes, fading
	at          float64
	begun       bool
}

// Fill moves the purse on to the present.
func (p *Purse) Fill(now float64, w Word) {
	elapsed := now - p.at
	p.at, p.use, p.promised = now, p.use*math.Exp(-elapsed/w.Memory()), p.promised*math.Exp(-elapsed/promiseMemory)
	rate := p.rate(w)
	p.most = Burst * rate
	if p.level = min(max(p.level, -p.most)+rate*elapsed, p.most); !p.begun {
		p.level, p.begun = p.most, true
	}
}

// rate is linear in the subtree's use and size, so those of disjoint subtrees add up to the room at most.
func (p *Purse) rate(w Word) float64 {
	gain := min(byUse*w.Room/(w.Heard+1), mostGain)
	return min(gain*p.use/w.Memory()+(w.Room-gain*w.Heard)*w.Part, w.Room)
}

// Grant pays for a status of the subtree, if the purse covers it. Otherwise the ask is ready for the next purse up.
// A long status may overdraw a purse that could hold it, or short ones would always take the credit first.
func (p *Purse) Grant(a *Ask) bool {
	if a.Bytes > p.most || p.level-a.Unseen < min(a.Bytes, p.most/4)+reserve*a.Weight*p.most {
		a.Unseen += p.promised
		return false
	}
	p.level, p.promised = p.level-a.Bytes, p.promised+a.Bytes
	return true
}

// Passed charges a status that has come from the subtree, whoever granted it.
func (p *Purse) Passed(bytes float64) {
	paid := min(bytes, p.promised)
	p.level, p.promised, p.use = p.level-(bytes-paid), p.promised-paid, p.use+bytes
}

// Sender is what one origin has lately saved.
type Sender struct{ bytes, at float64 }

// Saved counts a status.
func (s *Sender) Saved(now, bytes float64) { s.bytes, s.at = s.recent(now)+bytes, now }

// Weight is from 0 for a rare sender to 1 for a runaway.
func (s *Sender) Weight(now float64) float64 { return s.recent(now) / (s.recent(now) + halfHeavy) }

func (s *Sender) recent(now float64) float64 { return s.bytes * math.Exp((s.at-now)/weightMemory) }
