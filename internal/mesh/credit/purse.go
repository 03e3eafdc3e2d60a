package credit

import (
	"math"

	"floodlight.example/floodlight/internal/support/mark"
)

const (
	// byUse of the room goes to the purses that have lately paid, so that a busy corner gets what idle ones leave.
	// Word of the others' use is late, so none earns over mostGain times its own. The rest goes by phones.
	byUse, mostGain = 0.75, 2.0
	// Use counts only once it is about unheardLags old, or every purse would take itself for the only busy one.
	unheardLags = 2.0
	// That is slow in a long mesh. So a purse that has been dry within dryMemory takes more and more of the room that
	// nobody is heard to use, up to mostStretch times its part, until stretchOwed seconds of the room are owed.
	// Beyond a narrow place or on full air, too much is not heard. There it takes at least stretchTakes to grow by e.
	dryMemory, mostStretch, stretchOwed, stretchTakes = 1.0, 8.0, 0.7, 4.0
	// A pool that moves leaves its debt behind. So in a full mesh even the smallest purse saves up usualBytes before it pays.
	usualBytes = 450.0
	// The heaviest sender must leave reserve of what a purse has by phones to lighter ones.
	reserve = 0.6
	// A sender counts as half heavy with halfHeavy bytes in the last weightMemory seconds.
	halfHeavy, weightMemory = 8000.0, 20.0
	// Without credit, one that is at least so heavy may take boldPart of the room, and any other lotPart. See Free.
	boldPart, lotPart = 1.0 / 4, 1.0 / 16
	// A status that takes over lotBurst seconds of the room has less chance, since it is slow to be heard.
	lotBurst = 0.2
)

// Purse is the credit of one pool. The zero Purse is ready.
type Purse struct {
	level, most float64 // a long status may leave the level below zero
	fresh, use  float64 // bytes that it has paid: those that the others may not have heard yet, and the rest, fading
	all         float64 // see Word.Heard
	part, at    float64
	kept        float64 // from the heaviest sender
	earns, luck float64 // it may overdraw with those bytes in hand, and that part of the status
	wants       float64 // that part of the last status that it was asked for
	stretch     float64 // how many times e it has of its part
	dryUntil    float64
	overdraws   bool
}

// Fill moves the purse on to the present. A pool that has just moved here comes as full as the mesh is empty.
func (p *Purse) Fill(now float64, w *Word, part float64) {
	elapsed := now - p.at
	aged := 1 - math.Exp(-elapsed/(1+unheardLags*w.Lag))
	heard := p.fresh * aged
	// The total falls as late as the use does, or each lull would be shared out on top of the use before it.
	p.all = max(p.all+(w.Heard-p.all)*aged, w.Heard)
	p.at, p.fresh, p.use = now, p.fresh-heard, p.use*math.Exp(-elapsed/w.Memory())+heard
	gain := min(byUse*w.Room/(p.all+1), mostGain)
	byPhones := w.Room - min(gain, 1)*p.all // most purses leave their gain unspent
	drift := w.drift(stretchOwed)
	if !w.Open {
		drift = min(drift, 1/stretchTakes)
	}
	if now >= p.dryUntil {
		drift, p.wants = min(drift, -1/w.Memory()), 0
	}
	p.stretch = min(max(p.stretch+mark.Or("stretch", drift, 0)*elapsed, 0), math.Log(mostStretch))
	rate := min(gain*p.use/w.Memory()+byPhones*part, w.Room)
	stretched := min(rate+math.Expm1(p.stretch)*byPhones*part, w.Room)
	p.level += max(part-p.part, 0) * w.Burst * max(w.Room-w.Heard, 0)
	p.part, p.most, p.overdraws = part, w.Burst*rate, part > 0 && !w.Overdrawn()
	if p.kept, p.earns = reserve*w.Burst*byPhones*part, p.most/3; !w.Open || mark.Off("overdraft-by-luck") {
		p.earns, p.luck = max(p.earns, mark.Or("purse-earns", min(w.Heard/w.Room, 1)*usualBytes, 0)), 0
	} else if p.luck == 0 {
		_, p.luck = math.Modf(now * 1000 * math.Phi) // no two nodes' clocks began together
	}
	p.level = min(p.level+stretched*elapsed, max(p.most, max(p.earns, p.wants)+p.kept))
}

// Grant pays for a status, if the purse can. weight is its origin's. A long status may overdraw the purse,
// or short ones would always take the credit first. On the radios all the purses may hold only a few status,
// so each overdraws by luck, and on average pays what it holds.
func (p *Purse) Grant(bytes, weight float64) bool {
	least := bytes
	if p.overdraws {
		p.wants = p.luck * bytes
		least = max(min(bytes, p.earns), p.wants)
	}
	if p.most == 0 || p.level < least+weight*p.kept {
		p.dryUntil = p.at + dryMemory
		return false
	}
	p.level, p.fresh, p.luck = p.level-bytes, p.fresh+bytes, 0
	return true
}

// Count takes a status that went without credit for a use of the purse.
func (p *Purse) Count(bytes float64) { p.fresh += bytes }

// Sender is what one origin has lately saved.
type Sender struct {
	bytes, at      float64
	unpaid, freeAt float64 // bytes that went without credit, less what its pace has made good
}

// Free reports whether a status may go without credit, with so many bytes waiting in all, and with some luck from 0 to 1.
// Heavy senders are few, and their pools are too small for them. So they need none while the mesh is idle.
func (s *Sender) Free(now float64, w *Word, bytes, waiting, luck float64) bool {
	pace := lotPart * w.Room
	if w.Idle() && s.recent(now)+waiting >= halfHeavy && mark.On("bold") {
		pace = boldPart * w.Room
	} else if luck >= w.Lot()*min(mark.Or("lot-by-size", lotBurst*w.Room/bytes, 1), 1) {
		return false
	}
	if s.unpaid, s.freeAt = max(s.unpaid-pace*(now-s.freeAt), 0), now; s.unpaid > pace {
		return false
	}
	s.unpaid += bytes
	return true
}

// Saved counts a status.
func (s *Sender) Saved(now, bytes float64) { s.bytes, s.at = s.recent(now)+bytes, now }

// Weight is from 0 for a rare sender to 1 for a runaway.
func (s *Sender) Weight(now float64) float64 { return s.recent(now) / (s.recent(now) + halfHeavy) }

func (s *Sender) recent(now float64) float64 { return s.bytes * math.Exp((s.at-now)/weightMemory) }
