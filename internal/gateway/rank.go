package gateway

import (
	"math"
	"time"
)

// tier is the order of service. A gateway sends nothing of one tier while it has an offer of a lower one.
type tier uint8

const (
	criticalTier tier = iota
	usualTier
	backlogTier // much history at once, for a gateway that has been away or wiped
	talkerTier
	spareTier

	lastSentTier = talkerTier // packets do not tell the later ones apart
)

// worth compares tiers where they must be traded against numbers.
func (t tier) worth() float64 { return 1 / float64(int(1)<<(2*t)) }

// dutyShare keeps some of a limited duty for calls that are yet to come.
func (t tier) dutyShare() float64 {
	if t > usualTier {
		return 0.7
	}
	return 0.95
}

func (g *Gateway) tier(p *piece) tier {
	switch {
	case p.of.urgency >= Spare:
		return spareTier
	case p.of.talked:
		return talkerTier
	case p.backlog:
		return backlogTier
	}
	return tier(p.of.urgency)
}

func (g *Gateway) isHistory(p *piece) bool { return g.now-p.born > recentFor }

// weight favours, within a tier, what has waited long or has far to go, and in a backlog what is urgent.
func (g *Gateway) weight(p *piece) float32 {
	if p.backlog || p.of.talked {
		return 1 / (1 + float32(p.of.urgency))
	}
	waited := min(g.now-p.born, recentFor)
	near := g.neighbours(self)
	if lackers := p.probablyLacking() & near; lackers != 0 {
		var present time.Duration
		for peer := range lackers.all() {
			present = max(present, min(waited, g.now-g.peers[peer].backAt))
		}
		waited -= time.Duration(awayDiscount * float64(waited-present))
	}
	far := (1<<len(g.peers) - 1) &^ near &^ (1 << self)
	ahead := math.Pow(nearWeight, p.meanLack(near)) * math.Pow(farWeight, p.meanLack(far))
	aged := math.Pow(float64(waited)/float64(g.span(agedAfter*g.fragments)), agePower)
	return float32((1 + aged) * ahead * when(isFragment(p.bytes), fragmentWeight))
}

// callers has, by name, when her last few messages came to the channel.
type callers map[string][]time.Duration

// talked books a message to its caller, and reports whether she has sent so many lately that she must wait for others.
func (c callers) talked(caller string, born time.Duration) bool {
	const most, within, tidyAt = 5, 300 * time.Second, 1024
	if len(c)%tidyAt == tidyAt-1 {
		for name, times := range c {
			if times[len(times)-1] < born-within {
				delete(c, name)
			}
		}
	}
	times := c[caller]
	talked := len(times) == most && times[0] > born-within
	c[caller] = append(times[max(0, len(times)+1-most):], born)
	return talked
}
