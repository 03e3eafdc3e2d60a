package link

import (
	"math"
	"time"
)

// A long round trip may be a long path, another program's queue, or a thin line. Only on the last does it grow with the
// bytes that are sent. So a survey times a bare probe, and then probes behind more and more padding. The neighbour says
// by its own clock when each came, which leaves out the way back and its queue.

const (
	// Each train has trainGrowth times the bytes of the last, within these. The greatest fits TCP's first window.
	leastTrain, mostTrain, trainGrowth = 500, 8000, 4
	// A train has shown the rate if it has added sureDelay, or leastDelay at the greatest size. Jitter adds less.
	sureDelay, leastDelay = 250 * time.Millisecond, 100 * time.Millisecond
	// Noise only adds time, so the quickest of sureTrains counts.
	sureTrains = 2
	// The first probe waits behind whatever has raised the doubt. A later one is bare enough behind bareBytes.
	// Where SOS leave it no such chance, the best of mostBare will do.
	bareBytes, leastBare, mostBare = 300, 2, 4
	// The rest after a survey doubles between these.
	leastRest, mostRest = time.Minute, 16 * time.Minute
	idleRest            = time.Hour
	// A survey that has taken longestSurvey is given up, or a neighbour that never answers would hold it open.
	longestSurvey = time.Minute
)

type survey struct {
	surveying  bool
	bare, sure uint8
	train      int // the padding ahead of the next probe
	base       Timing
	// The rate if only the padding was ahead of a probe, and if all that had not been acknowledged was.
	surest, quickest float64
	carried          float64       // just before it began
	waited           time.Duration // for the last answer, or so far for the next
	until, rest      time.Duration // of the survey, or of the rest after it
}

// Timing is what a probe has met.
type Timing struct {
	Trip  time.Duration
	Ahead int           // bytes that had not been acknowledged when it went
	Delay uint16        // the neighbour's milliseconds when it came, less the node's when it went
	Noise time.Duration // that shared air may have added, whatever was sent
}

// Surveying reports whether a survey is under way.
func (p *Path) Surveying() bool { return p.surveying }

// Surveyed reports whether any has begun.
func (p *Path) Surveyed() bool { return p.rest != 0 }

// Stale reports whether a narrow path is worth another survey, although nothing waits for it. If its rate is too low, status
// is being held back or left behind in vain. An idle one's last was long ago.
func (p *Path) Stale(now time.Duration) bool {
	return p.measured < wideRate || p.last > p.measured/6 || now >= p.until-p.rest+idleRest
}

// Found is the rate that the last survey has timed, narrow or not. It is zero if that was too quick to time.
func (p *Path) Found() float64 { return p.found }

// Agrees reports whether the last survey found about some rate, narrow or not.
func (p *Path) Agrees(rate float64) bool {
	return !p.surveying && p.found > rate/2 && p.found < 2*rate
}

// Doubt begins a survey, and reports whether it has. The caller then sends a timed probe.
func (p *Path) Doubt(now time.Duration) bool {
	if p.surveying || now < p.until {
		return false
	}
	p.survey = survey{surveying: true, carried: p.last, until: now + longestSurvey, rest: min(max(2*p.rest, leastRest), mostRest)}
	return true
}

// Review takes how long the link's oldest probe has gone unanswered, and gives up a survey that has got nowhere.
func (p *Path) Review(now, waited time.Duration) {
	if p.waited = max(p.waited, waited); p.surveying && now >= p.until {
		p.EndSurvey(now)
	}
}

// EndSurvey leaves the path as it was last known.
func (p *Path) EndSurvey(now time.Duration) { p.surveying, p.tried, p.until = false, true, now+p.rest }

// Timed takes the timing of a survey's last probe. While the survey goes on, it returns the padding to put ahead of the next.
func (p *Path) Timed(now time.Duration, t Timing) (padding int) {
	added := time.Duration(int16(t.Delay-p.base.Delay)) * time.Millisecond
	if p.waited = t.Trip; p.bare == 0 || added < 0 {
		p.base, added = t, 0
	}
	if p.train == 0 {
		if p.bare++; p.bare >= leastBare && t.Ahead <= bareBytes || p.bare == mostBare {
			p.train = leastTrain
		}
		return p.train
	}
	switch {
	case added >= t.Noise+sureDelay || added >= t.Noise+leastDelay && p.train == mostTrain:
		p.surest = max(p.surest, float64(p.train)/added.Seconds())
		p.quickest = max(p.quickest, float64(max(t.Ahead-p.base.Ahead, p.train))/added.Seconds())
		if p.sure++; p.sure == sureTrains {
			p.quickest = max(p.estimate(), p.carried) // other traffic can only have slowed the trains
			p.reviewThinness(p.quickest)
			p.conclude(now, p.quickest)
		}
	case p.train == mostTrain:
		p.conclude(now, p.Ceiling)
	default:
		p.train, p.sure, p.surest, p.quickest = min(p.train*trainGrowth, mostTrain), 0, 0, 0
	}
	return p.train
}

// estimate lies between the survey's two rates, which are far apart under load. So the last one stands if it can.
func (p *Path) estimate() float64 {
	if p.found == 0 {
		return math.Sqrt(p.surest * p.quickest)
	}
	return min(max(p.found, p.surest), p.quickest)
}

func (p *Path) conclude(now time.Duration, rate float64) {
	p.setMeasured(rate)
	p.found = p.quickest
	p.delivery = delivery{since: now}
	p.EndSurvey(now)
}
