package link

import (
	"cmp"
	"time"
)

const (
	// Before anything is measured, a link is assumed to be slow, so that a slow radio is not mistaken for a dead one.
	firstRoundTrip = 400 * time.Millisecond
	// MaxRoundTrip is the longest that is believed.
	MaxRoundTrip = 3 * time.Second
	// GrownTrip is the least round trip that can be a path's own, although it had been far shorter.
	GrownTrip = time.Second
	// A delay is another program's queue, or a longer path, once a small window has not cured it for foreignAfter.
	foreignAfter = 3 * time.Second
)

// Trips is all that is known of a link's round trip. Heartbeats time it at all times, and leave out how long the neighbour
// held them. Acknowledgements time it only under load, but at once. The zero Trips has had neither.
type Trips struct {
	mean, least time.Duration // by heartbeats
	floor       time.Duration // by both, from the first acknowledgement on

	foreign time.Duration // the least since another program's queue was found, or zero
	grown   time.Duration // see NoteIdle, or zero
	// When a small window began to be too much, or zero, and the least round trip since.
	stuckAt, stuck time.Duration
}

// Beat takes a heartbeat's round trip.
func (t *Trips) Beat(sample time.Duration) {
	switch {
	case t.mean == 0:
		t.mean, t.least = sample, sample
	case sample > t.mean: // quick to grow, because a low guess closes good links
		t.mean += (sample - t.mean) / 2
	default:
		t.mean += (sample - t.mean) / 4
	}
	t.least = min(t.least, sample)
}

// Mean is the present round trip, or a guess at it.
func (t *Trips) Mean() time.Duration { return cmp.Or(t.mean, firstRoundTrip) }

// Least is the round trip when the radios have no queue, or a guess at it.
func (t *Trips) Least() time.Duration { return cmp.Or(t.least, firstRoundTrip) }

// Quickest is the same, with Never in the place of a guess.
func (t *Trips) Quickest() time.Duration { return cmp.Or(t.least, Never) }

// Acked takes a probe's round trip.
func (t *Trips) Acked(trip time.Duration) {
	t.floor = min(cmp.Or(t.floor, trip), trip, t.Quickest())
	t.noteGrown(min(t.grown, trip))
}

// Floor is the least that an acknowledgement can take. It is zero until the first has come.
func (t *Trips) Floor() time.Duration { return t.floor }

// Unloaded is that, or what an idle link has since grown to.
func (t *Trips) Unloaded() time.Duration { return max(t.floor, t.grown) }

// Base is the round trip that the link would have with nothing of this node's on it.
func (t *Trips) Base() time.Duration { return max(t.Unloaded(), t.foreign) }

// NoteIdle says that the link is idle, and so has no probes to show that its path has grown long. Its next burst would take
// that for a queue of its own, and the gauge for a slow radio.
func (t *Trips) NoteIdle() { t.noteGrown(t.Mean()) }

func (t *Trips) noteGrown(trip time.Duration) {
	if t.grown = 0; trip >= max(GrownTrip, 2*t.floor) {
		t.grown = trip
	}
}

// WatchForeign takes a probe's round trip, and whether it is too long in a way that the node can do no more about.
// It reports whether Base has just taken that in.
func (t *Trips) WatchForeign(now, trip time.Duration, stuck bool) (found bool) {
	t.foreign, t.stuck = min(t.foreign, trip), min(t.stuck, trip)
	switch {
	case !stuck:
		t.stuckAt = 0
	case t.stuckAt == 0:
		t.stuckAt, t.stuck = now, trip
	case now >= t.stuckAt+foreignAfter:
		t.foreign, t.stuckAt, found = t.stuck, 0, true
	}
	return found
}

// Explain drops what Base has taken in, since a narrow path was the cause.
func (t *Trips) Explain() { t.foreign, t.grown = 0, 0 }
