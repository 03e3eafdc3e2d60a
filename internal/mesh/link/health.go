package link

import "time"

// Before anything is measured, a link is assumed to be slow, so that a slow radio is not mistaken for a dead one.
const firstRoundTrip = 400 * time.Millisecond

// MaxRoundTrip is the longest that is believed.
const MaxRoundTrip = 3 * time.Second

// MaxGap is the longest silence that a peer may promise.
const MaxGap = 2500 * time.Millisecond

// Unwatched is the gap of an end that promises nothing, and wants no pulses. The radio will say if the link breaks.
const Unwatched = Never / 2

// Health notices a broken link long before the radio does. Each end promises the longest gap that it
// will leave between frames, and the two time the round trip on their heartbeats.
type Health struct {
	HeardAt   time.Duration
	Gap       time.Duration // the peer's promise
	RoundTrip time.Duration
	LeastTrip time.Duration // the quickest seen, when the radios had no queue

	measured    bool
	stamped     bool
	peerStamp   uint16
	peerStampAt time.Duration
}

// NewHealth is the health of a link that has just come up.
func NewHealth(now time.Duration) Health {
	return Health{HeardAt: now, Gap: MaxGap, RoundTrip: firstRoundTrip, LeastTrip: firstRoundTrip}
}

// Quickest is LeastTrip once that has been measured, and otherwise Never.
func (h *Health) Quickest() time.Duration {
	if !h.measured {
		return Never
	}
	return h.LeastTrip
}

// Overdue is how long ago the peer's next frame should have come. It is negative until then.
func (h *Health) Overdue(now time.Duration) time.Duration { return now - h.HeardAt - h.Gap }

// Clock rides on a heartbeat to time the link. Stamps are the sender's milliseconds, wrapped.
type Clock struct {
	Stamp  uint16
	Echo   uint16 // the last Stamp that the sender got
	HeldMs uint16 // one more than the time since it got that, or zero if it has none
}

func stamp(now time.Duration) uint16 { return uint16(now.Milliseconds()) }

// Clock is what to send now.
func (h *Health) Clock(now time.Duration) Clock {
	c := Clock{Stamp: stamp(now)}
	if held := now - h.peerStampAt; h.stamped && held < time.Minute {
		c.Echo, c.HeldMs = h.peerStamp, stamp(held)+1
	}
	return c
}

// Observe takes the peer's clock. Links keep order, so the peer has had every frame sent before the
// time returned, which is negative if the clock proves nothing.
func (h *Health) Observe(now time.Duration, c Clock) (receivedUntil time.Duration) {
	h.stamped, h.peerStamp, h.peerStampAt = true, c.Stamp, now
	if c.HeldMs == 0 {
		return -1
	}
	since := time.Duration(stamp(now)-c.Echo) * time.Millisecond
	sample := min(max(since-time.Duration(c.HeldMs-1)*time.Millisecond, time.Millisecond), MaxRoundTrip)
	switch {
	case !h.measured:
		h.RoundTrip, h.LeastTrip, h.measured = sample, sample, true
	case sample > h.RoundTrip: // quick to grow, because a low guess closes good links
		h.RoundTrip += (sample - h.RoundTrip) / 2
	default:
		h.RoundTrip += (sample - h.RoundTrip) / 4
	}
	h.LeastTrip = min(h.LeastTrip, sample)
	return now - since - time.Millisecond
}
