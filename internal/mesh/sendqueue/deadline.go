package sendqueue

import (
	"time"

	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/wire"
)

// An old message is held back only while its deadline is safe: while all that waits with it could still go at
// sureShare of the radio, with spareTime left for the hops after. Otherwise its link is in a hurry, and old
// messages share it with fresh status. journal/design/deadlines.md has the figures.
const sureShare, spareTime = 0.25, 20 * time.Second

// Absence is the last time that a phone was off, paused or out of all range. The zero Absence is none.
type Absence struct {
	End  time.Duration
	Real bool
}

// Missed reports whether a message was sent before the phone came back. It is then backlog to that phone.
func (a Absence) Missed(born time.Duration) bool { return a.Real && born < a.End }

// Due is the deadline for what the phone has missed, or link.Never once that has passed.
func (a Absence) Due(now time.Duration) time.Duration {
	if due := a.End + wire.BacklogFor; a.Real && now < due {
		return due
	}
	return link.Never
}

// SetBack takes a neighbour's word of when it came back.
func (q *Queue) SetBack(slot link.Slot, at time.Duration) {
	q.outlets[slot].Absence = Absence{at, true}
}

// MissedBy is those of some links whose neighbours missed a message.
func (q *Queue) MissedBy(links link.Set, born time.Duration) link.Set {
	for slot := range links.All() {
		links.Put(slot, q.outlets[slot].Missed(born))
	}
	return links
}

// Late reports whether some bytes of old messages are short of time.
func (q *Queue) Late(bytes float64, left time.Duration) bool {
	return bytes > 0 && bytes/(sureShare*q.rate) > (left-spareTime).Seconds()
}

// backlogDue is the earliest deadline of the old messages that wait to be pushed on a link.
func (o *outlet) backlogDue() time.Duration {
	due := link.Never
	for _, c := range [...]class{oldSOS, pushedBacklog} {
		for i := range o.backlog.queues[c].lanes {
			if e := &o.backlog.queues[c].lanes[i].heap[0]; !e.asked() {
				due = min(due, e.Born+wire.MaxAge)
			}
		}
	}
	return due
}

// BackAt is when a neighbour came back from an absence, or link.Never if what it missed or brought is past its deadline.
func (q *Queue) BackAt(now time.Duration, slot link.Slot) time.Duration {
	if a := q.outlets[slot].Absence; a.Due(now) != link.Never {
		return a.End
	}
	return link.Never
}

// LatePushes is the links whose old pushes are short of time, as of the last Measure.
func (q *Queue) LatePushes() (links link.Set) {
	for _, slot := range q.order {
		links.Put(slot, q.outlets[slot].late)
	}
	return links
}

// Hurry says which links are in a hurry.
func (q *Queue) Hurry(links link.Set) {
	for _, slot := range q.order {
		q.outlets[slot].hurried = links.Has(slot)
	}
}
