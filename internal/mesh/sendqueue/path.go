package sendqueue

import (
	"maps"
	"time"

	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/internal/support/mark"
	"floodlight.example/floodlight/radio"
)

// Each link has a link.Path, which takes it to be as fast as its medium until there is cause for doubt. A survey then
// measures it. The cause is a round trip that neither radio, nor the air, explains.

const (
	// A least round trip of longPath may be the time that a thin line takes over the probe itself. So may a first of longStart.
	longPath, longStart = 100 * time.Millisecond, 250 * time.Millisecond
	// doubtedWindow is what such a link starts with. It takes 13 s at 10 kbit/s.
	doubtedWindow = 16 << 10
	// A path is jammed by a queue of jammedFor beyond what its window allows for.
	jammedFor = 500 * time.Millisecond
	// In a crowd a path is doubted only for outlierTimes the quickest round trip, and under someCrowding.
	outlierTimes, someCrowding = 16, 0.1
	// The air may fill during a survey. One frame's wait then differs from the next's by up to noisePrices times its price.
	noisePrices = 4
	// A narrow path is surveyed again when waitingForSurvey messages could gain by that, or its figure is stale.
	waitingForSurvey = 4
	// On a narrow path a search's answers go behind SOS, but for one round in each answerEvery, lest the neighbour give the link up.
	answerEvery = 10 * time.Second
)

// surveyor is a link's part in that.
type surveyor struct {
	path      link.Path
	holding   bool // status waits for the survey's end
	answerAt  time.Duration
	answerDue bool
	answered  bool // since the last tick
}

// Path is what a link can carry. Only the queue changes it.
func (q *Queue) Path(slot link.Slot) *link.Path { return &q.outlets[slot].path }

// Timeout is how much longer than on a wide path a link's answer may take.
func (q *Queue) Timeout(slot link.Slot) time.Duration { return q.Path(slot).Timeout(leastWindow) }

// LinkAirtime is how long a link's path takes over some bytes.
func (q *Queue) LinkAirtime(slot link.Slot, bytes int) time.Duration {
	return q.Path(slot).Airtime(bytes)
}

// PeerRate is what a neighbour on the main medium says of its own radio, or zero.
func (q *Queue) PeerRate(slot link.Slot) float64 { return q.Path(slot).Claimed }

// SetPeerRate takes that word. A window that was guessed for a faster radio is guessed again.
func (q *Queue) SetPeerRate(slot link.Slot, rate float64) {
	if q.elsewhere.Has(slot) {
		return
	}
	o := &q.outlets[slot]
	was := o.path.Rate()
	if o.path.Claimed = rate; o.path.Rate() < was/2 {
		o.window.size = min(o.window.size, q.guessWindow(slot))
	}
}

// RecallPath starts a new link at the rate of a narrow path that led to the same neighbour.
func (q *Queue) RecallPath(slot link.Slot, rate float64) {
	o := &q.outlets[slot]
	o.path.Recall(rate)
	o.window.size = min(o.window.size, q.guessWindow(slot))
}

// ReviewPath runs a link's timers, at a tick. leastTrip is its least round trip once that is settled, and zero until then.
func (q *Queue) ReviewPath(now time.Duration, slot link.Slot, leastTrip time.Duration) {
	o := &q.outlets[slot]
	var waited time.Duration
	if o.window.probes.Len() > 0 {
		waited = now - o.window.probes.At(0).at
	}
	if (o.path.Trips.Floor() == 0 || o.path.Untried() && waited >= jammedFor) && q.unexplained(slot, waited, longStart) {
		q.doubtStart(now, slot)
	}
	if o.path.Review(now, waited); o.holding && !o.path.Surveying() {
		o.holding = false
		q.ready.Put(slot, true)
	}
	if o.answered {
		o.answerAt, o.answered = now+answerEvery, false
	}
	o.answerDue = now >= o.answerAt
	stale := o.path.Narrow() && (!o.path.Surveyed() || q.Queued(slot) >= waitingForSurvey || o.path.Stale(now))
	if stale || !o.path.Surveyed() && (q.elsewhere.Has(slot) || q.unexplained(slot, leastTrip, longPath)) {
		q.Doubt(now, slot)
	}
}

// doubtStart follows a long wait for a link's first answer.
func (q *Queue) doubtStart(now time.Duration, slot link.Slot) {
	w := &q.outlets[slot].window
	w.size = min(w.size, doubtedWindow)
	q.Doubt(now, slot)
}

// unexplained reports whether a round trip is longer, by some time, than the radios' own queues or the air can make it.
// A crowd may share its air, and be slow to find that out. But all of a node's links then wait alike.
func (q *Queue) unexplained(slot link.Slot, trip, by time.Duration) bool {
	switch air := q.medium; {
	case trip < by+q.LinkAirtime(slot, radio.QueueBytes):
		return false
	case q.elsewhere.Has(slot):
		return true
	default:
		return !air.Slow() && (!air.InCrowd() || air.Spacing() == 0 && air.Crowding() < someCrowding && trip >= outlierTimes*q.quickestTrip)
	}
}

// SetQuickestTrip gives the present round trip of the node's quickest link.
func (q *Queue) SetQuickestTrip(trip time.Duration) { q.quickestTrip = trip }

// Doubt surveys a link's path, unless that has lately been done.
func (q *Queue) Doubt(now time.Duration, slot link.Slot) {
	if q.leeway(slot) > 0 && !q.Path(slot).Narrow() { // the stops of a throttled end would pass for a narrow path
		return
	}
	if mark.On("surveys") && q.Path(slot).Doubt(now) {
		q.sendTimed(now, slot, 0)
	}
}

func (q *Queue) sendTimed(now time.Duration, slot link.Slot, padding int) {
	o := &q.outlets[slot]
	q.pad(slot, padding)
	q.sendProbe(slot, probe{at: now, timed: true})
	o.sending = true // its turn must not add to its time
	q.unsent.Put(slot, true)
}

// watchPath takes a probe's answer, and the round trip that the link's window aims at.
func (q *Queue) watchPath(now time.Duration, slot link.Slot, p probe, ack wire.Ack, allowed time.Duration) {
	o, trip := &q.outlets[slot], now-p.at
	o.path.Delivered(now, int(p.bytes))
	jammed := q.unexplained(slot, trip, allowed+jammedFor)
	if int(p.ahead) >= leastWindow && trip < longPath {
		o.path.Trust()
	}
	switch {
	case !p.timed || !o.path.Surveying():
		if jammed {
			q.Doubt(now, slot)
		}
	case !ack.Timed, q.leeway(slot) > 0 && !o.path.Narrow():
		o.path.EndSurvey(now)
	default:
		timing := link.Timing{Trip: trip, Ahead: int(p.ahead), Delay: ack.Clock - uint16(p.at.Milliseconds())}
		if !q.elsewhere.Has(slot) && mark.On("air-is-no-line") {
			timing.Noise = noisePrices * q.medium.Spacing()
		}
		padding := o.path.Timed(now, timing)
		switch {
		case o.path.Surveying():
			q.sendTimed(now, slot, padding)
		case o.path.Narrow():
			o.window.size = min(o.window.size, q.guessWindow(slot))
			o.path.Trips.Explain()
		case !o.holding:
			o.window.size = max(o.window.size, q.guessWindow(slot))
		}
	}
	o.holding = o.path.Surveying() && (o.holding || jammed || o.path.Narrow())
}

// mayAnswer reports whether a narrow path has room for more of a search.
func (o *outlet) mayAnswer() bool {
	sosWaits := o.backlog != nil && !o.backlog.queues[freshSOS].empty()
	return o.answerDue || !sosWaits && !o.holding && o.window.open(freshStatus)
}

// Thin is the links that carry SOS alone.
func (q *Queue) Thin() link.Set { return q.thin }

// SetThin changes that for one link. The status that waits for a thin one is left to a later search.
func (q *Queue) SetThin(slot link.Slot, thin bool) {
	if q.thin.Put(slot, thin); thin && q.waiting.Has(slot) {
		maps.DeleteFunc(q.outlets[slot].backlog.queued, func(key message.Key, _ bool) bool { return key.Kind() == message.Status })
		q.ready.Put(slot, true)
	}
}

// Carries reports whether a link takes messages of some kind.
func (q *Queue) Carries(slot link.Slot, kind message.Kind) bool {
	return kind == message.SOS || !q.thin.Has(slot)
}

// Waiting is the bytes of fresh messages that wait to be pushed on a link, and whether any old ones wait too.
func (q *Queue) Waiting(slot link.Slot) (fresh int, old bool) {
	b := q.outlets[slot].backlog
	if b == nil {
		return 0, false
	}
	return b.fresh(), !b.queues[oldSOS].empty() || !b.queues[wantedBacklog].empty() || !b.queues[pushedBacklog].empty()
}
