package gateway

import "math"

// This file chooses who sends next.

// poll breaks a long run of packets, by giving the turn to the neighbour that has gone longest without.
// Such a run drowns out those who are hidden from its sender, and only one between them can let them speak.
// One that passes on what can wait polls too, since that is another's run.
func (g *Gateway) poll(sending tier) int {
	every := pollEvery
	if sending > usualTier {
		every = pollEveryLow
	}
	heir, most := none, int(every)-1
	for _, e := range g.around(self) {
		p := &g.peers[e.to]
		if p.slighted++; p.slighted > most {
			heir, most = e.to, p.slighted
		}
	}
	running := g.now-g.runFrom >= g.span(every) && g.now-g.sentAt <= g.span(3.5)
	if g.now-g.polledAt < g.span(every) || !running && sending <= usualTier {
		return none
	}
	if heir != none {
		g.polledAt = g.now
	}
	return heir
}

// chooseHeir picks the neighbour that seems to have most to send, or this gateway if it has a best offer, or none.
// fed is those whom the packet probably brings news.
func (g *Gateway) chooseHeir(own []offer, fed peerSet) int {
	best, most := none, 0.0
	if len(own) > 0 {
		best, most = self, ownPromise*math.Pow(spentHeir, g.spent(self))*own[0].tier.worth()*float64(own[0].weight*own[0].gain)
	}
	for _, e := range g.around(self) {
		if g.spent(e.to) >= 1 {
			continue
		}
		p := &g.peers[e.to]
		score := g.promise(e.to)
		if p.patience > 0 { // it has pieces that are unknown here
			score += unknownPromise * float64(min(max(p.surplus, 0), manyPieces)) * min(1, float64(g.now-p.heardAt)/float64(g.span(unknownAfter)))
		}
		if score *= when(fed&(1<<e.to) != 0, fedHeir) * g.fitness(e); score > most {
			best, most = e.to, score
		}
	}
	return best
}

// fitness is how well a neighbour would use the turn, apart from what it has to send.
func (g *Gateway) fitness(e edge) float64 {
	p := &g.peers[e.to]
	silence := min(float64(g.now-p.heardAt)/float64(g.span(silentFor)), 1)
	ready := when(p.unansweredAt > p.heardAt, unansweredShare) * math.Pow(silentHeir, silence) * math.Pow(spentHeir, g.spent(e.to))
	// Those at the edge have few to give them a turn.
	placed := math.Pow(float64(e.quality), heirByQuality) * math.Pow(float64(len(g.around(self)))/float64(len(g.around(e.to))), heirByEdge) *
		math.Pow(hiddenHeir, float64((g.neighbours(e.to)&^g.neighbours(self)).count()))
	return ready * placed
}

// promise is what a neighbour's best packet would be worth, of the pieces that are known here.
func (g *Gateway) promise(neighbour int) (most float64) {
	var odds [mostPeers]float32
	for _, e := range g.around(neighbour) {
		odds[e.to] = e.quality * g.unspoilt(e.to, g.neighbours(self)|g.neighbours(neighbour), heirExposedRisk)
	}
	for _, p := range g.live {
		if p.of == nil || p.owed || g.now < p.leftTill || p.lacking&g.neighbours(neighbour) == 0 || p.able(neighbour) < 0.3 {
			continue
		}
		var reach float32
		for _, e := range g.around(neighbour) {
			reach += odds[e.to] * need(p.lack[e.to])
		}
		if reach > float32(leastPromise) {
			most = max(most, g.tier(p).worth()*float64(p.able(neighbour)*g.weight(p)*reach))
		}
	}
	return most
}

func (g *Gateway) hasMore(peer int) bool {
	return g.peers[peer].more && g.now-g.peers[peer].heardAt < g.span(moreFor)
}
