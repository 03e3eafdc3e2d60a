package gateway

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const mostRifts = 32

// difference is between a neighbour's count and sum and this gateway's. It stays the same while both gain the same pieces.
type difference struct {
	count int
	sum   uint32
}

// A rift is a difference that has been seen. Some can never be mended: a node has given up a body, or hosts disagree on
// what stays at home. So one that lasts is heeded for a few minutes at a time, ever less often. A new one is always heeded.
type rift struct {
	difference
	sweeps           int // of the surveys, when it was first seen
	looks            int
	heedTill, lookAt time.Duration
}

type rifts struct {
	known     []rift
	ignoredAt time.Duration
}

// heeds reports whether a difference is worth any packet now.
func (g *Gateway) heeds(d difference) bool {
	const eagerLooks, growth, mostGrowths = 3, 1.5, 13 // about a day
	if d == (difference{}) {
		return true
	}
	r := g.riftOf(d)
	if g.now >= r.lookAt {
		if r.looks > eagerLooks {
			g.surveyedAt = g.now // so that surveys go on from where they stopped
		}
		if d.count < 0 || g.sweeps > r.sweeps+1 { // all history has been searched for it
			r.looks++
		}
		pause := float64(lately) * math.Pow(growth, float64(min(max(r.looks-eagerLooks, 0), mostGrowths)))
		r.heedTill, r.lookAt = g.now+lately, g.now+time.Duration(pause)
	}
	if g.now >= r.heedTill {
		g.ignoredAt = g.now
	}
	return g.now < r.heedTill
}

func (g *Gateway) riftOf(d difference) *rift {
	if at := slices.IndexFunc(g.known, func(r rift) bool { return r.difference == d }); at >= 0 {
		return &g.known[at]
	}
	if len(g.known) == mostRifts {
		first := slices.MinFunc(g.known, func(a, b rift) int { return cmp.Compare(a.lookAt, b.lookAt) })
		g.known = slices.DeleteFunc(g.known, func(r rift) bool { return r == first })
	}
	g.known = append(g.known, rift{difference: d, sweeps: g.sweeps})
	return &g.known[len(g.known)-1]
}
