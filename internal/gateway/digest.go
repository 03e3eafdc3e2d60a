package gateway

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// This file makes digests. standing.go reads them.

func (g *Gateway) room(p *packet) int { return g.channel.PacketBytes - len(p.encode()) }

func (g *Gateway) addFilter(p *packet, pieces []*piece, bitsEach float64) {
	if len(pieces) > 0 {
		p.digest.filter = filter{make([]byte, min(g.room(p), math.MaxUint8, int(float64(len(pieces))*bitsEach/8)+1)), p.salt()}
	}
	for _, piece := range pieces {
		p.digest.filter.add(piece.hash)
	}
	g.counted(self, p.digest.count)
}

// addRecent adds a digest of what came lately, if there is room. Unless reach is 0, it goes back that far,
// and to the birth of any piece that is still on the move.
func (g *Gateway) addRecent(p *packet, reach time.Duration, bitsEach float64, carried []*piece) {
	const fewestBitsEach = 3
	if p.digest = (&digest{count: len(g.whole), sum: g.sum}); g.room(p) < 0 {
		p.digest = nil
		return
	}
	since := g.now - reach
	for _, piece := range g.live {
		isCarried := slices.Contains(carried, piece)
		if reach > 0 && !g.isHistory(piece) && (isCarried || g.now-piece.movedAt < g.span(movingFor)) {
			since = min(since, piece.born-2*ageUnit)
		}
		if !isCarried {
			g.shown(self, piece)
		}
	}
	newest := slices.Clone(g.live)
	slices.SortStableFunc(newest, func(a, b *piece) int { return cmp.Compare(b.shownAt, a.shownAt) })
	// The span claims that all which came within it is in the filter.
	span := min(g.now-g.started+ageUnit, recentFor)
	for i, most := 0, 8*min(g.room(p), math.MaxUint8)/fewestBitsEach; i < len(newest); i++ {
		if newest[i].shownAt < since || i == most {
			span, newest = min(span, g.now-newest[i].shownAt), newest[:i]
		}
	}
	p.digest.span = age(span / ageUnit)
	g.addFilter(p, newest, bitsEach)
}

// surveys go through history from the newest down, and stay on a range for as long as it yields.
type surveys struct {
	surveyedAt           time.Duration
	surveyFrom, surveyTo uint64 // of the last
	found                bool   // history has come since
	sweeps               int    // how many have reached the oldest
}

func (s *surveys) surveysAll() bool { return s.surveyFrom == 0 && s.surveyTo == lastPlace }

// addSurvey adds a digest of as much history as fits.
func (g *Gateway) addSurvey(p *packet) {
	const bitsEach = 6
	switch {
	case g.now-g.surveyedAt > 4*lately:
		g.surveyTo = lastPlace
	case !g.found:
		g.surveyTo = (g.surveyFrom - 1) & lastPlace
	}
	p.digest = &digest{count: len(g.whole), sum: g.sum, survey: true, to: g.surveyTo}
	fit, end := 8*min(g.room(p), math.MaxUint8)/bitsEach, g.rank(g.surveyTo+1)
	loose := g.loose[max(0, len(g.loose)-fit):]
	start := max(0, end-max(fit-len(loose), fit/2))
	if start > 0 {
		p.digest.from = g.whole[start].place
		start = g.rank(p.digest.from)
	}
	g.sweeps += int(flag(start == 0, 1))
	g.surveyedAt, g.surveyFrom, g.found = g.now, p.digest.from, false
	g.addFilter(p, slices.Concat(g.whole[start:end], loose), bitsEach)
}
