package sendqueue

import (
	"cmp"
	"time"

	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/support/mark"
)

// maxQueued bounds the entries on one link.
const maxQueued = 1 << 15

// backlog is the part of a link's state that exists only while messages wait.
//
// It is a start-time fair queue. Each class has a clock that runs by the bytes it sends over its weight, and the
// earliest goes next. A class that was idle starts from the link's clock, so it goes at once and has saved nothing up.
type backlog struct {
	queues [classes]fairQueue
	starts [classes]int64
	clock  int64
	queued map[message.Key]bool // true if asked for; a key that has left this is skipped when its turn comes
	count  int
}

// Cancel takes a message out of a link's queue, because the neighbour turns out to have it.
func (q *Queue) Cancel(slot link.Slot, key message.Key) {
	if q.waiting.Has(slot) {
		delete(q.outlets[slot].backlog.queued, key)
	}
}

// Withdraw takes the pushes of one kind out of a link's queue, fresh ones or old, and passes each to announce instead.
func (q *Queue) Withdraw(slot link.Slot, kind message.Kind, fresh bool, announce func(key message.Key)) {
	b, c := q.outlets[slot].backlog, pushedBacklog
	switch sos := kind == message.SOS; {
	case fresh && sos:
		c = freshSOS
	case fresh:
		c = freshStatus
	case sos:
		c = oldSOS
	}
	if b == nil {
		return
	}
	var kept fairQueue
	for !b.queues[c].empty() {
		switch e := b.queues[c].pop(); {
		case e.asked():
			kept.push(e)
		case b.queued[e.key]: // the neighbour has asked for it too, and will not ask again
			b.count--
		case b.leave(e):
			announce(e.key)
		}
	}
	b.queues[c] = kept
	q.ready.Put(slot, true)
}

// leave accounts for an entry that has been popped for good, and reports whether it was still wanted.
func (b *backlog) leave(e entry) bool {
	_, wanted := b.queued[e.key]
	delete(b.queued, e.key)
	b.count--
	return wanted
}

func (q *Queue) enqueue(slot link.Slot, c class, e entry) {
	o := &q.outlets[slot]
	if o.backlog == nil {
		o.backlog = &backlog{queued: map[message.Key]bool{}}
	}
	if o.backlog.count >= maxQueued {
		q.node.Overflowed(slot)
		return
	}
	o.backlog.count++
	o.backlog.queued[e.key] = o.backlog.queued[e.key] || e.asked()
	o.backlog.queues[c].push(e)
	q.waiting.Put(slot, true)
	q.ready.Put(slot, true)
}

// drain moves messages from a link's queues to its stream, while the link has room for them.
func (q *Queue) drain(now time.Duration, slot link.Slot) {
	o := &q.outlets[slot]
	b := o.backlog
	for b.count > 0 {
		c, ok := q.pick(now, slot)
		if !ok {
			return
		}
		if c == freshStatus && q.medium.Slow() {
			if mark.On("missed-first") {
				b.queues[c].favourAsked()
			}
		}
		e := b.queues[c].pop()
		if !b.leave(e) {
			continue
		}
		if m := q.node.Get(e.key); m != nil {
			b.clock = max(b.clock, b.starts[c])
			b.starts[c] = b.clock + int64(q.sizeOn(o, m))*weights[freshSOS]/mark.Or("class-weights", o.weight(c), weights[freshSOS])
			q.write(now, slot, c, m, &e)
			if e.from == link.None || e.from == slot {
				q.node.Sent(now, slot, e.key)
			}
		} else {
			q.node.NotSent(slot, e.key)
		}
	}
	o.backlog = nil
	q.waiting.Put(slot, false)
}

// pick chooses the class whose turn it is, if the link has room for the most urgent that waits.
func (q *Queue) pick(now time.Duration, slot link.Slot) (class, bool) {
	o := &q.outlets[slot]
	b, next := o.backlog, classes
	for c := range classes {
		if b.queues[c].empty() {
			continue
		}
		if o.role != Free && !c.fresh() {
			b.queues[c].favourEarliest()
		}
		// A message that was asked for has not been read yet, and is probably like the last.
		bytes := cmp.Or(int(b.queues[c].peek().bytes), o.lastBytes, message.TypicalBytes)
		switch due, earliest := q.paceAt(now, o, c, b.queues[c].peek(), bytes); {
		case now < earliest:
			q.earlyAt, q.due = min(q.earlyAt, earliest), min(q.due, due)
		case next == classes && !q.hasRoom(now, slot, c, bytes):
			o.sending = true
			return 0, false
		case next == classes || max(b.starts[c], b.clock) < max(b.starts[next], b.clock):
			next = c
		}
	}
	return next, next != classes
}
