package gateway

import (
	"cmp"
	"slices"
	"time"

	"floodlight.example/floodlight/internal/mesh/message"
)

// Bounds on what is kept whole in memory. Of history, only names are.
const (
	mostLive  = 512
	mostLoose = 400
)

// mostHistory is how many pieces a gateway remembers: those whose messages are dated latest. Gateways
// that have been shown the same therefore keep the same, with no clock. All on a channel must agree on it.
const mostHistory = 1 << 16

// stock is what the gateway has.
type stock struct {
	held    map[message.Key]*held
	pieces  map[uint64]*piece // by hash, loose ones too
	whole   []*piece          // those of held messages, by place
	sum     uint32            // of their hashes
	live    []*piece          // those that have been of interest lately, loose ones too
	loose   []*piece          // fragments of messages that are not whole yet, oldest first
	mixes   []*mixture
	callers callers
}

// held is a message whose signature has been checked. No other is ever sent.
type held struct {
	key     message.Key
	urgency Urgency
	talked  bool // its caller had sent too many
	pieces  []*piece
}

type piece struct {
	hash    uint64
	place   uint64 // orders history, by the origin's clock
	of      *held  // nil while it is loose
	index   int
	born    time.Duration // when it first came to any gateway, as far as is known
	shownAt time.Duration // when it came here, or was last sent here needlessly
	*belief               // nil unless it is live
}

// term is what a piece adds to a digest's sum.
func (p *piece) term() uint32 { return uint32(p.hash & sumMask) }

// keep adds a sound message.
func (g *Gateway) keep(m *message.Message, rank Rank, born time.Duration) {
	if rank.Urgency == Fleeting && born == longAgo {
		return
	}
	h, parts := &held{key: m.Key, urgency: rank.Urgency}, g.cut(m)
	if g.held[m.Key] = h; born != longAgo && rank.Caller != "" {
		h.talked = g.callers.talked(rank.Caller, born)
	}
	for i, bytes := range parts {
		hash := hashOf(bytes)
		p := g.pieces[hash]
		if p == nil {
			p = &piece{hash: hash, born: born, shownAt: born}
			if g.pieces[hash] = p; born != longAgo {
				g.enliven(p, bytes, 1)
			}
		} else if p.of != nil {
			continue // a twin's, whose tag is the same by chance
		}
		g.loose = slices.DeleteFunc(g.loose, func(l *piece) bool { return l == p })
		p.of, p.index, p.place = h, i, uint64(m.Key.UnixSeconds())<<16|hash>>24&0xffff
		h.pieces = append(h.pieces, p)
		g.whole, g.sum = slices.Insert(g.whole, g.rank(p.place), p), g.sum^p.term()
		g.gained(p)
	}
}

// rank counts the whole pieces below a place.
func (s *stock) rank(place uint64) int {
	at, _ := slices.BinarySearchFunc(s.whole, place, func(p *piece, place uint64) int { return cmp.Compare(p.place, place) })
	return at
}

// enliven starts to follow who has a piece.
func (g *Gateway) enliven(p *piece, bytes []byte, lack float32) {
	p.belief = newBelief(bytes, g.now, lack)
	g.live = append(g.live, p)
}

// revive makes a piece of history live, unless the node no longer has it.
func (g *Gateway) revive(p *piece) bool {
	if p.belief == nil {
		m := g.host.Get(p.of.key)
		if m == nil {
			return false
		}
		g.enliven(p, g.cut(m)[p.index], 0)
	}
	return true
}

// retire stops following pieces that nobody has sent or asked for lately, and if there are still too many, the least urgent.
// A survey brings them back.
func (g *Gateway) retire() {
	g.bury(func(p *piece) bool {
		return g.now-p.movedAt >= recentFor || p.of.urgency == Fleeting && g.now-p.born > lately
	})
	for t := spareTier; len(g.live)-len(g.loose) > mostLive; t-- {
		excess := len(g.live) - len(g.loose) - mostLive
		g.bury(func(p *piece) bool {
			if g.tier(p) == t {
				excess--
			}
			return g.tier(p) == t && excess >= 0
		})
	}
	g.trim()
	for len(g.loose) > 0 && (len(g.loose) > mostLoose || g.now-g.loose[0].movedAt > 4*lately) {
		g.drop(g.loose[0])
	}
	g.mixes = slices.DeleteFunc(g.mixes, func(m *mixture) bool { return g.now-m.began > recentFor })
}

// bury makes history of some of the whole pieces that are live, or forgets them if they are fleeting.
// Gateways agree on a piece's age to within seconds, so their digests differ only for that long.
func (s *stock) bury(chosen func(*piece) bool) {
	s.live = slices.DeleteFunc(s.live, func(p *piece) bool {
		if p.of != nil && chosen(p) {
			if p.belief = nil; p.of.urgency == Fleeting {
				s.forget(len(s.whole), func(other *piece) bool { return other == p })
			}
		}
		return p.belief == nil
	})
}

// trim forgets the messages that lie wholly beyond mostHistory, once they are no longer live.
func (s *stock) trim() {
	if excess := len(s.whole) - mostHistory; excess > 0 {
		horizon := s.whole[excess].place
		s.forget(excess, func(p *piece) bool {
			return !slices.ContainsFunc(p.of.pieces, func(part *piece) bool { return part.belief != nil || part.place >= horizon })
		})
	}
}

// forget takes some of the oldest pieces out of history.
func (s *stock) forget(among int, chosen func(*piece) bool) {
	kept := slices.DeleteFunc(s.whole[:among], func(p *piece) bool {
		gone := chosen(p)
		if gone {
			s.sum ^= p.term()
			delete(s.pieces, p.hash)
			delete(s.held, p.of.key)
		}
		return gone
	})
	s.whole = slices.Delete(s.whole, len(kept), among)
}

func (s *stock) isLoose(p *piece) bool { return p != nil && p.of == nil && s.pieces[p.hash] == p }

// drop forgets a loose piece.
func (g *Gateway) drop(p *piece) {
	is := func(other *piece) bool { return other == p }
	g.loose, g.live = slices.DeleteFunc(g.loose, is), slices.DeleteFunc(g.live, is)
	delete(g.pieces, p.hash)
}

// receive takes a piece off the channel. It returns nil for one that is no use.
func (g *Gateway) receive(bytes []byte, a age, began time.Duration) *piece {
	hash, born := hashOf(bytes), a.before(began)
	p := g.pieces[hash]
	if p != nil {
		if p.belief == nil {
			g.enliven(p, slices.Clone(bytes), 0)
		}
		return p
	}
	fragment := isFragment(bytes)
	if fragment && (len(bytes) <= fragmentHead || bytes[3] >= bytes[4]) {
		return nil
	}
	p = &piece{hash: hash, born: born, shownAt: g.now}
	lack := float32(1)
	if g.missedWhileAway(born) {
		lack = 0
	}
	g.pieces[hash], g.loose = p, append(g.loose, p)
	g.enliven(p, slices.Clone(bytes), lack)
	g.recall(p)
	if fragment {
		g.assemble(p)
	} else {
		g.accept(bytes, born)
		if p.of == nil {
			g.drop(p)
			return nil
		}
	}
	g.progressed(p)
	return p
}

// assemble tries the message that a new fragment belongs to. Of rivals for one index the last to come is
// kept, and a digest then denies the other, so that it is sent again if it was the true one.
func (g *Gateway) assemble(fresh *piece) {
	head := fresh.bytes[:fragmentHead]
	parts := make([]*piece, head[4])
	for _, p := range slices.Clone(g.loose) {
		if [3]byte(p.bytes) == [3]byte(head) && p.bytes[4] == head[4] {
			if rival := parts[p.bytes[3]]; rival != nil {
				g.drop(rival)
			}
			parts[p.bytes[3]] = p
		}
	}
	if slices.Contains(parts, nil) {
		return
	}
	var raw []byte
	born := fresh.born
	for _, p := range parts {
		raw, born = append(raw, p.bytes[fragmentHead:]...), min(born, p.born)
	}
	g.accept(raw, born)
}

func (g *Gateway) accept(raw []byte, born time.Duration) {
	m, err := message.Parse(expand(raw))
	if err != nil || g.held[m.Key] != nil || !g.host.Verify(m) {
		return
	}
	if rank := g.host.Rank(m); rank.Urgency < StayHome {
		g.keep(m, rank, born)
		g.host.Take(m, min(g.now-born, History))
	}
}
