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
	// UseMemory is the seconds that a subtree's use and Word.Heard are means over.
	UseMemory = 4.0
	// byUse of the room goes where status has lately come from, so that a busy corner need not ask far. The rest goes
	// by phones, which wears down a heavy sender's share. Under faintUse of the room, use counts for little.
	byUse, faintUse = 0.75, 0.05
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
	Heard float64 // fresh status from everywhere, over UseMemory
	Part  float64 // of all phones, that are in the subtree
}

// Purse is the credit of one subtree. The zero Purse is full at its first Fill.
type Purse struct {
	level, most float64 // bytes; the level is below zero after the subtree has borrowed
	promised    float64 // bytes that were granted, and have yet to pass
	use         float64
	at          float64
	begun       bool
}

// Fill moves the purse on to the present.
func (p *Purse) Fill(now float64, w Word) {
	elapsed := now - p.at
	p.at, p.use, p.promised = now, p.use*math.Exp(-elapsed/UseMemory), p.promised*math.Exp(-elapsed/promiseMemory)
	rate := w.Room * p.share(w)
	p.most = Burst * rate
	if p.level = min(max(p.level, -p.most)+rate*elapsed, p.most); !p.begun {
		p.level, p.begun = p.most, true
	}
}

// share is linear in the subtree's use and size, so those of disjoint subtrees add up to one at most.
func (p *Purse) share(w Word) float64 {
	all := max(w.Heard, p.use) + faintUse*w.Room + 1
	return min(byUse*p.use/all+(1-byUse*w.Heard/all)*w.Part, 1)
}

// Grant pays for a status of the subtree, if the purse covers it. Its origin's weight is from Sender.Weight.
// A long status may overdraw a purse that could hold it, or short ones would always take the credit first.
func (p *Purse) Grant(bytes, weight float64) bool {
	if bytes > p.most || p.level < min(bytes, p.most/4)+reserve*weight*p.most {
		return false
	}
	p.level, p.promised = p.level-bytes, p.promised+bytes
	return true
}

// Passed charges a status that has come from the subtree, whoever granted it.
func (p *Purse) Passed(bytes float64) {
	paid := min(bytes, p.promised)
	p.level, p.promised, p.use = p.level-(bytes-paid), p.promised-paid, p.use+bytes/UseMemory
}

// Sender is what one origin has lately saved.
type Sender struct{ bytes, at float64 }

// Saved counts a status.
func (s *Sender) Saved(now, bytes float64) { s.bytes, s.at = s.recent(now)+bytes, now }

// Weight is from 0 for a rare sender to 1 for a runaway.
func (s *Sender) Weight(now float64) float64 { return s.recent(now) / (s.recent(now) + halfHeavy) }

func (s *Sender) recent(now float64) float64 { return s.bytes * math.Exp((s.at-now)/weightMemory) }
