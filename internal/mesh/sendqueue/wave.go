package sendqueue

import (
	"time"

	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/medium"
	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/internal/support/mark"
)

// On shared air a burst has a cost whatever it holds, so messages travel in batches. To gather one at every hop would
// add up to seconds. So a message waits once, where it leaves the backbone, and the batch then runs down the subtree as
// a wave. Each wave ends with a pulse, which tells the child to pass it on, and when the next is due at the latest.
// journal/design/backbone.md has the figures.

// Role is a link's part in that.
type Role uint8

// The roles.
const (
	Free     Role = iota // the air is not shared, and all goes at once
	Backbone             // in either direction
	Exit                 // from the backbone to a subtree: it starts the waves
	Below                // on down that subtree: it passes the waves on
	Other                // up a subtree, or outside the tree
)

const (
	// waveBytes starts a wave before its time, since to wait would save little more air.
	waveBytes = 9 << 10
	// Off the way of the waves, a link gathers fresh status for freshGap, and control for controlGap. An SOS goes at once.
	freshGap, controlGap = 60 * time.Millisecond, 100 * time.Millisecond
	// The backbone has hundreds of hops on roads, so it gathers for roadGap there, and half as long again in a town.
	roadGap = 20 * time.Millisecond
	// backboneSilence is the longest on a link of the backbone. It has few links, and a break holds up many phones.
	backboneSilence = 150 * time.Millisecond
)

// Silence is the longest that a link leaves between frames under traffic, or zero if its role does not say.
func (r Role) Silence() time.Duration {
	switch r {
	case Backbone:
		return backboneSilence
	case Exit, Below:
		return medium.WavePeriod * 3 / 2
	}
	return 0
}

func (r Role) down() bool { return r == Exit || r == Below }

// waving is a link's state.
type waving struct {
	role      Role
	promise   time.Duration // the longest silence that the neighbour has been told of
	sending   bool          // its turn has come, and is not over
	pulseOwed bool          // at the end of this turn
	gap       time.Duration // the least between two turns, on a narrow path
}

// inTurns reports whether the link gathers what it sends.
func (w *waving) inTurns() bool { return w.role != Free || w.gap > 0 }

// SetRole gives a link's role, and reports whether that is a change.
func (q *Queue) SetRole(slot link.Slot, role Role) bool {
	o := &q.outlets[slot]
	if o.role == role {
		return false
	}
	o.role = role
	q.setPace(slot)
	q.ready.Put(slot, true)
	return true
}

// Role is the last that was set.
func (q *Queue) Role(slot link.Slot) Role { return q.outlets[slot].role }

// SetPromise takes the longest silence that a neighbour has been promised. The queue keeps to that of a link's role.
func (q *Queue) SetPromise(slot link.Slot, gap time.Duration) {
	o := &q.outlets[slot]
	o.promise = gap
	q.pulsing.Put(slot, gap <= o.role.Silence())
}

// PassWave has the children sent what waits for them. It has waited once already.
func (q *Queue) PassWave() {
	for slot := range (q.waiting | q.unsent).All() {
		if o := &q.outlets[slot]; o.role == Below {
			o.sending = true
			q.ready.Put(slot, true)
		}
	}
}

// keepPromises gives a turn to the links that would otherwise be silent for too long, and returns when the next is due one.
func (q *Queue) keepPromises(now time.Duration) (next time.Duration) {
	next = link.Never
	for slot := range q.pulsing.All() {
		o := &q.outlets[slot]
		if due := o.sentAt + o.promise; now < due {
			next = min(next, due)
			continue
		}
		next, o.sending, o.pulseOwed = min(next, now+o.promise), true, o.unsent() < waveBytes // a neighbour that takes nothing needs no more
		q.unsent.Put(slot, true)
	}
	return next
}

// nextTurn is when a link next sends.
func (q *Queue) nextTurn(o *outlet) time.Duration {
	b := o.backlog
	switch {
	case o.sending:
		return 0
	case o.gap > o.role.Silence() && (b == nil || b.fresh() < waveBytes):
		return o.sentAt + o.gap
	case o.role == Free:
		return 0
	case o.role == Below:
		return o.sentAt + Below.Silence()
	case o.role == Exit && b != nil && b.due(o) >= waveBytes && mark.On("full-turns"):
		return 0
	case o.role == Exit:
		return o.sentAt + medium.WavePeriod
	case b != nil && !b.queues[freshSOS].empty():
		return 0
	case o.role == Backbone:
		return o.sentAt + time.Duration(float64(roadGap)*(1+q.medium.Density()/2))
	case b != nil && !b.queues[freshStatus].empty():
		return o.sentAt + freshGap
	case b != nil:
		return o.sentAt + medium.WavePeriod
	}
	return o.sentAt + controlGap
}

// due is the bytes of fresh messages that wait, unless their pace has held some back.
func (b *backlog) due(o *outlet) int {
	if o.statusAt > o.sentAt {
		return b.queues[freshSOS].bytes
	}
	return b.fresh()
}

// endWave follows the messages of a turn.
func (q *Queue) endWave(o *outlet) {
	if o.pulseOwed {
		o.pulseOwed, *o.buffer() = false, wire.AppendRecord(*o.buffer(), wire.TypePulse, []byte{wire.Pulse(o.promise)})
	}
}
