package gateway

import (
	"math"
	"slices"
	"time"
)

// meanTries is how many slots a modem waits on a free channel, on average.
const meanTries = 4

// turns says when the gateway may send. A modem keeps clear of those that it hears, but two that cannot hear
// each other spoil both packets for all between them. So each packet names an heir, who sends next, and its
// other hearers hold back whether they can hear the heir or not. When nobody has the turn, they contend for it.
type turns struct {
	quietFrom time.Duration // the end of the last packet, heard or sent
	heldUntil time.Duration
	heardTier tier          // of that packet
	heardNews bool          // the last that was heard brought a piece
	draw      float64       // this gateway's luck in the present contest, from 0 to 1
	readyAt   time.Duration // since when it has had something to send

	invited   bool
	inviter   int
	heir      int           // whom it gave the turn to, until it hears anyone; self for none
	retook    bool          // it has taken the turn back, and has heard nobody since
	awaited   id            // the heir of the last packet, heard or sent
	yieldTill time.Duration // a neighbour has a turn too, and its packet is probably in its modem

	runFrom  time.Duration // since when it has sent at least every third packet
	polledAt time.Duration

	busy   float64 // the share of recent packets that named an heir
	busyAt time.Duration
	jam    float64 // from 0 to 2: about how many of its sender's packets were lost before each that was heard
}

func (g *Gateway) heard(from int, p *packet, airtime time.Duration) {
	const memory = 0.85
	g.busy, g.busyAt = g.busyness()*memory+(1-memory)*float64(flag(p.next != nobody, 1)), g.now
	if g.awaited != p.sender && g.now-g.quietFrom < g.span(1.6) && g.isNeighbour(g.awaited) {
		g.yieldTill = g.now + g.span(yieldFor)
	}
	g.heir, g.retook, g.awaited = self, false, p.next
	if hold := g.heldUntil - g.quietFrom; g.deferred(airtime) {
		g.invited, g.quietFrom = false, g.endsAt()
		g.heldUntil = g.quietFrom + hold
		return
	}
	g.quietFrom, g.heldUntil, g.heardTier, g.draw = g.now, g.now, p.tier, g.random.Float64()
	g.invited, g.inviter = p.next == g.peers[self].id, from
	switch {
	case g.invited || p.next == nobody:
	case g.isNeighbour(p.next):
		g.heldUntil += g.span(holdNear)
	default:
		hidden := float64((g.neighbours(from)&^g.neighbours(self)).count()-1) / float64(max(len(g.around(from)), 1))
		hold := holdFar * math.Pow(holdFarBusy, g.busy) * math.Pow(holdFarHidden, hidden*hidden)
		g.heldUntil += g.span(hold * math.Pow(holdFarJam, g.jam) * when(g.heardNews, holdFarNews))
	}
}

func (g *Gateway) isNeighbour(who id) bool {
	return slices.ContainsFunc(g.around(self), func(e edge) bool { return g.peers[e.to].id == who })
}

// busyness is from 0 to 1, and fades in silence.
func (g *Gateway) busyness() float64 {
	return g.busy * math.Exp(-float64(g.now-g.busyAt)/float64(g.span(busyFor)))
}

// send gives the next turn to a peer, which may be this gateway, or to none.
func (g *Gateway) send(p *packet, heir int) {
	if heir != none {
		p.next, g.peers[heir].slighted = g.peers[heir].id, 0
	}
	if g.now-g.sentAt > g.span(3.5) {
		g.runFrom = g.now
	}
	g.hand(p)
	g.awaited = p.next
	g.invited, g.inviter, g.heir, g.heardTier = heir == self, self, max(heir, self), criticalTier
	g.quietFrom, g.heldUntil, g.readyAt, g.draw = g.endsAt(), g.endsAt(), never, g.random.Float64()
	if g.heir != self {
		const usualCommon = 7 // with none, nobody else could mend a chain of turns that breaks
		common := float64(1 + (g.neighbours(heir) & g.neighbours(self)).count())
		g.heldUntil += g.span(holdOwn * math.Pow(common/usualCommon, holdOwnByCommon))
	}
}

// hasTurn is false once an invitation has gone stale.
func (g *Gateway) hasTurn() bool { return g.invited && g.now <= max(g.quietFrom, g.yieldTill)+g.turn/4 }

// justHeard reports whether a neighbour sent the packet that this gateway would be following.
func (g *Gateway) justHeard(neighbour int) bool {
	return neighbour == g.inviter && g.now-g.peers[neighbour].heardAt < g.turn
}

// retake takes back, once, a turn that its heir has not been heard to use. It returns when to look again.
func (g *Gateway) retake() time.Duration {
	switch {
	case g.heir == self || g.retook:
	case g.now < g.heldUntil:
		return g.heldUntil
	default:
		g.unanswered(g.heir)
		g.invited, g.heir, g.retook, g.quietFrom = true, self, true, g.now
	}
	return never
}

// dataDue is when to send the best offer. Of those who contend, whoever has most to give tends to go first.
func (g *Gateway) dataDue(offers []offer) time.Duration {
	if len(offers) == 0 {
		g.readyAt = never
		return never
	}
	g.readyAt = min(g.readyAt, g.now)
	best := &offers[0]
	allowed := g.dutyAllows(headBytes+len(best.bytes), best.tier.dutyShare())
	if g.hasTurn() {
		return max(allowed, g.yieldTill)
	}
	// Turns that pass among others must not shut it out. It hands over its packet while the heir is sending.
	if g.heldUntil > g.now && g.draw < bargeChance && (best.tier < g.heardTier || g.now-g.readyAt > g.span(bargeAfter)) {
		return max(allowed, g.quietFrom+g.turn/2)
	}
	return max(allowed, g.heldUntil-g.span(g.meanWait(best)*math.Log(1-0.95*g.draw)))
}

// meanWait is how many turns to contend for, with its best offer.
func (g *Gateway) meanWait(best *offer) float64 {
	const restTurns = 10
	mean := window * g.rivalry() * math.Pow(g.company(), windowByNeighbours)
	mean /= math.Pow(float64(best.gain), windowByGain) * math.Pow(float64(best.weight), windowByWeight)
	outnumbered := float64(max(g.hidden()-3*len(g.around(self)), 0))
	mean = min(mean, longestWindow) + (busyWindow+hubWindow*outnumbered)*g.busyness()
	mean *= math.Pow(leadWindow, g.meanLead()) * math.Pow(spentWindow, g.spent(self)) * math.Pow(soleWindow, float64(best.sole))
	mean /= math.Pow(1+max(0, float64(g.quietFrom-g.sentAt))/float64(g.span(restTurns)), windowByRest)
	return mean * when(best.airedAt == longAgo, freshWindow) * when(best.tier > usualTier, 2) * when(g.heldUntil == g.quietFrom, openWindow)
}

// when is a factor that applies only sometimes.
func when(applies bool, factor float64) float64 {
	if applies {
		return factor
	}
	return 1
}

// calmly shortens a wait as the channel calms, down to a share of it.
func (g *Gateway) calmly(share float64) float64 { return share + (1-share)*g.busyness() }
