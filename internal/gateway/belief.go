package gateway

import "time"

// belief is what the gateway thinks of who has a live piece. Receipts would cost too much air, so it
// follows from who was heard sending what, and digests correct it.
type belief struct {
	bytes    []byte
	movedAt  time.Duration // when it was last sent, or found to be lacking
	airedAt  time.Duration // when it was last sent
	sent     bool          // by this gateway
	owed     bool          // a neighbour has asked this gateway by name, and others may not know that it lacks it
	leftTill time.Duration // it has asked another, who has until then
	backlog  bool          // see backlogTier

	lack    [mostPeers]float32 // the chance that each peer lacks it
	lacking peerSet            // those for which that is not 0
	shownBy peerSet            // those that have given a sign of having it
	untold  [mostPeers]float32 // the chance that no digest has shown the peer so
}

func newBelief(bytes []byte, now time.Duration, lack float32) *belief {
	b := &belief{bytes: bytes, movedAt: now, airedAt: longAgo}
	for i := self + 1; i < mostPeers; i++ {
		b.untold[i] = 1
		b.setLack(i, lack)
	}
	return b
}

func (b *belief) setLack(peer int, lack float32) {
	const negligible = 0.015
	if b.lack[peer], b.lacking = lack, b.lacking|1<<peer; lack < negligible {
		b.lack[peer], b.lacking = 0, b.lacking&^(1<<peer)
	}
}

// has notes that a peer surely has the piece.
func (b *belief) has(peer int) {
	b.setLack(peer, 0)
	b.shownBy |= 1 << peer
}

// probablyLacking is the peers that more likely lack the piece than not.
func (b *belief) probablyLacking() (set peerSet) {
	for peer := range b.lacking.all() {
		if b.lack[peer] > 0.5 {
			set |= 1 << peer
		}
	}
	return set
}

// meanLack is the share of some peers that lack the piece.
func (b *belief) meanLack(among peerSet) (share float64) {
	for peer := range (b.lacking & among).all() {
		share += float64(b.lack[peer]) / float64(among.count())
	}
	return share
}

// weigh applies Bayes' rule, for a sign that is so many times as likely if the peer lacks the piece.
func (b *belief) weigh(peer int, times float32) {
	lack := b.lack[peer]
	b.setLack(peer, lack*times/(lack*times+1-lack))
}

// admitted notes that a peer's filter admits the piece. It may have come from a gateway that is not heard here, so no lack was certain.
func (b *belief) admitted(peer int, falseRate float32) {
	b.setLack(peer, min(b.lack[peer], float32(surestAdmitted)))
	b.weigh(peer, falseRate)
	b.shownBy |= 1 << peer
}

// able is the chance that a peer could send a piece, for which it needs the whole message.
func (p *piece) able(peer int) float32 {
	chance := float32(1)
	for _, part := range p.of.pieces {
		if part.belief != nil {
			chance *= 1 - part.lack[peer]
		}
	}
	return chance
}

// aired notes that a peer has sent some pieces in one packet, with others that are unknown here.
// One who lacks several of them keeps the sum, and often opens it later.
func (g *Gateway) aired(from int, pieces []*piece, unknown int) {
	var before [mostMixed]float32
	for _, e := range g.hearers(from) {
		arrives := e.quality * float32(airedOdds)
		for range unknown {
			arrives *= 0.85
		}
		for i, p := range pieces {
			before[i] = p.lack[e.to]
		}
		for i, p := range pieces {
			gets := arrives
			for j := range pieces {
				if j != i {
					gets *= 1 - before[j]*float32(mixDelay)
				}
			}
			p.setLack(e.to, p.lack[e.to]*max(1-gets, 0.03))
		}
	}
	for _, p := range pieces {
		if p.has(from); p.of != nil && from != self { // nobody sends a part of less than the whole
			for _, part := range p.of.pieces {
				if part.belief != nil {
					part.has(from)
				}
			}
		}
		p.movedAt, p.airedAt, p.sent = g.now, g.now, p.sent || from == self
	}
}

// rested notes that a peer has no more to send. Those whom it hears, and this gateway does not, then probably have what it has.
func (g *Gateway) rested(from int) {
	hidden := g.neighbours(from) &^ g.neighbours(self)
	for _, p := range g.live {
		for peer := range (p.lacking & hidden).all() {
			p.setLack(peer, p.lack[peer]*(float32(restedLack)+float32(1-restedLack)*p.lack[from]))
		}
	}
}

// shown notes that a peer's digest has let its neighbours see whether they lack a piece.
func (g *Gateway) shown(from int, p *piece) {
	if p.lacking&g.neighbours(from)&g.neighbours(self) == 0 {
		return
	}
	for _, e := range g.around(from) {
		p.untold[e.to] *= 1 - 0.8*e.quality
	}
}
