package link

import (
	"cmp"
	"math"
	"time"

	"floodlight.example/floodlight/internal/support/mark"
	"floodlight.example/floodlight/radio"
)

const (
	// narrowShare is the part of its medium under which a path is the cause, and not the other links that share that.
	narrowShare = 1.0 / 16
	// queueFor is what a narrow path's least window adds to an SOS. It covers a turn each way, and the way back's own queue.
	queueFor = 2 * time.Second
	// leastBytes is a short message and its upkeep.
	leastBytes = 400
	// firstBytes is the window of an untried path. It takes under a second at 10 kbit/s.
	firstBytes = 1000
	// frameBytes is about what a frame costs on a TCP path, with its acknowledgement.
	frameBytes = 150
	// Upkeep takes one part in upkeepAirtimes of a narrow path.
	upkeepAirtimes = 10
	// One frame in turnBytes keeps their cost under a third of the path.
	turnBytes, longestTurn = 500, 2 * time.Second
	// A neighbour can make its path seem as slow as it likes. So no time that follows from its word is over
	// mostClaimed, and none that follows from its timings is over mostMeasured.
	mostClaimed, mostMeasured = time.Second, 8 * time.Second
	// The tree goes round a path by a hop for each costStep times that it is slower than the radio, up to steepCost.
	// After that each halving adds halvingCost.
	costStep, steepCost, halvingCost = 4, 32, 4
)

// Path is what one link can carry towards the neighbour. Rates are in bytes a second, and zero is unknown.
// journal/design/paths.md has the trials.
type Path struct {
	Medium  radio.MediumID
	Ceiling float64 // the medium's rate
	Claimed float64 // by the neighbour, for its own end
	Trips   Trips
	Routed  bool // see radio.Medium

	Marked        bool // as thin, by the operator
	TheirThinness Thinness
	Distant       bool // it leads to another site, and may be paid for by the byte

	tried    bool
	tooThin  bool
	found    float64
	measured float64 // zero unless that is far under the others
	survey
	delivery
}

// Rate is the least that is known of the path.
func (p *Path) Rate() float64 {
	if p.Narrow() {
		return p.measured
	}
	return p.told()
}

func (p *Path) told() float64 { return min(p.Ceiling, cmp.Or(p.Claimed, p.Ceiling)) }

// Narrow reports whether the path has been measured, and is far slower than the radios at its ends.
func (p *Path) Narrow() bool { return p.measured > 0 && p.measured < narrowShare*p.told() }

// TrialFor is time enough for a line of 4 kbit/s to pass the first window of each end.
const TrialFor = 20 * time.Second

// Untried reports whether the path may be a slow line. A router's first round trips say nothing of that, and what is
// put into its queue cannot be taken back. So such a path is loaded a little at a time, until a survey has ended.
func (p *Path) Untried() bool { return p.Routed && !p.tried && mark.On("untried-paths") }

// Trust says that the path has carried a load with no delay, or has lasted TrialFor, and so needs no survey.
func (p *Path) Trust() { p.tried = true }

// NarrowRate is the rate of such a path, and zero for any other.
func (p *Path) NarrowRate() float64 {
	if !p.Narrow() {
		return 0
	}
	return p.Rate()
}

// Airtime is how long the path takes over some bytes, as far as that is believable.
func (p *Path) Airtime(bytes int) time.Duration {
	at := func(rate float64) time.Duration { return time.Duration(float64(bytes) / rate * float64(time.Second)) }
	most := mostClaimed
	if p.Narrow() {
		most = mostMeasured
	}
	return max(at(p.Ceiling), min(at(p.Rate()), most))
}

// Window is the fewest unacknowledged bytes that the link is held to, given what that is on other paths.
func (p *Path) Window(usual int) int {
	if p.Untried() {
		usual = firstBytes
	}
	if !p.Narrow() {
		return usual
	}
	return min(max(int(p.Rate()*queueFor.Seconds()), leastBytes), usual)
}

// Turn is the time to leave between frames, so that they are worth their cost, and do not spoil a survey.
func (p *Path) Turn() (turn time.Duration) {
	if p.Narrow() {
		turn = p.Airtime(turnBytes)
	}
	if p.surveying {
		turn = max(turn, p.waited/2)
	}
	return min(turn, longestTurn)
}

// Timeout is how much longer than on other paths an answer may take: a full window and a turn, each way.
func (p *Path) Timeout(usualWindow int) time.Duration {
	if !p.Narrow() {
		return 0
	}
	return min(2*(p.Airtime(p.Window(usualWindow))+p.Turn()), mostMeasured)
}

// Cost is the hops by which it is worth going round the path, on a radio of some rate.
func (p *Path) Cost(radioRate float64) (hops float64) {
	if p.Narrow() {
		hops = radioRate / p.Rate() / costStep
		hops = min(hops, steepCost) + halvingCost*math.Log2(max(hops/steepCost, 1))
	}
	if p.Thin() {
		hops = max(hops, steepCost) + thinCost
	}
	return hops
}

// Line reports whether the path's bytes are too few, or too dear, for upkeep that nothing calls for.
func (p *Path) Line() bool { return p.Narrow() || p.Distant || p.Thin() }

// Period is how often the path can afford a frame of upkeep with so many bytes, or zero if its medium alone decides that.
func (p *Path) Period(bytes int) time.Duration {
	if !p.Narrow() {
		return 0
	}
	return upkeepAirtimes * p.Airtime(bytes+frameBytes)
}

// Recall starts from the rate of an earlier link to the same neighbour, until a survey has ended.
func (p *Path) Recall(rate float64) {
	p.tooThin = rate < thinRate
	p.setMeasured(rate)
}

// setMeasured takes what a survey or the traffic has shown.
func (p *Path) setMeasured(rate float64) {
	if p.measured = rate; rate >= narrowShare*p.told() {
		p.measured = 0
	}
	p.tooThin = p.tooThin && p.measured > 0 && p.measured < wideRate
}

// delivery sums what the neighbour has acknowledged. Acknowledgements bunch, so it takes several windows' time.
type delivery struct {
	since time.Duration
	bytes int
	last  float64 // bytes a second, in the last period
}

// Delivered takes an acknowledgement. A path that carries more than it was measured at is faster than that.
func (p *Path) Delivered(now time.Duration, bytes int) {
	const period, bunching = 8 * time.Second, 1.25
	p.bytes += bytes
	rate := float64(p.bytes) / max(now-p.since, period).Seconds()
	if p.Narrow() && rate > bunching*p.measured {
		p.setMeasured(rate)
	}
	if now >= p.since+period {
		p.delivery = delivery{since: now, last: rate}
	}
}
