package sendqueue

import (
	"time"

	"floodlight.example/floodlight/internal/mesh/link"
)

// Delays is how long the messages pushed to a link will take to leave it, at the rate that they have been leaving.
// How long the oldest has waited would say so only when it was too late.
type Delays struct {
	Fresh, Backlog time.Duration
	BacklogDue     time.Duration // its earliest deadline
}

// outflow measures how fast a link serves some classes while they wait.
type outflow struct {
	sent    int32 // bytes, since the last reading
	waiting bool  // at the last reading
	rate    float32
}

// read returns the time that the bytes now waiting will take. Until they have waited, it goes by a guess.
func (f *outflow) read(bytes int, elapsed, guess float64) time.Duration {
	const memory, longest = 1.0, 120.0 // seconds
	if f.waiting {
		f.rate += (float32(float64(f.sent)/elapsed) - f.rate) * float32(elapsed/(elapsed+memory))
	} else {
		f.rate = float32(guess)
	}
	f.sent, f.waiting = 0, bytes > 0
	return time.Duration(min(float64(bytes)/max(float64(f.rate), 1), longest) * float64(time.Second))
}

// Measure works out the delay of each link, and returns the worst among some. It should be called a few times a second under traffic.
func (q *Queue) Measure(now, elapsed time.Duration, links link.Set) Delays {
	const guessedShare = 0.25 // of the radio, that one link can count on
	const slowestBacklog = 8  // times the radio's own time: any slower, and it is being paced
	q.delays = Delays{BacklogDue: link.Never}
	for _, slot := range q.order {
		o := &q.outlets[slot]
		fresh, old, due := 0, 0, link.Never
		if b := o.backlog; b != nil {
			fresh, old, due = b.fresh(), b.spreading(), o.backlogDue()
		}
		o.late = q.Late(float64(old), due-now)
		o.delays = Delays{
			Fresh:      o.fresh.read(fresh, elapsed.Seconds(), guessedShare*q.rate),
			Backlog:    min(o.old.read(old, elapsed.Seconds(), guessedShare*q.rate), q.Airtime(old*slowestBacklog)),
			BacklogDue: due,
		}
		if links.Has(slot) {
			q.delays = Delays{max(q.delays.Fresh, o.delays.Fresh), max(q.delays.Backlog, o.delays.Backlog), min(q.delays.BacklogDue, due)}
		}
	}
	return q.delays
}

// Swamped is those of some links where so many SOS wait that the neighbour may get the next one sooner from another.
func (q *Queue) Swamped(links link.Set) link.Set {
	swampedAt := max(300*time.Millisecond, q.Airtime(24<<10)) // of the radio's time
	links &= q.waiting &^ q.bridges
	for slot := range links.All() {
		links.Put(slot, q.Airtime(q.outlets[slot].backlog.queues[freshSOS].bytes) >= swampedAt)
	}
	return links
}

// Delays is a link's delays at the last Measure.
func (q *Queue) Delays(slot link.Slot) Delays { return q.outlets[slot].delays }

// fresh is the bytes of fresh messages that wait to be pushed.
func (b *backlog) fresh() int { return b.queues[freshSOS].bytes + b.queues[freshStatus].bytes }

// spreading is the same for old ones.
func (b *backlog) spreading() int { return b.queues[oldSOS].bytes + b.queues[pushedBacklog].bytes }
