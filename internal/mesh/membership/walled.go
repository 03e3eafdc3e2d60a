package membership

import (
	"time"

	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/wire"
)

// A phone is walled when it is heard, and the last dial to it got no connection, as behind a firewall. It may still
// call. It is no way into its piece, and dials to it must not keep the node from phones that do answer.

// wall is what a phone's entry knows of that.
type wall struct {
	unreached   int           // dials in a row
	answered    bool          // the last dial got a connection
	wasLone     bool          // at the last dial
	linkedAt    time.Duration // when it was first heard with links since then, if it was
	favours     int           // tries that it gets out of turn, since it has answered before and may only be restarting
	walledUntil time.Duration // no link is closed for it before then
}

// isWalled also holds, where most phones are walled, for one that the node has yet to try and that shows no sign of links.
// To try each at once would fill the slots for minutes.
func (s *survey) isWalled(p *peer) bool {
	return p.unreached > 0 || s.mostWalled && !p.answered && p.Piece <= 1 && p.Room != wire.NoRoom
}

// countWalls works out whether most phones are walled.
func (v *Views) countWalls() {
	lead := 0
	for i := range v.passive {
		if p := &v.passive[i]; p.missed < memoryScans && p.unreached > 0 {
			lead++
		} else if p.missed < memoryScans && p.answered {
			lead--
		}
	}
	v.mostWalled = lead >= walledLead
}

// noteDial takes the end of one of the node's own dials.
func (p *peer) noteDial(now time.Duration, unreached bool) {
	if !unreached {
		p.wall = wall{answered: true, favours: mostFavours}
	} else if p.missed <= 1 {
		p.wall = wall{unreached: p.unreached + 1, favours: max(p.favours-1, 0), walledUntil: now + walledFor<<min(p.unreached, walledDoublings), wasLone: p.Piece <= 1}
	}
}

// notePiece takes the size of its piece in a beacon that has just been heard.
func (p *peer) notePiece(now time.Duration) {
	if p.Piece <= 1 {
		p.linkedAt = 0
	} else if p.wasLone && p.linkedAt == 0 {
		p.linkedAt = now
	}
}

// rivals is the ways in that the beacon names. A walled phone that is full has to close a link to call, and becomes a
// hub only for a phone that names some, so the node does not say none while it waits for such a call.
func (s *survey) rivals() uint8 {
	if s.foreign == 0 && s.walledFull {
		return 1
	}
	return uint8(s.foreign)
}

// probing is the slot, if any, of a dial to a walled phone.
func (v *Views) probing() link.Set {
	return (v.taken &^ v.up).Where(func(s link.Slot) bool { return v.slots[s].probe })
}

// mayProbe lets the node dial one walled phone at a time, and seldom close a link for it.
func (v *Views) mayProbe(now time.Duration, p *peer) bool {
	return v.probing() == 0 && (v.free() > 0 || now >= p.walledUntil)
}

// orEarlier has walled phones tried in turn. By rank alone, those that have long been out of reach would keep out the rest.
func (c choice) orEarlier(other choice) choice {
	switch {
	case c.to == nil || c.to.turn() == other.to.turn():
		return c.orBetter(other)
	case other.to.turn() < c.to.turn():
		return other
	}
	return c
}

// turn is a walled phone's place in that order. One that was lone and now has links may have opened its firewall,
// and of its piece it has had them longest.
func (w wall) turn() time.Duration {
	switch {
	case w.favours > 0:
		return -link.Never
	case w.unreached == 0:
		return -link.Never + 1
	case w.linkedAt != 0:
		return w.linkedAt - linkedLead
	}
	return w.walledUntil
}
