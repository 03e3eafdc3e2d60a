package sendqueue

import (
	"time"

	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/support/mark"
)

// throttledTrip is what the stops of a throttled node may add to a round trip. A smaller window would not cure them.
// Long rounds at both ends make that roundsTrip. A trunk has none, and its heartbeats must not wait behind so much.
const throttledTrip, roundsTrip = 700 * time.Millisecond, 1900 * time.Millisecond

type throttling struct {
	throttledPeers link.Set
	throttled      bool // the node itself
}

// SetThrottled says whether the node itself is.
func (q *Queue) SetThrottled(throttled bool) { q.throttled = throttled }

// Throttled is what was last set.
func (q *Queue) Throttled() bool { return q.throttled }

// SetThrottledPeers names the links whose neighbours are.
func (q *Queue) SetThrottledPeers(links link.Set) { q.throttledPeers = links }

// leeway is the part of a link's round trip that is no queue, since one of its ends is throttled or works in rounds.
func (q *Queue) leeway(slot link.Slot) time.Duration {
	if (q.round > 0 || q.roundPeers.Has(slot)) && mark.On("rounds-window") {
		return roundsTrip
	}
	if (q.throttled || q.throttledPeers.Has(slot)) && mark.On("throttled-window") {
		return throttledTrip
	}
	return 0
}

// Bare is a link's round trip without the long rounds at its ends. A wait of several trips would count them over and over.
func (q *Queue) Bare(slot link.Slot, trip time.Duration) time.Duration {
	const usualTrip = 60 * time.Millisecond
	if (q.round > 0 || q.roundPeers.Has(slot)) && !q.throttled && mark.On("bare-trips") {
		return min(trip, max(usualTrip, 2*q.Path(slot).Trips.Least()))
	}
	return trip
}

// sosPassesWindow reports whether an SOS may go although the link's window is full. A throttled node takes SOS out of turn,
// but answers probes in theirs, so its window may close on what it has long passed on.
func (q *Queue) sosPassesWindow(slot link.Slot) bool {
	const sosBytes = 64 << 10
	o := &q.outlets[slot]
	return q.leeway(slot) > 0 && !q.slow() && !o.path.Narrow() && o.window.unacked < o.window.size+sosBytes && mark.On("sos-passes-window")
}
