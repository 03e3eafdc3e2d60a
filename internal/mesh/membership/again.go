package membership

import (
	"slices"
	"time"

	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/radio"
)

// A turn can end before the node has caught up on it. The phone is then *due* another. Between the two it counts as a neighbour
// that has yet to be searched, for as long as it is heard in another piece.

// CallAgain has the node take its turn at the phones that it was level with, though no message is new to either.
// That is all of them, or only those that are due one. It reports whether there were any.
func (v *Views) CallAgain(all bool) (some bool) {
	for i := range v.passive {
		if p := &v.passive[i]; all || p.dueUntil != 0 {
			some, p.level = some || p.level != level{}, level{}
		}
	}
	if some {
		v.Wake()
	}
	return some
}

// Lost notes that the node has lost messages, so that it is level with nobody.
func (v *Views) Lost(now time.Duration) {
	for i := range v.passive {
		if p := &v.passive[i]; p.level != (level{}) && p.missed < memoryScans && v.apart(p) {
			v.owe(now, p)
		}
	}
	v.CallAgain(true)
}

// Unmet reports whether a phone that takes turns at the node has had none since some time.
func (v *Views) Unmet(since time.Duration) bool {
	return !v.inCrowd() && slices.ContainsFunc(v.passive, func(p peer) bool {
		return p.missed < memoryScans && p.apartSince != link.Never && p.levelAt <= since && !v.up.Has(v.slotOf(p.addr, p.ID))
	})
}

// Apart reports whether a phone is heard in another piece.
func (v *Views) Apart(addr radio.Addr) bool {
	for i := range v.passive {
		if p := &v.passive[i]; p.addr == addr {
			return p.missed < memoryScans && v.apart(p)
		}
	}
	return false
}

// Unfinished reports whether any phone is due another turn.
func (v *Views) Unfinished(now time.Duration) bool {
	return now < v.dueUntil && slices.ContainsFunc(v.passive, func(p peer) bool { return now < p.dueUntil })
}

func (v *Views) owe(now time.Duration, p *peer) { p.dueUntil, v.dueUntil = now+dueFor, now+dueFor }

// noteDue takes a phone's beacon. One that comes back is due its turn still. One that has joined the node's piece for good is not.
func (v *Views) noteDue(now time.Duration, p *peer) {
	if p.dueUntil != 0 && v.apart(p) {
		v.owe(now, p)
	} else if now >= p.dueUntil {
		p.dueUntil = 0
	}
}
