package sendqueue

import (
	"time"

	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/support/mark"
)

// A throttled node stands still for much of the time, and each frame that wakes it costs it as much as a few messages.
// So it asks each neighbour to gather its frames. Messages that it has asked for do not wait.

// throttledTrip is what the stops of such a node may add to a round trip. A smaller window would not cure them.
const throttledTrip = 700 * time.Millisecond

type gathering struct {
	gathered  link.Set // links whose neighbours have asked
	untold    link.Set // those whose next frame goes at once, since it promises the longer silence
	throttled bool     // the node itself
}

// SetThrottled says whether the node itself is.
func (q *Queue) SetThrottled(throttled bool) { q.throttled = throttled }

// Throttled is what was last set.
func (q *Queue) Throttled() bool { return q.throttled }

// Gather leaves some time between the frames that a link starts, after the next. Zero ends that.
func (q *Queue) Gather(slot link.Slot, apart time.Duration) {
	if o := &q.outlets[slot]; apart != o.apart {
		o.apart = apart
		q.gathered.Put(slot, apart > 0)
		q.untold.Put(slot, true)
		q.Release(link.Only(slot))
	}
}

// gather holds what those links are about to send, unless it is much, or the rest of a record.
func (q *Queue) gather(now time.Duration) {
	for slot := range (q.gathered & q.unsent &^ q.untold).All() {
		o := &q.outlets[slot]
		if until := o.sentAt + o.apart; now < until && o.whole && o.unsent() < q.rooms[freshStatus] && mark.On("gathered-frames") {
			o.held, o.heldUntil = true, until
			q.unsent.Put(slot, false)
			q.held.Put(slot, true)
		}
	}
	q.untold &^= q.unsent
}

// leeway is the part of a link's round trip that is no queue, since one of its ends is throttled.
func (q *Queue) leeway(slot link.Slot) time.Duration {
	if (q.throttled || q.gathered.Has(slot)) && mark.On("throttled-window") {
		return throttledTrip
	}
	return 0
}
