package gateway

import (
	"math"
	"time"
)

// A packet without pieces is a status. It is sent to ask, to show neighbours what they may have missed,
// to greet, and as a sign of life. Each serves all four ends.

// greetings is how many times a gateway that has started makes itself known.
const greetings = 3

type greeting struct {
	greeted  int
	greetAt  time.Duration
	statuses spells // since the greetings
	// askedInVain says that the last digest asked this gateway by name, and lacked nothing. Its sender will ask again unless it is told.
	askedInVain bool
	luck        float64 // from 0 to 1, for timers that outlast a contest
}

func (g *Gateway) isNewcomer() bool { return g.greeted < greetings-1 }

func (g *Gateway) planGreeting() {
	const longest = 18 * time.Second // so that even a slow channel is clear within a minute
	round := min(8.5, float64(longest)/float64(g.turn))
	if g.greetAt = never; g.greeted < greetings {
		g.greetAt = g.started + g.span(round*(float64(g.greeted)+g.random.Float64()))
	}
}

// doubt is about how many neighbours lack something and have no way to know it, or 0 if that is too few to tell.
// It is mostly for whoever sent a piece to follow it up.
func (g *Gateway) doubt() (sum float64) {
	var most [mostPeers]float32
	for _, p := range g.live {
		if p.of == nil || p.lacking&g.neighbours(self) == 0 {
			continue
		}
		concern := float32(othersDoubt)
		if p.sent {
			concern = 1
		}
		for _, e := range g.around(self) {
			most[e.to] = max(most[e.to], min(p.lack[e.to], float32(mostDoubt))*p.untold[e.to]*concern)
		}
	}
	for _, e := range g.around(self) {
		sum += float64(max(most[e.to], g.peers[e.to].untold/2) * e.quality)
	}
	if sum < leastDoubt*math.Sqrt(g.rivalry()) {
		return 0
	}
	return sum
}

func (g *Gateway) tellDue() time.Duration {
	if len(g.around(self)) == 0 {
		return g.hailDue()
	}
	if g.askedInVain && g.hasTurn() && g.inviter != self {
		return g.yieldTill
	}
	doubt := g.doubt()
	if doubt == 0 {
		return never
	}
	wait := tellAfter * math.Pow(spentTell, g.spent(self)) * g.calmly(calmTell) * math.Pow(g.rivalry(), tellByRivalry)
	return g.heldUntil + g.span(wait/math.Sqrt(doubt)*(0.3+g.draw))
}

// hailDue is when to show its news to whoever may hear, for a gateway that has heard nobody. One that starts
// on an idle channel would otherwise hold a call until the next sign of life. It hails ever less often.
func (g *Gateway) hailDue() time.Duration {
	newest := longAgo
	for _, p := range g.live {
		if p.of != nil {
			newest = max(newest, p.born)
		}
	}
	if g.now-newest > lately {
		return never
	}
	return max(newest, 2*g.sentAt-newest+g.span(3), g.sentAt+g.span(3)) + g.span(g.draw)
}

// beatGap is the least silence between signs of life, which keeps each chain of them under 1% of the channel.
func (g *Gateway) beatGap() time.Duration { return max(135*g.channel.Airtime(16), 30*time.Second) }

// beatDue is when to break a silence. Whoever has been silent longest tends to do it, so all take turns, and the
// load is much the same however many they are. Those that cannot hear each other cannot take turns, and wait longer.
func (g *Gateway) beatDue() time.Duration {
	const lull = 10 // turns
	if soonest := g.quietFrom + g.span(lull); g.now < soonest {
		return soonest
	}
	most, groups := g.exposure()
	gap := float64(g.beatGap()) * max(1, groups/2)
	rested := float64(g.quietFrom-g.sentAt) / gap / float64(1+len(g.around(self)))
	spread := 0.3 + 0.1*float64(len(g.around(self))) // or several would speak before they heard the first
	inTurn := g.quietFrom + time.Duration(gap*(1+spread*g.draw+0.7*max(0, 1-rested)))
	overdue := g.sentAt + time.Duration(float64(g.beatGap())*float64(max(8, 2*most))*(0.75+0.5*g.luck))
	return min(inTurn, max(overdue, g.quietFrom+g.span(lull)+time.Duration(float64(g.beatGap())*g.draw)))
}

func (g *Gateway) statusDue() time.Duration {
	const allOfTheDuty = 0.98
	// Asking must leave room for answers, of which the least urgent may use only part of the duty.
	mending := max(min(g.askDue(), g.tellDue()), g.fits(g.statuses, 0, statusShare))
	due := min(mending, max(g.greetAt, g.heldUntil), g.beatDue())
	return max(due, g.dutyAllows(g.channel.PacketBytes/2, allOfTheDuty))
}

func (g *Gateway) sendStatus() {
	p, greeting, beat := g.newPacket(), g.greetAt <= g.now, g.beatDue() <= g.now
	source, _ := g.source()
	switch {
	case source != none:
		g.addAsking(p, source)
	case g.doubt() > 0:
		g.addRecent(p, g.span(usualSpan), usualBitsEach, nil)
	default:
		g.addRecent(p, 0, usualBitsEach, nil)
	}
	if greeting || g.linksUntold > 0 && !beat || g.linksUntold == retellLinks || g.now-g.toldAt > time.Hour {
		g.addLinks(p, false)
	}
	if greeting {
		g.greeted, g.linksUntold = g.greeted+1, 1
		g.planGreeting()
	}
	g.luck = g.random.Float64()
	if g.send(p, source); !greeting {
		g.statuses.add(g.now, g.endsAt(), g.lasts)
	}
}
