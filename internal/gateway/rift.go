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
// what stays at home. So one that lasts is looked into ever less often. A new one is always heeded.
type rift struct {
	difference
	looking bool
	lookAt  time.Duration // when this look began, or the next will
	sweeps  int           // of the surveys, when it began
	looks   int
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
	searched := d.count < 0 || g.sweeps > r.sweeps+1 // what it lacks has been looked for in all of history
	if r.looking && searched && g.now > r.lookAt+lately {
		r.looking, r.lookAt, r.looks = false, g.now, r.looks+1
		if r.looks > eagerLooks {
			r.lookAt += time.Duration(float64(lately) * math.Pow(growth, float64(min(r.looks-eagerLooks, mostGrowths))))
		}
	}
	if !r.looking && g.now >= r.lookAt {
		r.looking, r.lookAt, r.sweeps = true, g.now, g.sweeps
	}
	if !r.looking {
		g.ignoredAt = g.now
	}
	return r.looking
}

func (g *Gateway) riftOf(d difference) *rift {
	if at := slices.IndexFunc(g.known, func(r rift) bool { return r.difference == d }); at >= 0 {
		return &g.known[at]
	}
	if len(g.known) == mostRifts {
		first := slices.MinFunc(g.known, func(a, b rift) int { return cmp.Compare(a.lookAt, b.lookAt) })
		g.known = slices.DeleteFunc(g.known, func(r rift) bool { return r == first })
	}
	g.known = append(g.known, rift{difference: d})
	return &g.known[len(g.known)-1]
}
