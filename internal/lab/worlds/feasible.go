package worlds

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"floodlight.example/floodlight/internal/lab/judge"
	"floodlight.example/floodlight/internal/lab/scenario"
	"floodlight.example/floodlight/internal/mesh/message"
)

// The numbers in the rule. They come from the promise and the radio, and from no protocol's results.
const (
	leastCopies = 3  // one in and two out is the least that a branching tree asks of a radio
	mostCopies  = 10 // under overload: no one phone may hold the mesh to less than a tenth of a radio
	floorLimitS = 15 // for three times the floor
	// Bad luck is as many failed dials in a row as happen once in this many dials.
	badLuckOdds = 1e5
	// A turn is a dial, then three round trips to find the difference and fetch it.
	hopsPerTurn = 6
	// A chance break on a sole link stalls all that crosses it. The mean stall on any path stays under
	// this, so that several long ones on one path are very rare.
	meanStallLimitS = 1
	repairLimitS    = 20 // for a silent break, a scan and bad luck together
)

// Feasible says why no protocol could be relied on to carry all of a small world's sends in time, or
// returns nil. It looks at the world alone. For every steady component that the promise covers, it
// draws up one plan (a spanning tree, whose overfull phones take turns) and checks that the plan
// fits the radio. docs/engineer/scenarios.md states the rule.
func Feasible(world *scenario.Scenario) error { return newSurvey(world).check(world.Sends) }

// survey holds the plans, which stay the same when all radios are slowed alike.
type survey struct {
	world *scenario.Scenario
	plans []*plan
	crowd int // the most neighbours that a phone has
}

func newSurvey(world *scenario.Scenario) *survey {
	s := &survey{world: world}
	var last [][]int
	for _, neighbours := range judge.SteadyGraphs(world, judge.Steady) {
		if !slices.EqualFunc(neighbours, last, slices.Equal) {
			s.plans, last = append(s.plans, newPlans(world.Phones, slowness(world), neighbours)...), neighbours
		}
		for _, near := range neighbours {
			s.crowd = max(s.crowd, len(near))
		}
	}
	return s
}

func fastestMbitS(world *scenario.Scenario) (fastest float64) {
	for phone := range world.Phones {
		fastest = max(fastest, world.MbitS(phone))
	}
	return fastest
}

// slowness is how many times slower than the fastest each phone's radio is.
func slowness(world *scenario.Scenario) []float64 {
	fastest, times := fastestMbitS(world), make([]float64, len(world.Phones))
	for phone := range times {
		times[phone] = fastest / world.MbitS(phone)
	}
	return times
}

// physics is what a world's fastest radio costs. Links between positions are all taken to be at the edge.
type physics struct {
	*scenario.Radio
	loss, mbitS       float64
	waitS, largestS   float64 // a hop apart from airtime, and the airtime of the largest message
	turnS             float64
	badLuckS, repairS float64
	scanS             float64
}

func newPhysics(world *scenario.Scenario) physics {
	r, stallS, stallEveryS := &world.Radio, world.Processor.StallS, world.Processor.StallEveryS
	// A link may stand idle while either end stalls.
	p := physics{Radio: r, loss: max(r.LossNear, r.LossEdge), mbitS: fastestMbitS(world) * max(1-2*stallS/stallEveryS, 0)}
	if world.Contacts != nil {
		p.loss = r.Loss(r.RangeM / 2)
	}
	largest := 1
	for _, send := range world.Sends {
		largest = max(largest, send.Bytes)
	}
	hopS := r.HopS() + stallS*stallS/stallEveryS // twice the mean wait for a stalled phone
	p.waitS, p.largestS = hopS+p.frames(largest)*p.loss/(1-p.loss)*r.RetryMS/1000, p.airtimeS(largest)
	p.scanS = r.ScanS/(1-p.loss) + r.BeaconUpdateS
	// A dial also fails if its address has changed since the scan, or a stall outlasts the time to answer.
	dialS, missed := (r.DialS[0]+r.DialS[1])/2, max(stallS-r.DialS[0]/2, 0)/stallEveryS
	if r.AddressRotationS > 0 {
		missed += p.scanS / r.AddressRotationS
	}
	failure := r.DialFailure + (1-r.DialFailure)*min(missed, 1)
	p.turnS = dialS/(1-failure) + hopsPerTurn*hopS
	p.badLuckS = dialS*unluckyTries(failure) + stallS
	p.repairS = r.LinkTimeoutS + p.scanS + p.turnS
	return p
}

// unluckyTries is how many tries something takes with bad luck, if this share of them fail.
func unluckyTries(failure float64) float64 {
	return max(1, math.Log(badLuckOdds)/math.Abs(math.Log(failure)))
}

func (p physics) frames(bodyBytes int) float64 {
	return math.Ceil(float64(bodyBytes+message.OverheadBytes) / float64(p.FrameBytes))
}

// airtimeS is what one copy of a message takes from one radio, retries included.
func (p physics) airtimeS(bodyBytes int) float64 {
	bytes := float64(bodyBytes+message.OverheadBytes) + p.frames(bodyBytes)*float64(p.FrameOverheadBytes)
	return bytes * 8 / (1 - p.loss) / (p.mbitS * 1e6)
}

// burden is the airtime of all sends, and the longest queue that they make, at a radio that carries
// this many copies of each.
func (p physics) burden(sends []scenario.Send, copies float64) (historyS, queueS float64) {
	waitingS, lastS := 0.0, 0.0
	for _, send := range sends {
		cost := copies * p.airtimeS(send.Bytes)
		waitingS, lastS = max(0, waitingS-(send.At.Seconds()-lastS))+cost, send.At.Seconds()
		historyS, queueS = historyS+cost, max(queueS, waitingS)
	}
	return historyS, queueS
}

// copies is the most that the plans ask of one radio, as copies through the fastest.
func (s *survey) copies() float64 {
	copies := float64(leastCopies)
	for _, plan := range s.plans {
		copies = max(copies, plan.copies)
	}
	return copies
}

// checkRefusing is the rule for a protocol that refuses the status that does not fit.
func (s *survey) checkRefusing() error {
	sos := slices.DeleteFunc(slices.Clone(s.world.Sends), func(send scenario.Send) bool { return send.Kind != message.SOS })
	if err := s.check(sos); err != nil {
		return err
	}
	if s.copies() > mostCopies {
		return errors.New("one phone leaves the mesh less than a tenth of a radio, and status is not refused down to that")
	}
	if backlogS := newPhysics(s.world).backlogS(s.world, s.copies()); backlogS > judge.Deadline.Seconds() {
		return fmt.Errorf("what phones miss while apart takes %.1f s of one radio, which is over %v", backlogS, judge.Deadline)
	}
	return nil
}

// check is the rule for carrying all of these sends.
func (s *survey) check(sends []scenario.Send) error {
	p, deadlineS := newPhysics(s.world), judge.Deadline.Seconds()
	if p.SoftwareFilter && s.crowd > p.ScanBeacons { // the one beacon that matters must be drawn, at either end
		p.badLuckS += p.ScanS * unluckyTries(1-float64(p.ScanBeacons)/float64(s.crowd)) / 2
	}
	if slowS := p.LinkTimeoutS + p.scanS + p.badLuckS; !(slowS <= repairLimitS) { // also if it is not a number
		return fmt.Errorf("replacing a dead link can take %.1f s, which is over %d s", slowS, repairLimitS)
	}
	historyS, queueS := p.burden(sends, s.copies())
	if historyS > deadlineS {
		return fmt.Errorf("%.3g copies of the history take %.1f s of one radio, which is over %g s", s.copies(), historyS, deadlineS)
	}
	for _, plan := range s.plans {
		if floorS := float64(plan.floorHops) * p.HopS(); 3*floorS >= floorLimitS {
			return fmt.Errorf("three times the floor is %.1f s, which is not under %d s", 3*floorS, floorLimitS)
		}
		// A relay must have a whole message before it can check it, and both ends pay its airtime.
		pathS := plan.longest(func(l link) float64 { return p.waitS + l.slowness*p.largestS + float64(l.turns)*p.turnS })
		if totalS := pathS + queueS + p.badLuckS; totalS > deadlineS {
			return fmt.Errorf("hops and turns (%.1f s), queues (%.1f s) and unlucky dials (%.1f s) add up to over %g s",
				pathS, queueS, p.badLuckS, deadlineS)
		}
		if p.LinkMeanLifeS == 0 {
			continue
		}
		// A link is down for repairS of each life, and what meets it then waits for half of that.
		if stallS := plan.soleHops * p.repairS / p.LinkMeanLifeS * p.repairS / 2; stallS > meanStallLimitS {
			return fmt.Errorf("chance breaks stall a message for %.1f s on average, which is over %d s", stallS, meanStallLimitS)
		}
	}
	return nil
}
