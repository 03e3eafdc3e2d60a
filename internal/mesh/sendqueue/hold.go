package sendqueue

import (
	"time"

	"floodlight.example/floodlight/internal/mesh/link"
)

// Every frame wakes the neighbour, which costs it as much as checking a signature. So records that are in no
// hurry are held in the stream, until the link sends anyway or they are as much as the radio should take at once.

type holding struct {
	batched   link.Set
	gathering bool
	round, roundsTrip     time.Duration

	held link.Set // links with such records, which are in Queue.unsent only if they have others too
}

// MayBatch reports whether holding can gain anything. On a slow radio, one message fills a frame.
func (q *Queue) MayBatch() bool { return !q.slow() }

// SetGathering says whether the node reads its radio only now and then. It then hears late of what has left that.
func (q *Queue) SetGathering(on bool) { q.gathering = on }

// Gathering is what was last set.
func (q *Queue) Gathering() bool { return q.gathering }

// SetRound gives the time that the node may leave between two reads, if its neighbours have to allow for that, or else zero.
func (q *Queue) SetRound(round, trip time.Duration) { q.round, q.roundsTrip = round, trip }

// Round is what was last set.
func (q *Queue) Round() time.Duration { return q.round }

// AwaitsRadio reports whether some messages may be waiting only for the radio to say that it has room.
func (q *Queue) AwaitsRadio() bool {
	return q.waiting.Where(func(s link.Slot) bool { return q.outlets[s].inRadio >= q.rooms[freshStatus] }) != 0
}

// SetBatched names the links that get the messages of one Flush as one run of full frames, which takes longer on each hop.
func (q *Queue) SetBatched(links link.Set) { q.batched = links | q.throttledPeers }

// Hold runs write, and lets the records that it adds on some links wait, at most until a time.
func (q *Queue) Hold(links link.Set, until time.Duration, write func()) {
	links &^= q.unsent
	write()
	for slot := range (links & q.unsent).All() {
		if o := &q.outlets[slot]; o.unsent() < q.rooms[freshStatus] {
			if !o.held {
				o.held, o.heldUntil = true, until
			}
			o.heldUntil = min(o.heldUntil, until)
			q.unsent.Put(slot, false)
			q.held.Put(slot, true)
		}
	}
}

// Release sends what some links hold, at the next Flush.
func (q *Queue) Release(links link.Set) { q.unsent |= links & q.held }

// releaseDue releases the links whose time has come, and returns when the next one's does.
func (q *Queue) releaseDue(now time.Duration) (next time.Duration) {
	next = link.Never
	for slot := range (q.held &^ q.unsent).All() {
		if until := q.outlets[slot].heldUntil; now >= until {
			q.unsent.Put(slot, true)
		} else {
			next = min(next, until)
		}
	}
	return next
}
