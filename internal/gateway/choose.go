package gateway

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"time"
)

// offer is one piece, and what the neighbours would gain if this gateway sent it.
type offer struct {
	*piece
	tier   tier
	weight float32
	gains  []float32 // in the order of this gateway's links
	gain   float32   // their sum: about how many would get it who need it
	sole   float32   // the most that any one of them depends on this gateway for it
}

// load is what the gateway would send if it had the turn.
type load struct {
	offers  []offer // all that is worth a packet, best first
	extras  []offer // what is worth only a place in a mixture
	pending bool    // some piece is worth a packet, or may be if the better placed stay silent
}

// need counts a doubt for less than its odds, since a digest settles it more cheaply than a packet.
func need(lack float32) float32 { return lack * (float32(doubtNeed) + float32(1-doubtNeed)*lack) }

// reach is how many gateways would gain a piece if a peer sent it on a clear channel.
func (g *Gateway) reach(peer int, p *piece) (sum float32) {
	for _, e := range g.around(peer) {
		sum += e.quality * need(p.lack[e.to])
	}
	return sum
}

// unspoilt is the chance that none of a receiver's neighbours sends, apart from those that are known to be silent.
func (g *Gateway) unspoilt(receiver int, silent peerSet, each float64) float32 {
	exposed := bits.OnesCount64(uint64(g.neighbours(receiver) &^ silent &^ (1 << self)))
	return float32(1 / (1 + each*g.busyness()*float64(exposed)))
}

// enough is the gain that is worth a packet now.
func (g *Gateway) enough() float32 {
	enough := leastGain * math.Pow(leastGainBusy, g.busyness()) * math.Pow(leastGainJam, g.jam*g.busyness()) *
		math.Pow(leastGainScarce, g.scarcity()) * math.Pow(leastGainSpent, g.spent(self)) *
		when(g.hasTurn() && g.inviter != self, leastGainInvited) * when(g.hasTurn() && g.inviter == self, leastGainOwn)
	for _, e := range g.around(self) {
		if p := &g.peers[e.to]; p.surplus > 1 && p.patience > 0 {
			enough *= math.Pow(leastGainBehind, 1/float64(len(g.around(self))))
		}
	}
	return float32(enough)
}

// odds is what each neighbour counts for, in the order of the links: the chance that it would get a packet now, and more if few others reach it.
func (g *Gateway) odds() (odds []float32) {
	silent, risk := g.neighbours(self), exposedRisk
	if g.hasTurn() && g.inviter != self {
		silent, risk = silent|g.neighbours(g.inviter), invitedRisk
	}
	for _, e := range g.around(self) {
		lonely := math.Pow(usualNeighbours/float64(max(len(g.around(e.to)), 1)), oddsByEdge)
		odds = append(odds, e.quality*g.unspoilt(e.to, silent, risk)*float32(lonely*when(g.justHeard(e.to), lastOdds)))
	}
	return odds
}

func (g *Gateway) choose() (l load) {
	const contested = 0.25
	enough, odds := g.enough(), g.odds()
	for _, p := range g.live {
		if p.of == nil || p.lacking&g.neighbours(self) == 0 {
			continue
		}
		reach := g.reach(self, p)
		if reach < float32(leastExtra) {
			continue
		}
		if l.pending = l.pending || reach >= contested; g.now < p.leftTill && reach < 1.5 {
			continue
		}
		o := g.offer(p, odds, g.deference(p, reach))
		if o.gain*float32(when(p.sent, repeatGain)) >= enough && o.sole >= float32(leastNeed) || o.sole >= float32(leastSole) {
			l.offers, l.pending = append(l.offers, o), true
		} else {
			l.extras = append(l.extras, o)
		}
	}
	slices.SortStableFunc(l.offers, func(a, b offer) int {
		return cmp.Or(cmp.Compare(a.tier, b.tier), cmp.Compare(b.weight*b.gain, a.weight*a.gain))
	})
	return l
}

// deference is how far to leave a piece to each peer: to one that has it and would reach more, while that one seems to be at work.
func (g *Gateway) deference(p *piece, own float32) (to [mostPeers]float32) {
	for i := self + 1; i < len(g.peers) && own > 0.25 && !p.owed; i++ {
		able := p.able(i)
		if able < 0.1 || g.spent(i) >= 1 {
			continue
		}
		if better := (g.reach(i, p)/own - 1 - float32(betterBy)) * 7; better > 0 {
			since := p.movedAt
			if g.peers[i].more {
				since = max(since, g.peers[i].heardAt)
			}
			to[i] = able * min(better, 1) * float32(trust*math.Exp(-float64(g.now-since)/float64(g.span(trustFor))))
		}
	}
	return to
}

func (g *Gateway) offer(p *piece, odds []float32, deference [mostPeers]float32) offer {
	o := offer{piece: p, tier: g.tier(p), weight: g.weight(p), gains: make([]float32, len(odds))}
	for i, e := range g.around(self) {
		if p.lack[e.to] == 0 {
			continue
		}
		var left float32
		for _, rival := range g.around(e.to) {
			if d := deference[rival.to]; d > left {
				left = max(left, d*min(1, rival.quality/e.quality))
			}
		}
		share := need(p.lack[e.to]) * (1 - left)
		var beyond float32
		for far := range (p.lacking & g.neighbours(e.to) &^ g.neighbours(self)).all() {
			beyond += p.lack[far]
		}
		o.gains[i] = odds[i] * share * (1 + float32(beyondGain)*min(beyond, float32(mostBeyond)))
		o.gain, o.sole = o.gain+o.gains[i], max(o.sole, share)
	}
	return o
}

// mixed returns the best offer, with any others that add to what the packet is worth.
func (g *Gateway) mixed(l load, salt uint64) []offer {
	chosen := l.offers[:1:1]
	// Others can look up only a live piece by its short name, and only news is sure to be live.
	others := slices.DeleteFunc(slices.Concat(l.offers[1:], l.extras), func(o offer) bool { return g.isHistory(o.piece) })
	for worth := g.worth(chosen); len(chosen) < mostMixed && !g.isHistory(chosen[0].piece); {
		var best []offer
		worth *= float32(1 + leastAdded)
		for _, o := range others {
			if slices.ContainsFunc(chosen, func(c offer) bool { return nameOf(c.hash, salt) == nameOf(o.hash, salt) }) {
				continue
			}
			more := append(slices.Clip(chosen), o)
			if w := g.worth(more); w > worth {
				best, worth = more, w
			}
		}
		if best == nil {
			break
		}
		chosen = best
	}
	return chosen
}

// worth is what a packet of some offers gives for each second that it takes. A neighbour that lacks two of them can open neither yet.
func (g *Gateway) worth(chosen []offer) (sum float32) {
	longest := 0
	for i, o := range chosen {
		longest = max(longest, len(o.bytes))
		weight := min(o.weight, chosen[0].weight) * float32(min(1, o.tier.worth()/chosen[0].tier.worth()))
		for k, e := range g.around(self) {
			gain := o.gains[k]
			for j, other := range chosen {
				if j != i {
					gain *= 1 - other.lack[e.to]*float32(mixRisk)
				}
			}
			sum += gain * weight
		}
	}
	size := headBytes + labelBytes*len(chosen) + longest
	if len(chosen) > 1 && size > g.channel.PacketBytes {
		return 0
	}
	return sum / float32((g.channel.Airtime(size) + meanTries*g.channel.Slot).Seconds())
}

func (g *Gateway) sendData(l load) {
	p := g.newPacket()
	var pieces []*piece
	var fed peerSet
	for _, o := range g.mixed(l, p.salt()) {
		fed |= o.probablyLacking()
		pieces, p.labels = append(pieces, o.piece), append(p.labels, label{ageOf(g.now - o.born), nameOf(o.hash, p.salt())})
	}
	p.payload, p.tier = sumOf(pieces), min(l.offers[0].tier, lastSentTier)
	g.addRecent(p, g.span(usualSpan), usualBitsEach, pieces)
	if g.linksUntold > 0 || g.now-g.toldAt > 15*time.Minute {
		g.addLinks(p, true)
	}
	g.aired(self, pieces, 0)
	rest := g.choose().offers
	if p.more = len(rest) > 0 && g.dutyAllows(2*g.channel.PacketBytes, rest[0].tier.dutyShare()) <= g.now; !p.more {
		rest = nil
	}
	heir := g.poll(p.tier)
	if heir == none {
		heir = g.chooseHeir(rest, fed)
	}
	g.send(p, heir)
}
