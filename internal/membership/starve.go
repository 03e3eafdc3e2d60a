package membership

import (
	"time"

	"floodlight.example/floodlight/internal/link"
	"floodlight.example/floodlight/internal/wire"
)

// Neighbours that pass on heartbeats and swallow messages look sound, and if they call themselves children
// their links are never spare. What gives them away is the beacons of the phones around, whose newest
// message keeps changing while the node gets nothing.

const (
	// It takes this many such beacons, over this long, to give up a link.
	starvedSigns = 3
	starvedAfter = 1500 * time.Millisecond
	// starvedFor is how long the node then keeps trying. The marks stand still once the traffic has ended.
	starvedFor = 30 * time.Second
)

// starving is the evidence that has gathered since the node last got a message.
type starving struct {
	signs int
	since time.Duration // the first of them, or zero
	scan  int           // the last that was enough to go on, were it not for the wait
}

// suspects reports whether the next scan is needed to watch the node's own piece, and so cannot be filtered.
func (v *Views) suspects() bool { return v.starving.scan == v.scans }

// noteFed takes the mark in a beacon that is about to replace p's last.
func (v *Views) noteFed(now time.Duration, p *peer, newest wire.Mark) {
	// A mark that stands still may be of a message that the node got long ago.
	if p.Newest == 0 || newest == p.Newest || p.apartSince != link.Never || !v.news.lacks(newest) {
		return
	}
	if v.starving.signs++; v.starving.since == 0 {
		v.starving.since = now
	}
}

// escape dials phones that are getting messages. Only in a crowd can the node close any link for that.
func (v *Views) escape(now time.Duration) {
	s := &v.starving
	if s.signs < starvedSigns {
		return
	}
	if now > s.since+starvedFor || v.up == 0 || !v.inCrowd() || !v.manyAhead() {
		*s = starving{}
		return
	}
	if s.scan = v.scans; now < s.since+starvedAfter {
		return
	}
	// By lot, since a liar can have the best of any other score.
	fed := func(p *peer) (float32, bool) {
		return v.rand.Float32(), v.scans-p.scan <= 2 && p.roomy() && p.failures <= 2 && v.news.lacks(p.Newest)
	}
	if v.free() == 0 && !v.dialling() && v.best(now, fed) != nil && !v.closeSpare(now) {
		v.Close(now, v.oldestLink())
	}
	v.dialBest(now, fed)
}

// manyAhead reports whether a third of the marks just heard are of messages that the node lacks, which a few liars cannot feign.
func (v *Views) manyAhead() bool {
	seen, ahead := 0, 0
	for i := range v.passive {
		if p := &v.passive[i]; v.scans-p.scan <= 1 && p.Newest != 0 {
			if seen++; v.news.lacks(p.Newest) {
				ahead++
			}
		}
	}
	return 3*ahead > seen
}

func (v *Views) oldestLink() link.Slot {
	oldest := link.None
	for s := range v.up.All() {
		if oldest == link.None || v.slots[s].since < v.slots[oldest].since {
			oldest = s
		}
	}
	return oldest
}
