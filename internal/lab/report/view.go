package report

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"floodlight.example/floodlight/internal/lab/scenario"
)

// View is a whole cluster at one instant.
type View struct {
	AtS     float64 `json:"at_s"`
	Phones  []int   `json:"phones"` // by number, ascending
	X       float64 `json:"x_m"`    // the middle of the box around them
	Y       float64 `json:"y_m"`
	AcrossM float64 `json:"across_m"`
	Place   string  `json:"place"` // in the scenario's own terms; empty if it has no positions
	// Nearest is the nearest phone of another cluster, or -1, and GapM its distance from Edge, which is one of Phones.
	Nearest       int     `json:"nearest_phone"`
	Edge          int     `json:"edge_phone"`
	GapM          float64 `json:"gap_m"`
	NearestPlace  string  `json:"nearest_place"`
	NearestCutOff bool    `json:"nearest_cut_off"`
	// The same for the main cluster: MainGapM is the gap that must be closed.
	MainNearest int     `json:"main_phone"`
	MainEdge    int     `json:"main_edge_phone"`
	MainGapM    float64 `json:"main_gap_m"`
	MainPlace   string  `json:"main_place"`
	// InRange says that a link to another cluster could have been made.
	InRange       bool       `json:"in_range"`
	InRangeOfMain bool       `json:"in_range_of_main"`
	LongLinks     []IdleLink `json:"long_links"`

	members []int
	at      time.Duration
	noMain  bool
	gapEnds [2]int // MainEdge and MainNearest, as the scenario's places for them
}

// IdleLink is a long link that leads out of a cluster, and joins it to nothing.
type IdleLink struct {
	Near int    `json:"near_phone"`
	Far  int    `json:"far_phone"`
	Why  string `json:"why"`
}

// instant is the mesh at one look.
type instant struct {
	*clusters
	world   *scenario.Scenario
	longUse map[[2]int]longUse
	at      time.Duration
	main    int32
	members [][]int32
	places  []point
}

func (s *survey) instant(look int) *instant {
	pieces := s.look(s.since+time.Duration(look)*s.every, s.every)
	now := &instant{clusters: pieces, world: s.world, longUse: s.longUse, at: s.timeOf(look), main: s.mains[look].root, members: pieces.members()}
	for phone := range s.world.Phones {
		now.places = append(now.places, placeOf(s.world, phone, now.at))
	}
	return now
}

// view takes the root of a cluster that is cut off, or a phone that is off the air.
func (now *instant) view(root int32) View {
	world, members := now.world, now.members[root]
	if now.off[root] {
		members = []int32{root}
	}
	v := View{
		AtS: now.at.Seconds(), at: now.at, noMain: now.main == none, LongLinks: now.idleLinks(root),
		Nearest: none, Edge: none, MainNearest: none, MainEdge: none,
	}
	outside := func(phone int32) bool { return !now.off[phone] && now.root(phone) != root }
	inMain := func(phone int32) bool { return now.root(phone) == now.main }
	area := emptyBox()
	var near []int32
	for _, phone := range members {
		v.members, v.Phones, area = append(v.members, int(phone)), append(v.Phones, world.Number(int(phone))), area.with(now.places[phone])
		if !v.InRangeOfMain {
			near = world.AppendNeighbours(near[:0], int(phone), now.at)
			v.InRange = v.InRange || !now.off[root] && slices.ContainsFunc(near, outside)
			v.InRangeOfMain = slices.ContainsFunc(near, inMain)
		}
	}
	if slices.Sort(v.Phones); !world.Placed() {
		return v
	}
	v.X, v.Y = math.Round((area.low.x+area.high.x)/2), math.Round((area.low.y+area.high.y)/2)
	v.AcrossM, v.Place = math.Round(area.low.to(area.high)), world.Describe(v.X, v.Y)
	if edge, other, gapM := now.closest(v.members, area, outside); other != none {
		v.Nearest, v.Edge, v.GapM = world.Number(other), world.Number(edge), gapM
		v.NearestPlace, v.NearestCutOff = now.describe(other), !inMain(int32(other))
	}
	if edge, other, gapM := now.closest(v.members, area, inMain); other != none {
		v.MainNearest, v.MainEdge, v.MainGapM = world.Number(other), world.Number(edge), gapM
		v.MainPlace, v.gapEnds = now.describe(other), [2]int{edge, other}
	}
	return v
}

func (now *instant) describe(phone int) string {
	return now.world.Describe(now.places[phone].x, now.places[phone].y)
}

// closest finds the nearest pair of a member, all of which are in the area, and a phone that is wanted.
func (now *instant) closest(members []int, area box, wanted func(int32) bool) (edge, nearest int, gapM float64) {
	edge, nearest, gapM = none, none, math.Inf(1)
	for other, at := range now.places {
		if area.to(at) >= gapM || !wanted(int32(other)) {
			continue
		}
		for _, phone := range members {
			if apartM := now.places[phone].to(at); apartM < gapM {
				gapM, nearest, edge = apartM, other, phone
			}
		}
	}
	return edge, nearest, math.Round(gapM)
}

func (now *instant) idleLinks(root int32) []IdleLink {
	links := []IdleLink{}
	inside := func(phone int) bool { return !now.off[phone] && now.root(int32(phone)) == root }
	for _, l := range now.world.LongLinks {
		if inside(l.B) {
			l.A, l.B = l.B, l.A
		}
		if !inside(l.A) || inside(l.B) {
			continue
		}
		idle := IdleLink{now.world.Number(l.A), now.world.Number(l.B), "was in service, but never used"}
		if !now.world.InRange(l.A, l.B, now.at) {
			idle.Why = "was out of service"
		} else if now.off[l.B] {
			idle.Why = "had its far end off the air"
		} else if use := now.longUse[pairOf(l.A, l.B)]; use.turns > 0 {
			idle.Why = fmt.Sprintf("was used at other times: %s in the run, for %.1f s in all", many(use.turns, "turn"), use.up.Seconds())
		}
		if !slices.Contains(links, idle) {
			links = append(links, idle)
		}
	}
	return links
}

// Who names the phones.
func (v *View) Who() string { return who(v.Phones) }

func who(numbers []int) string {
	if len(numbers) == 1 {
		return "phone " + list(numbers)
	}
	return fmt.Sprintf("%s (%s)", many(len(numbers), "phone"), list(numbers))
}

// Where gives the place, the gap to the main cluster, and what became of its long links.
func (v *View) Where() string {
	const mostLinks = 3
	parts := []string{v.place(), v.gap()}
	if v.NearestCutOff && !v.InRange {
		parts = append(parts, fmt.Sprintf("The nearest other is phone %d, %s m from phone %d, but it is cut off too.", v.Nearest, count(int(v.GapM)), v.Edge))
	}
	for _, l := range v.LongLinks[:min(len(v.LongLinks), mostLinks)] {
		parts = append(parts, fmt.Sprintf("The long link from phone %d to phone %d %s.", l.Near, l.Far, l.Why))
	}
	return sentences(parts...)
}

func (v *View) place() string {
	switch {
	case v.Place == "":
		return ""
	case v.AcrossM > 0:
		return fmt.Sprintf("Around %s, and %s m across.", v.Place, count(int(v.AcrossM)))
	}
	return "At " + v.Place + "."
}

// HasGap reports whether there is a view, and it has a distance to close.
func (v *View) HasGap() bool { return v != nil && v.MainNearest != none && !v.InRangeOfMain }

func (v *View) gap() string {
	state := fmt.Sprintf("Out of range at %g s", v.AtS)
	if v.InRange {
		state = fmt.Sprintf("In range of another phone, but not linked to it. At %g s that is cut off too", v.AtS)
	}
	switch {
	case v.InRangeOfMain:
		return "In range of the main cluster, but not linked to it."
	case v.noMain:
		return state + ": there is no main cluster."
	case v.MainNearest == none:
		return state + "."
	}
	return fmt.Sprintf("%s: the gap to the main cluster is %s m, from phone %d to phone %d, at %s.",
		state, count(int(v.MainGapM)), v.MainEdge, v.MainNearest, v.MainPlace)
}

// sentences joins those that are not empty.
func sentences(all ...string) string {
	return strings.Join(slices.DeleteFunc(all, func(s string) bool { return s == "" }), " ")
}
