package gateway

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// patience is how many times a neighbour is asked on the strength of one packet.
const patience = 4

// standing is how a neighbour's last digest compares with the stock, which may have grown since.
type standing struct {
	digest *digest
	madeAt time.Duration
	// Take away all that is here and that the digest does not deny, and this is left of its count and sum.
	surplus  int
	residue  uint32
	patience float64 // for how many more askings that is good
	untold   float32 // the chance that it lacks something that its filter did not reveal, and has not been shown so
}

// ahead reports whether the neighbour has something that this gateway lacks.
func (s *standing) ahead() bool { return s.surplus > 0 || s.surplus == 0 && s.residue != 0 }

// level reports whether it has just what the gateway has, but for what it denied.
func (s *standing) level() bool { return s.surplus == 0 && s.residue == 0 }

// covers reports whether a piece would be in the filter, if the neighbour had it.
func (s *standing) covers(p *piece) bool {
	if d := s.digest; d.survey {
		return p.of == nil || d.from <= p.place && p.place <= d.to
	}
	return p.born != longAgo && p.born-ageUnit > s.digest.span.before(s.madeAt)
}

func (s *standing) denies(p *piece) bool { return s.covers(p) && !s.digest.filter.admits(p.hash) }

// compare returns the whole pieces that the neighbour surely lacks, and takes them out of its standing.
func (g *Gateway) compare(s *standing) (denied []*piece) {
	if s.level() {
		return nil
	}
	suspects := g.live
	if d := s.digest; d.survey {
		suspects = g.whole[g.rank(d.from):max(g.rank(d.from), g.rank(d.to+1))]
	}
	for _, p := range suspects {
		if p.of != nil && s.denies(p) {
			denied, s.surplus, s.residue = append(denied, p), s.surplus+1, s.residue^p.term()
		}
	}
	if s.surplus == 1 { // the sum names one that came to it earlier than was thought
		if at := slices.IndexFunc(denied, func(p *piece) bool { return p.term() == s.residue }); at >= 0 {
			denied, s.surplus, s.residue = slices.Delete(denied, at, at+1), 0, 0
		}
	}
	if s.surplus == -1 { // the sum names the one that the filter missed
		if at := slices.IndexFunc(g.whole, func(p *piece) bool { return p.term() == s.residue }); at >= 0 {
			denied, s.surplus, s.residue = append(denied, g.whole[at]), 0, 0
		}
	}
	return denied
}

// read learns from a neighbour's digest, which came in the same packet as the carried pieces.
func (g *Gateway) read(from int, by *packet, began time.Duration, carried []*piece) {
	d := by.digest
	d.filter.bits = slices.Clone(d.filter.bits)
	s := &g.peers[from].standing
	*s = standing{digest: d, madeAt: began, surplus: d.count - len(g.whole), residue: d.sum ^ g.sum, patience: patience}
	if !g.heeds(difference{s.surplus, s.residue}) {
		if s.patience = 0; !d.survey { // one who asks is still answered
			s.surplus, s.residue = 0, 0
		}
	}
	denied := g.compare(s)
	if s.level() { // so it has forgotten any message of which it sent only a part
		g.peers[from].fragment = nil
	}
	g.askedInVain = len(by.labels) == 0 && by.next == g.peers[self].id && s.level() && len(denied) == 0
	// Were all who hear it to bring it up to date, those who are hidden from each other would drown each other out.
	leave := d.survey && by.next != g.peers[self].id && float64(len(denied)) >= manyDenied
	g.reviveFirst(from, denied)
	isDenied := make(map[*piece]bool, len(denied))
	for _, p := range denied {
		isDenied[p] = true
	}
	falseRate := float32(d.filter.falseRate())
	for _, p := range g.live {
		switch {
		case slices.Contains(carried, p):
			continue
		case len(denied) > 0 && isDenied[p] || p.of == nil && s.denies(p):
			if old := d.survey && g.now-p.born > g.span(oldDenied); old && by.next == g.peers[self].id {
				p.owed, p.leftTill = true, 0
			} else if old && leave && p.lack[from] < 0.5 {
				p.owed, p.leftTill = false, g.now+g.span(leaveFor*(0.5+g.luck)*float64(2-g.said[self][from]))
			}
			g.lacks(from, p, began)
			continue
		case s.level() && p.of != nil:
			p.has(from)
		case p.lack[from] > 0 && s.covers(p):
			p.admitted(from, falseRate)
		}
		g.shown(from, p)
	}
	if s.surplus < 0 {
		s.untold = 1
		g.suspect(from)
	}
	g.counted(from, d.count)
}

// reviveFirst revives the most urgent of the history that a neighbour lacks, and of that the newest. It will ask again.
func (g *Gateway) reviveFirst(neighbour int, denied []*piece) {
	const most, few = 200, 32
	slices.SortStableFunc(denied, func(a, b *piece) int {
		return cmp.Or(cmp.Compare(a.of.urgency, b.of.urgency), cmp.Compare(b.of.key.UnixSeconds(), a.of.key.UnixSeconds()))
	})
	for _, p := range denied[:min(len(denied), most)] {
		if g.revive(p) && (g.isHistory(p) || p.born < g.peers[neighbour].backAt-lately) {
			p.backlog = len(denied) > few
		}
	}
}

// lacks notes a denial. A packet waits in its modem while others are heard, so one that closely follows the piece may be stale.
func (g *Gateway) lacks(peer int, p *piece, began time.Duration) {
	sure := float32(1)
	if p.airedAt > began-g.turn/3 {
		sure = 0.55
	}
	if p.lack[peer] < 0.5 {
		p.movedAt = g.now
	}
	surprise := max(sure-p.lack[peer], 0)
	p.setLack(peer, p.lack[peer]+surprise)
	p.shownBy &^= 1 << peer
	// One collision stops a piece for a whole side: for those beyond the peer, and those who hear the same hidden senders.
	hidden := g.neighbours(peer) &^ g.neighbours(self) &^ (1 << self)
	for other := range (g.neighbours(peer) &^ p.shownBy &^ (1 << self)).all() {
		shares := float32(beyondLack)
		if hidden&(1<<other) == 0 {
			shares = float32(alikeLack) * float32((g.neighbours(other) & hidden).count()) / float32(max(hidden.count(), 1))
		}
		p.setLack(other, p.lack[other]+(1-p.lack[other])*surprise*shares)
	}
}

// suspect shares out what a neighbour's count shows it to lack, among the pieces that are too old for its filter.
func (g *Gateway) suspect(from int) {
	const share, mostTimes = 0.7, 8
	s, expected := &g.peers[from].standing, float32(0.01)
	var uncovered []*piece
	for _, p := range g.live {
		if p.of != nil && p.lack[from] > 0 && !s.covers(p) {
			uncovered, expected = append(uncovered, p), expected+p.lack[from]
		}
	}
	for _, p := range uncovered {
		p.weigh(from, min(max(share*float32(-s.surplus)/expected, 1), mostTimes))
	}
}

// counted notes that a peer's count has shown its neighbours that they lack something. This gateway's own can show no more, even if it has since shrunk.
func (g *Gateway) counted(from, count int) {
	for _, e := range g.around(from) {
		if s := &g.peers[e.to].standing; from == self || s.digest != nil && s.digest.count < count {
			s.untold *= 1 - e.quality
		}
	}
}

// recall holds a new piece against the digests that came after its birth and before it.
func (g *Gateway) recall(p *piece) {
	for i := range g.peers {
		switch s := &g.peers[i].standing; {
		case s.digest == nil || s.madeAt < p.born:
		case !s.ahead(): // it had nothing that was lacking here
			p.setLack(i, max(p.lack[i], 0.7))
		case !s.digest.survey && s.covers(p) && !s.denies(p):
			p.admitted(i, float32(max(s.digest.filter.falseRate(), 0.1)))
		}
	}
}

// gained brings the standings up to date with a piece that has become whole.
func (g *Gateway) gained(p *piece) {
	for i := range g.peers {
		switch s := &g.peers[i].standing; {
		case s.digest == nil:
		case s.ahead() && (p.born < s.madeAt+ageUnit && !s.denies(p) || s.residue == p.term()):
			s.surplus, s.residue = s.surplus-1, s.residue^p.term()
		case p.born == longAgo && s.digest.count < len(g.whole):
			s.untold = 1
		}
	}
}

// outnumbered reports whether a neighbour has a good deal that this gateway lacks.
func (g *Gateway) outnumbered() bool {
	return slices.ContainsFunc(g.peers, func(p peer) bool { return p.surplus > manyPieces && p.patience > 0 })
}

// lead is from -1 to 1, as this gateway has far less or far more than a neighbour lately had.
func (g *Gateway) lead(neighbour int) float64 {
	const lastsFor, manyCalls = 60, 6 // turns, and calls
	if p := &g.peers[neighbour]; p.digest != nil && g.now-p.heardAt < g.span(lastsFor) {
		return math.Tanh(float64(len(g.whole)-p.digest.count) / (manyCalls * g.fragments))
	}
	return 0
}

func (g *Gateway) meanLead() (mean float64) {
	for _, e := range g.around(self) {
		mean += g.lead(e.to) / float64(len(g.around(self)))
	}
	return mean
}
