package worlds

import (
	"fmt"
	"math"

	"floodlight.example/floodlight/internal/lab/judge"
	"floodlight.example/floodlight/internal/lab/scenario"
	"floodlight.example/floodlight/internal/message"
)

// The numbers in the rule. They come from the promise and the radio, and from no protocol's results.
const (
	leastCopies = 3  // one in and two out is the least that a branching tree asks of a radio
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

// Feasible says why no protocol could be relied on to keep the delivery promise in a small world, or
// returns nil. It looks at the world alone. For every steady component that the promise covers, it
// draws up one plan (a spanning tree, whose overfull phones take turns) and checks that the plan
// fits the radio. docs/scenarios.md states the rule.
func Feasible(world *scenario.Scenario) error { return newSurvey(world).check() }

// survey holds the plans, which do not depend on the radio's speed.
type survey struct {
	world *scenario.Scenario
	plans []*plan
}

func newSurvey(world *scenario.Scenario) *survey {
	s := &survey{world: world}
	for neighbours := range judge.SteadyGraphs(world) {
		s.plans = append(s.plans, newPlans(world.Phones, neighbours)...)
	}
	return s
}

// physics is what a world's radio costs. Links between positions are all taken to be at the edge.
type physics struct {
	*scenario.Radio
	loss                     float64
	hopS, turnS              float64
	badLuckS, repairS, scanS float64
}

func newPhysics(world *scenario.Scenario) physics {
	r := &world.Radio
	p := physics{Radio: r, loss: max(r.LossNear, r.LossEdge)}
	if world.Contacts != nil {
		p.loss = r.Loss(r.RangeM / 2)
	}
	largest := 1
	for _, send := range world.Sends {
		largest = max(largest, send.Bytes)
	}
	// A relay must have a whole message before it can check it, and both ends pay its airtime.
	p.hopS = r.HopS() + 2*p.airtimeS(largest) + p.frames(largest)*p.loss/(1-p.loss)*r.RetryMS/1000
	dialS := (r.DialS[0] + r.DialS[1]) / 2
	p.turnS = dialS/(1-r.DialFailure) + hopsPerTurn*r.HopS()
	p.badLuckS = dialS * max(1, math.Log(badLuckOdds)/math.Abs(math.Log(r.DialFailure)))
	p.scanS = r.ScanS / (1 - p.loss)
	p.repairS = r.LinkTimeoutS + p.scanS + p.turnS
	return p
}

func (p physics) frames(bodyBytes int) float64 {
	return math.Ceil(float64(bodyBytes+message.OverheadBytes) / float64(p.FrameBytes))
}

// airtimeS is what one copy of a message takes from one radio, retries included.
func (p physics) airtimeS(bodyBytes int) float64 {
	bytes := float64(bodyBytes+message.OverheadBytes) + p.frames(bodyBytes)*float64(p.FrameOverheadBytes)
	return bytes * 8 / (1 - p.loss) / (p.DeviceMbitS * 1e6)
}

// burden is the airtime of all sends, and the longest queue that they make, at a radio that carries
// this many copies of each.
func (p physics) burden(sends []scenario.Send, copies int) (historyS, queueS float64) {
	waitingS, lastS := 0.0, 0.0
	for _, send := range sends {
		cost := float64(copies) * p.airtimeS(send.Bytes)
		waitingS, lastS = max(0, waitingS-(send.At.Seconds()-lastS))+cost, send.At.Seconds()
		historyS, queueS = historyS+cost, max(queueS, waitingS)
	}
	return historyS, queueS
}

func (s *survey) check() error {
	p, deadlineS := newPhysics(s.world), judge.Deadline.Seconds()
	if slowS := p.LinkTimeoutS + p.scanS + p.badLuckS; !(slowS <= repairLimitS) { // also if it is not a number
		return fmt.Errorf("replacing a dead link can take %.1f s, which is over %d s", slowS, repairLimitS)
	}
	copies := leastCopies
	for _, plan := range s.plans {
		copies = max(copies, plan.mostLinks)
	}
	historyS, queueS := p.burden(s.world.Sends, copies)
	if historyS > deadlineS {
		return fmt.Errorf("%d copies of the history take %.1f s of one radio, which is over %g s", copies, historyS, deadlineS)
	}
	for _, plan := range s.plans {
		if floorS := float64(plan.floorHops) * p.HopS(); 3*floorS >= floorLimitS {
			return fmt.Errorf("three times the floor is %.1f s, which is not under %d s", 3*floorS, floorLimitS)
		}
		pathS := plan.longest(func(l link) float64 { return p.hopS + float64(l.turns)*p.turnS })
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
