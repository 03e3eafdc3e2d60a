// Package presence knows how steadily a node has been part of a mesh. What was sent while it was
// away has a later deadline there, and says nothing of the mesh's speed.
package presence

import (
	"time"

	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/part"
	"floodlight.example/floodlight/internal/mesh/sendqueue"
	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/internal/support/mark"
)

// Presence is one node's.
type Presence struct {
	*part.Base
	linkedAt   time.Duration // when it last had a link, or started
	nearAt     time.Duration // when it last had a link or heard a phone, or started
	absence    sendqueue.Absence
	everLinked bool
	returning  bool          // it is fetching what it missed while it was off, paused or long out of range
	returnEnds time.Duration // at the earliest, since the first neighbours may be returning too
	wokeAt     time.Duration
	pause      time.Duration // which ended then
}

// New returns that of a node which has just started.
func New(base *part.Base) Presence {
	p := Presence{Base: base, linkedAt: base.Now, nearAt: base.Now}
	p.Paused(link.Never)
	p.pause = 0 // nothing has waited for a node that was off
	return p
}

// Paused takes how long the node has stood still, if that is more than a stall.
func (p *Presence) Paused(pause time.Duration) {
	p.wokeAt, p.pause = p.Now, pause
	p.returnFor(longAbsence / 4)
	if pause > part.HeldUpAfter {
		p.comeBack()
	}
}

// Unread is how long what it reads now may have lain in its radio, while it stood still.
func (p *Presence) Unread() time.Duration {
	const drainTime = time.Second
	if p.Now > p.wokeAt+drainTime {
		return 0
	}
	return p.pause
}

// OnBack takes how long ago a neighbour's absence ended.
func (p *Presence) OnBack(s link.Slot, steps byte) {
	if mark.On("neighbours-absence") {
		p.Queue.SetBack(s, p.Now-time.Duration(steps)*wire.AgeStep)
	}
}

// Absence is the last time that the node was away.
func (p *Presence) Absence() sendqueue.Absence { return p.absence }

// Returning reports whether it is still fetching what it missed then.
func (p *Presence) Returning() bool { return p.returning }
