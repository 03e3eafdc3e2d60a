package gateway

import (
	"cmp"
	"iter"
	"math"
	"math/bits"
	"slices"
	"time"
)

// mostPeers bounds the gateways that are followed: this one, its neighbours and theirs.
// One beyond it is still served when it asks, in the place of whichever has been silent longest.
const mostPeers = 64

// Places among the peers.
const (
	none = -1
	self = 0
)

// retellLinks is how many packets repeat a change in this gateway's links.
const retellLinks = 2

// The surroundings for which the waits were fitted. They scale from there.
const usualNeighbours, usualHidden = 9, 7

// atlas is who hears whom, and how well. Links are taken to be alike both ways.
type atlas struct {
	peers []peer
	// said[a][b] is the share of b's packets that a says it gets.
	said [mostPeers][mostPeers]float32
	// links and hears follow from that, for the peers that are charted.
	links   [mostPeers][]edge
	hears   [mostPeers]peerSet
	charted peerSet

	linksUntold int
	toldAt      time.Duration
}

// peerSet has a bit for each place among the peers.
type peerSet uint64

func (s peerSet) count() int { return bits.OnesCount64(uint64(s)) }

func (s peerSet) all() iter.Seq[int] {
	return func(yield func(int) bool) {
		for s != 0 && yield(bits.TrailingZeros64(uint64(s))) {
			s &= s - 1
		}
	}
}

type edge struct {
	to      int
	quality float32
}

type peer struct {
	id           id
	namedAt      time.Duration // when it was last heard, or heard of
	heardAt      time.Duration
	backAt       time.Duration // when it last said that it had just started
	unansweredAt time.Duration // when it last let a turn go by
	got, sent    float64       // its packets, with a fading memory; both 0 if it is no neighbour
	serial       byte
	more         bool
	toldLinks    bool
	fragment     *piece // the last that it sent of a message that was not whole here
	slighted     int    // packets that this gateway has sent since it named that one, or heard a piece from it
	spells       spells
	standing
}

// find returns a gateway's place, and makes one if need be. It never takes keep's.
func (g *Gateway) find(who id, keep int) int {
	at := slices.IndexFunc(g.peers, func(p peer) bool { return p.id == who })
	if at >= 0 {
		g.peers[at].namedAt = g.now
		return at
	}
	if at = len(g.peers); at < mostPeers {
		g.peers = append(g.peers, peer{})
	} else {
		at = g.stalest(keep)
	}
	g.peers[at], g.charted = peer{id: who, namedAt: g.now, heardAt: longAgo}, 0
	for i := range mostPeers {
		g.said[at][i], g.said[i][at] = 0, 0
	}
	for _, p := range g.live {
		p.setLack(at, 0) // its digests will say
	}
	return at
}

func (a *atlas) stalest(but int) int {
	at := none
	for i := self + 1; i < len(a.peers); i++ {
		if p := &a.peers[i]; i != but && (at == none || cmp.Or(cmp.Compare(p.heardAt, a.peers[at].heardAt), cmp.Compare(p.namedAt, a.peers[at].namedAt)) < 0) {
			at = i
		}
	}
	return at
}

// meet learns what it can of a packet's sender, and returns its place.
func (g *Gateway) meet(p *packet, airtime time.Duration) int {
	const memory, jamMemory = 0.97, 0.85
	from := g.find(p.sender, self)
	sender := &g.peers[from]
	missed := float64((p.serial - sender.serial - 1) % serials)
	if sender.sent == 0 && g.said[from][self] == 0 || p.newcomer {
		missed, g.linksUntold = 0, retellLinks
	}
	if p.newcomer {
		sender.backAt, g.known = g.now, nil // it may be able to mend a rift
	}
	g.overheard(from, airtime, missed)
	g.jam += (min(missed, 2) - g.jam) * (1 - jamMemory)
	sender.got, sender.sent = sender.got*memory+1, sender.sent*memory+1+missed
	sender.serial, sender.heardAt, sender.more = p.serial, g.now, p.more
	if len(p.labels) > 0 { // a short packet may get through where a call does not
		sender.slighted = 0
	}
	g.rate(from)
	if p.links != nil {
		g.said[from], g.charted, sender.toldLinks = [mostPeers]float32{}, 0, true
		for _, l := range p.links[:min(len(p.links), mostPeers/2)] {
			if to := g.find(l.peer, from); to != from {
				g.said[from][to] = float32(l.quality) / bestQuality
			}
		}
		if g.said[from][self] == 0 { // so it has not heard this gateway's either
			g.linksUntold = max(g.linksUntold, 1)
		}
	}
	return from
}

// unanswered notes that a neighbour was given the turn and not heard. That is all that shows it to have gone.
func (g *Gateway) unanswered(neighbour int) {
	p := &g.peers[neighbour]
	p.sent, p.more, p.unansweredAt = p.sent+unansweredPackets, false, g.now
	g.rate(neighbour)
}

// rate sets a neighbour's quality from its packets, which at first are too few to go by alone.
func (g *Gateway) rate(neighbour int) {
	const priorPackets, priorQuality = 5, 0.93
	p := &g.peers[neighbour]
	g.said[self][neighbour] = float32((p.got + priorPackets*priorQuality) / (p.sent + priorPackets))
	g.charted &^= 1<<self | 1<<neighbour
}

// forgetSilent drops the links of neighbours that have missed many signs of life.
func (g *Gateway) forgetSilent() {
	since := g.now - 100*g.beatGap()
	for i := self + 1; i < len(g.peers); i++ {
		if p := &g.peers[i]; p.sent > 0 && p.heardAt < since {
			p.got, p.sent, p.standing = 0, 0, standing{}
			g.said[self][i], g.said[i], g.charted, g.linksUntold = 0, [mostPeers]float32{}, 0, retellLinks
		}
	}
}

// around returns the links of a peer.
func (a *atlas) around(peer int) []edge {
	if a.charted&(1<<peer) == 0 {
		a.chart(peer)
	}
	return a.links[peer]
}

func (a *atlas) neighbours(peer int) peerSet {
	a.around(peer)
	return a.hears[peer]
}

func (a *atlas) chart(peer int) {
	const unconfirmed = 0.9
	a.charted, a.links[peer], a.hears[peer] = a.charted|1<<peer, a.links[peer][:0], 0
	for other := range a.peers {
		one, back := a.said[peer][other], a.said[other][peer]
		quality := (one + back) / 2
		if one == 0 || back == 0 {
			quality = (one + back) * unconfirmed
		}
		if quality > 0 {
			a.links[peer], a.hears[peer] = append(a.links[peer], edge{other, quality}), a.hears[peer]|1<<other
		}
	}
}

// hearers is the links of a peer that has just been heard. Those that nobody has told of are guessed from how well
// the neighbours hear each other. Otherwise a whole crowd would pass its packet on at once.
func (a *atlas) hearers(peer int) []edge {
	if peer == self {
		return a.around(self)
	}
	links, unknown := slices.Clip(a.around(peer)), len(a.around(peer)) <= 1 && !a.peers[peer].toldLinks
	for _, e := range a.around(self) {
		if unknown {
			links = append(links, edge{e.to, e.quality * a.shared(e.to)})
		} else if e.to != peer && !a.peers[e.to].toldLinks && a.neighbours(peer)&(1<<e.to) == 0 {
			links = append(links, edge{e.to, e.quality * a.shared(peer)})
		}
	}
	return links
}

// shared is the share of this gateway's neighbours that a peer hears too.
func (a *atlas) shared(peer int) float32 {
	return float32((a.neighbours(peer) & a.neighbours(self)).count()) / float32(max(len(a.around(self)), 1))
}

// rivalry is how many others could spoil this gateway's packets, as a share of the usual. A hidden one counts double.
func (a *atlas) rivalry() float64 {
	return (float64(2*a.hidden()+len(a.around(self))) + 0.5) / (2*usualHidden + usualNeighbours)
}

// hidden is how many its neighbours hear, and this gateway does not.
func (a *atlas) hidden() int {
	var all peerSet
	for _, e := range a.around(self) {
		all |= a.neighbours(e.to)
	}
	return (all &^ a.neighbours(self) &^ (1 << self)).count()
}

// company is how many neighbours this gateway has, as a share of the usual.
func (a *atlas) company() float64 { return float64(max(len(a.around(self)), 1)) / usualNeighbours }

// exposure is, at the worst of the neighbours, how many it hears, and about how many groups those make that cannot hear each other.
func (a *atlas) exposure() (most int, groups float64) {
	for _, e := range a.around(self) {
		sum := 0.0
		for _, other := range a.around(e.to) {
			sum += 1 / float64(1+(a.neighbours(other.to)&a.neighbours(e.to)).count())
		}
		most, groups = max(most, len(a.around(e.to))), max(groups, sum)
	}
	return most, groups
}

// addLinks adds those whom this gateway hears, or unless all must fit, the best of them.
func (g *Gateway) addLinks(p *packet, all bool) {
	links := []heardLink{}
	for i, quality := range g.said[self][:len(g.peers)] {
		if quality > 0 {
			links = append(links, heardLink{g.peers[i].id, byte(max(1, math.Round(bestQuality*float64(quality))))})
		}
	}
	slices.SortStableFunc(links, func(a, b heardLink) int { return cmp.Compare(b.quality, a.quality) })
	links = links[:min(len(links), mostPeers/2)]
	if room := (g.room(p) - 1) / 2; room > 0 && (len(links) <= room || !all) {
		p.links, g.toldAt, g.linksUntold = links[:min(len(links), room)], g.now, g.linksUntold-1
	}
}
