package report

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"floodlight.example/floodlight/internal/lab/judge"
	"floodlight.example/floodlight/internal/lab/scenario"
)

const (
	islandLooks = 9 // of which the report takes a typical one
	mostLeftOut = 10
)

// Islands is which clusters the gateways join to the main one, at a typical instant.
type Islands struct {
	AtS    float64 `json:"at_s"`
	OnAir  int     `json:"phones_on_air"`
	Joined int     `json:"phones_joined"` // with the main cluster's own
	// Served has each cluster with a gateway, the nearest to the main one first, and LeftOut the largest with none.
	Served  []Island `json:"served"`
	LeftOut []Island `json:"left_out"`
}

// Island is one cluster.
type Island struct {
	View
	Gateways []int `json:"gateways"`
	Hops     int   `json:"hops"`  // of packet radio to the main cluster, or -1 if there is no way
	Hears    []int `json:"hears"` // the gateways of other clusters
	// SOS counts those that its phones saved in the whole run, and Reached those of them that the main cluster got.
	SOS      int     `json:"sos"`
	Reached  int     `json:"sos_reached"`
	SlowestS float64 `json:"slowest_s"`
}

// county is the clusters of one look, with the packet links between them.
type county struct {
	*instant
	hears  map[int32][]int // by root
	hops   map[int32]int
	joined int
}

func (s *survey) county(look int) *county {
	c := &county{instant: s.instant(look), hears: map[int32][]int{}, hops: map[int32]int{}}
	for _, l := range s.world.PacketLinks {
		a, b := c.root(int32(l.A)), c.root(int32(l.B))
		if a != b && !c.off[l.A] && !c.off[l.B] && l.Loss <= judge.UsableLoss && l.From <= c.at && c.at <= l.To {
			c.hears[a], c.hears[b] = append(c.hears[a], l.B), append(c.hears[b], l.A)
		}
	}
	if c.main == none {
		return c
	}
	c.hops[c.main] = 0
	for queue := []int32{c.main}; len(queue) > 0; queue = queue[1:] {
		c.joined += len(c.members[queue[0]])
		for _, phone := range c.hears[queue[0]] {
			if root := c.root(int32(phone)); c.hopsTo(root) == none {
				c.hops[root], queue = c.hops[queue[0]]+1, append(queue, root)
			}
		}
	}
	return c
}

func (c *county) hopsTo(root int32) int {
	if hops, joined := c.hops[root]; joined {
		return hops
	}
	return none
}

func (s *survey) islands(calls []arrival) *Islands {
	if len(s.world.PacketLinks) == 0 {
		return nil
	}
	var looks []*county
	for n := range islandLooks {
		looks = append(looks, s.county(len(s.mains)*(2*n+1)/(2*islandLooks)))
	}
	slices.SortStableFunc(looks, func(a, b *county) int { return a.joined - b.joined })
	c := looks[len(looks)/2]
	all := &Islands{AtS: c.at.Seconds(), OnAir: c.census().On, Joined: c.joined, Served: []Island{}, LeftOut: []Island{}}
	gateways := map[int32][]int{}
	for _, phone := range scenario.Gateways(s.world.PacketLinks) {
		gateways[c.root(int32(phone))] = append(gateways[c.root(int32(phone))], phone)
	}
	var roots []int32
	for root, members := range c.members {
		if len(members) > 0 {
			roots = append(roots, int32(root))
		}
	}
	slices.SortStableFunc(roots, func(a, b int32) int {
		return cmp.Or(cmp.Compare(uint(c.hopsTo(a)), uint(c.hopsTo(b))), len(c.members[b])-len(c.members[a]))
	})
	for _, root := range roots {
		if gateways[root] != nil {
			all.Served = append(all.Served, c.island(root, gateways[root], calls))
		} else if root != c.main && len(all.LeftOut) < mostLeftOut {
			all.LeftOut = append(all.LeftOut, c.island(root, nil, calls))
		}
	}
	return all
}

func (c *county) island(root int32, gateways []int, calls []arrival) Island {
	numbers := func(phones []int) []int {
		all := []int{}
		for _, phone := range phones {
			all = append(all, c.world.Number(phone))
		}
		slices.Sort(all)
		return slices.Compact(all)
	}
	i := Island{View: c.view(root), Gateways: numbers(gateways), Hops: c.hopsTo(root), Hears: numbers(c.hears[root])}
	for _, call := range calls {
		if send := &c.world.Sends[call.Send]; c.root(int32(send.Phone)) == root {
			if i.SOS++; call.at != scenario.Never {
				i.Reached, i.SlowestS = i.Reached+1, max(i.SlowestS, (call.at-send.At).Round(time.Second).Seconds())
			}
		}
	}
	return i
}

// markJoined notes the stretches that a gateway joined to the main cluster, at the instant of their view.
func (s *survey) markJoined(cutOffs []CutOff) {
	for i := range cutOffs {
		if v := &cutOffs[i].View; len(s.world.PacketLinks) > 0 {
			c := s.county(s.lookAfter(v.at))
			cutOffs[i].Gateway = c.hopsTo(c.root(int32(v.members[0]))) > 0
		}
	}
}

// Summary says how much the gateways join.
func (all *Islands) Summary() string {
	joined := 0
	for _, i := range all.Served {
		if i.Hops > 0 {
			joined++
		}
	}
	return fmt.Sprintf("At %g s, gateways joined %s to the main cluster, and together those had %s of %s on the air. Only SOS cross between them.",
		all.AtS, many(joined, "island"), count(all.Joined), many(all.OnAir, "phone"))
}

// Story says where the island is, how it is joined, and what became of its SOS.
func (i *Island) Story() string {
	way := "No gateway joins it to the main cluster."
	switch {
	case i.Hops == 0:
		way = "It is the main cluster."
	case i.Hops > 0:
		way = fmt.Sprintf("It is %s from the main cluster.", many(i.Hops, "hop"))
	}
	var radio, calls string
	if len(i.Gateways) > 0 {
		radio = fmt.Sprintf("Its gateway, %s, hears %s.", who(i.Gateways), many(len(i.Hears), "other"))
	}
	if i.SOS > 0 && i.Hops != 0 {
		calls = fmt.Sprintf("%s of its %s SOS reached the main cluster.", count(i.Reached), count(i.SOS))
		if i.Reached > 0 {
			calls += fmt.Sprintf(" The slowest took %g s.", i.SlowestS)
		}
	}
	return sentences(i.place(), way, radio, calls)
}
