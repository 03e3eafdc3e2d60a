package sendqueue

import (
	"time"

	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/support/mark"
)

// throttledTrip is what the stops of a throttled node may add to a round trip. A smaller window would not cure them.
const throttledTrip = 700 * time.Millisecond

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

// leeway is the part of a link's round trip that is no queue, since one of its ends is throttled.
func (q *Queue) leeway(slot link.Slot) time.Duration {
	if (q.throttled || q.round > 0 || q.throttledPeers.Has(slot)) && mark.On("throttled-window") {
		return throttledTrip + q.roundsTrip
	}
	return 0
}

// sosPassesWindow reports whether an SOS may go although the link's window is full. A throttled node takes SOS out of turn,
// but answers probes in theirs, so its window may close on what it has long passed on.
func (q *Queue) sosPassesWindow(slot link.Slot) bool {
	const sosBytes = 64 << 10
	o := &q.outlets[slot]
	return q.leeway(slot) > 0 && !q.slow() && !o.path.Narrow() && o.window.unacked < o.window.size+sosBytes && mark.On("sos-passes-window")
}
