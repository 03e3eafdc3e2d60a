package gateway

import (
	"bytes"
	"crypto/subtle"
	"slices"
	"time"
)

// mixture is a packet that holds the sum of several pieces. Whoever has all but one of them gets that
// one, so a relay serves both of its sides at once, and repairs different losses with one packet.
type mixture struct {
	from   int
	began  time.Duration
	salt   uint64
	labels []label
	sum    []byte
}

const mostMixtures = 32

func sumOf(pieces []*piece) (sum []byte) {
	for _, p := range pieces {
		sum = append(sum, make([]byte, max(0, len(p.bytes)-len(sum)))...)
		subtle.XORBytes(sum, sum, p.bytes)
	}
	return sum
}

// unpack takes a packet's pieces, and returns those of them that the gateway now has.
func (g *Gateway) unpack(from int, p *packet, began time.Duration) (carried []*piece) {
	before := len(g.pieces)
	switch len(p.labels) {
	case 0:
		return nil
	case 1:
		if got := g.receive(p.payload, g.renewed(from, p), began); got != nil {
			carried = []*piece{got}
		}
	default:
		m := &mixture{from, began, p.salt(), p.labels, slices.Clone(p.payload)}
		var unknown []label
		if carried, unknown = g.sort(m); len(unknown) > 1 {
			g.mixes = append(g.mixes[max(0, len(g.mixes)+1-mostMixtures):], m)
		} else if got := g.solve(m); got != nil {
			carried = append(carried, got)
		}
	}
	for _, c := range carried {
		if c.of == nil {
			g.peers[from].fragment, g.peers[from].patience = c, patience
		}
		for _, l := range p.labels {
			if len(p.labels) == 1 || l.name == nameOf(c.hash, p.salt()) {
				g.redate(c, l.age.before(began))
			}
		}
	}
	g.aired(from, carried, len(p.labels)-len(carried))
	if len(g.pieces) != before {
		g.peel()
	}
	return carried
}

// redate takes another gateway's word for a piece's birth. If that one thinks it much newer than it is,
// it would take the piece's absence from recent digests for a lack, so it goes into them again.
func (g *Gateway) redate(p *piece, born time.Duration) {
	if born > p.shownAt {
		p.shownAt = g.now
	}
	if born != longAgo && born < p.born-4*ageUnit {
		p.born = born
	}
}

// sort divides a mixture's pieces into those that are live here and those that are not.
func (g *Gateway) sort(m *mixture) (known []*piece, unknown []label) {
	for _, l := range m.labels {
		if at := slices.IndexFunc(g.live, func(p *piece) bool { return nameOf(p.hash, m.salt) == l.name }); at >= 0 {
			known = append(known, g.live[at])
		} else {
			unknown = append(unknown, l)
		}
	}
	return known, unknown
}

// solve returns the one piece of a mixture that was unknown.
func (g *Gateway) solve(m *mixture) *piece {
	known, unknown := g.sort(m)
	if len(unknown) != 1 {
		return nil
	}
	padded := slices.Clone(m.sum)
	subtle.XORBytes(padded, padded, sumOf(known))
	// The piece may end in zeros of its own, so its name says where the padding begins.
	const mostZeros = 64
	least := max(len(bytes.TrimRight(padded, "\x00")), 1)
	for length := least; length <= min(len(padded), least+mostZeros); length++ {
		if nameOf(hashOf(padded[:length]), m.salt) == unknown[0].name {
			return g.receive(padded[:length], unknown[0].age, m.began)
		}
	}
	return nil
}

// peel solves the kept mixtures that a new piece has opened.
func (g *Gateway) peel() {
	for i := 0; i < len(g.mixes); i++ {
		m := g.mixes[i]
		if _, unknown := g.sort(m); len(unknown) <= 1 {
			g.mixes = slices.Delete(g.mixes, i, i+1)
			if got := g.solve(m); got != nil {
				g.aired(m.from, []*piece{got}, 0)
			}
			i = -1
		}
	}
}

// oldestShut is the age of the oldest piece that the kept mixtures show to be lacking.
func (g *Gateway) oldestShut() (oldest time.Duration) {
	for _, m := range g.mixes {
		_, unknown := g.sort(m)
		for _, l := range unknown {
			oldest = max(oldest, g.now-l.age.before(m.began))
		}
	}
	return oldest
}
