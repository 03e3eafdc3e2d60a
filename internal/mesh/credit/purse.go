package credit

import "math"

var boldPart = float64(0.25)

const (
	// byUse of the room goes to the purses that have lately paid, so that a busy corner gets what idle ones leave.
	// Word of the others' use is late, so none earns over mostGain times its own. The rest goes by phones.
	byUse, mostGain = 0.75, 3.0
	// Use counts only once it is about unheardLags old, or every purse would take itself for the only busy one.
	unheardLags = 2.0
	// The heaviest sender must leave reserve of what a purse has by phones to lighter ones.
	reserve = 0.6
	// A sender counts as half heavy with halfHeavy bytes in the last weightMemory seconds.
	halfHeavy, weightMemory = 8000.0, 20.0
)

// Purse is the credit of one pool. The zero Purse is ready.
type Purse struct {
	level, most float64 // a long status may leave the level below zero
	fresh, use  float64 // bytes that it has paid: those that the others may not have heard yet, and the rest, fading
	all         float64 // see Word.Heard
	part, at    float64
	kept        float64 // from the heaviest sender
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
	byPhones := w.Room - gain*p.all
	rate := min(gain*p.use/w.Memory()+byPhones*part, w.Room)
	p.level += max(part-p.part, 0) * w.Burst * max(w.Room-w.Heard, 0)
	p.part, p.most, p.overdraws = part, w.Burst*rate, part > 0 && w.Owed < w.Burst*w.Room
	p.level, p.kept = min(p.level+rate*elapsed, p.most), reserve*w.Burst*byPhones*part
}

// Grant pays for a status, if the purse can. weight is its origin's. A long status may overdraw the purse,
// or short ones would always take the credit first.
func (p *Purse) Grant(bytes, weight float64) bool {
	least := bytes
	if p.overdraws {
		least = min(bytes, p.most/3)
	}
	if p.most == 0 || p.level < least+weight*p.kept {
		return false
	}
	p.level, p.fresh = p.level-bytes, p.fresh+bytes
	return true
}

// Count takes a status that went without credit for a use of the purse.
func (p *Purse) Count(bytes float64) { p.fresh += bytes }

// Sender is what one origin has lately saved.
type Sender struct {
	bytes, at float64
	boldUntil float64
}

// Bold reports whether a status may go without credit, with so many bytes waiting in all. Heavy senders are few,
// and their pools are too small for them. So in an idle mesh each may take boldPart of the room.
func (s *Sender) Bold(now float64, w *Word, bytes, waiting, luck float64) bool {
	heavy, few := w.Idle() && s.recent(now)+waiting >= halfHeavy, luck < w.Lot()
	if !heavy && !few || s.boldUntil > now+1 {
		return false
	}
	s.boldUntil = max(s.boldUntil, now) + bytes/(boldPart*w.Room)
	return true
}

// Saved counts a status.
func (s *Sender) Saved(now, bytes float64) { s.bytes, s.at = s.recent(now)+bytes, now }

// Weight is from 0 for a rare sender to 1 for a runaway.
func (s *Sender) Weight(now float64) float64 { return s.recent(now) / (s.recent(now) + halfHeavy) }

func (s *Sender) recent(now float64) float64 { return s.bytes * math.Exp((s.at-now)/weightMemory) }
