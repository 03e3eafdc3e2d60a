package link

import "time"

// MaxGap is the longest silence that a peer may promise.
const MaxGap = 2500 * time.Millisecond

// Unwatched is the gap of an end that promises nothing, and wants no pulses. The radio will say if the link breaks.
const Unwatched = Never / 2

// Health notices a broken link long before the radio does. Each end promises the longest gap that it
// will leave between frames, and the two time the round trip on their heartbeats.
type Health struct {
	HeardAt time.Duration
	Gap     time.Duration // the peer's promise

	stamped     bool
	peerStamp   uint16
	peerStampAt time.Duration
}

// NewHealth is the health of a link that has just come up.
func NewHealth(now time.Duration) Health {
	return Health{HeardAt: now, Gap: MaxGap}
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

// Observe takes the peer's clock, and times the link by it. Links keep order, so the peer has had every frame sent before the
// time returned, which is negative if the clock proves nothing.
func (h *Health) Observe(now time.Duration, c Clock, trips *Trips) (receivedUntil time.Duration) {
	h.stamped, h.peerStamp, h.peerStampAt = true, c.Stamp, now
	if c.HeldMs == 0 {
		return -1
	}
	since := time.Duration(stamp(now)-c.Echo) * time.Millisecond
	trips.Beat(min(max(since-time.Duration(c.HeldMs-1)*time.Millisecond, time.Millisecond), MaxRoundTrip))
	return now - since - time.Millisecond
}
