package report

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"floodlight.example/floodlight/internal/lab/judge"
	"floodlight.example/floodlight/internal/lab/scenario"
)

// Limits that keep a report to a few megabytes, and its replay smooth.
const (
	mostPhones    = 5000
	mostBreaches  = 500 // phones that are added to the sample for each broken promise
	mostCutOff    = 10  // and for each stretch that was cut off
	mostSteps     = 120
	mostLinks     = 60_000
	mostLongLinks = 500
	leastStep     = 250 * time.Millisecond
)

// movie is what the map replays. Clusters are found among all phones, and drawn at a sample of them.
// assets/replay.js declares the same shape.
type movie struct {
	DurationS float64 `json:"duration_s"`
	// Metres is the length of one unit of the places, or zero if the phones have no real positions.
	Metres float64 `json:"metres"`
	// Numbers are those of the sample's phones. Elsewhere a phone is its place in this.
	Numbers []int    `json:"numbers"`
	Labels  []string `json:"labels"` // what is known of each, apart from its cluster
	Places  []byte   `json:"places"` // x and y of each at the start, as little-endian uint16
	Movers  []int    `json:"movers"`
	Broken  []int    `json:"broken"` // those at which a promise was broken
	// Frames are evenly spaced from the start of the run to its end, with one more at each time that the report points at.
	Frames    []frame    `json:"frames"`
	Links     [][4]int   `json:"links"` // two phones, and the link's first and last frame; none unless every phone is drawn
	LongLinks []longLink `json:"long_links"`
	Areas     []area     `json:"areas"` // one for each of CutOffs.Worst
	Stories   []story    `json:"stories"`
	Gaps      []gap      `json:"gaps"`
	Air       *airMap    `json:"air"`

	phones []int // the sample, ascending
}

type frame struct {
	census
	AtS     float64 `json:"at_s"`
	Colours []byte  `json:"colours"`
	Places  []byte  `json:"places"` // of the movers
}

type area struct {
	Box   [4]int  `json:"box"` // left, bottom, right and top
	FromS float64 `json:"from_s"`
	ToS   float64 `json:"to_s"`
	AtS   float64 `json:"at_s"`          // when its phones were in the box
	Gap   []int   `json:"gap,omitempty"` // its ends, the near one first
}

// gap is the way from a cluster that is cut off to the main one. It is drawn at the instant that it was measured.
type gap struct {
	Ends   [2]int  `json:"ends"`
	Metres float64 `json:"metres"`
	AtS    float64 `json:"at_s"`
}

type longLink struct {
	Ends  [2]int  `json:"ends"`
	FromS float64 `json:"from_s"`
	ToS   float64 `json:"to_s"`
}

// chart says where a phone is drawn.
type chart struct {
	world *scenario.Scenario
	graph []point // nil if the scenario has positions
	low   point
	unit  float64
}

func (c *chart) at(phone int, t time.Duration) point {
	if c.graph != nil {
		return c.graph[phone]
	}
	return placeOf(c.world, phone, t)
}

func (c *chart) scaled(p point) (x, y int) {
	return int((p.x - c.low.x) / c.unit), int((p.y - c.low.y) / c.unit)
}

func (c *chart) pack(to []byte, p point) []byte {
	x, y := c.scaled(p)
	return binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint16(to, uint16(x)), uint16(y))
}

func newMovie(result *judge.Result, mesh *survey, found Findings) *movie {
	world, cutOffs := result.Run.World, found.CutOffs.Worst
	m := &movie{
		DurationS: world.DurationS, Stories: pickStories(result, found.Main),
		Movers: []int{}, Broken: []int{}, Links: [][4]int{}, Areas: []area{}, LongLinks: []longLink{}, Gaps: []gap{},
	}
	m.sample(result, found)
	m.label(result)
	times := m.frameTimes(result, cutOffs)
	c := &chart{world: world}
	reach := world.Radio.RangeM
	if !world.Placed() {
		c.graph, reach = layOut(world), 1
	}
	m.Frames = make([]frame, len(times))
	places := m.place(c, times)
	for f, t := range times {
		pieces := mesh.withMain(t)
		m.Frames[f].AtS, m.Frames[f].census, m.Frames[f].Colours = t.Seconds(), pieces.census(), pieces.colour(m.phones, places[f], reach)
		for i, phone := range m.phones {
			if !world.Phones[phone].Honest() {
				m.Frames[f].Colours[i] = colourHostile
			}
		}
	}
	m.link(mesh.mesh, times)
	for _, cutOff := range cutOffs {
		around := emptyBox()
		for _, phone := range cutOff.members {
			around = around.with(c.at(phone, cutOff.at))
		}
		left, bottom := c.scaled(around.low)
		right, top := c.scaled(around.high)
		a := area{[4]int{left, bottom, right, top}, cutOff.FromS, cutOff.ToS, cutOff.AtS, nil}
		if cutOff.HasGap() {
			ends := m.drawn(cutOff.gapEnds[0], cutOff.gapEnds[1])
			a.Gap = ends[:]
		}
		m.Areas = append(m.Areas, a)
	}
	for _, v := range found.withGaps() {
		m.Gaps = append(m.Gaps, gap{m.drawn(v.gapEnds[0], v.gapEnds[1]), v.MainGapM, v.AtS})
	}
	m.Air = newAirMap(result, c)
	for i := range m.Stories {
		m.tell(&m.Stories[i], result)
	}
	return m
}

// withGaps lists the views that are some way from the main cluster.
func (f Findings) withGaps() (views []*View) {
	for _, s := range f.Main.Stranded {
		views = append(views, s.View)
	}
	for i := range f.CutOffs.Worst {
		views = append(views, &f.CutOffs.Worst[i].View)
	}
	return slices.DeleteFunc(views, func(v *View) bool { return !v.HasGap() })
}

// drawn finds two phones in the sample.
func (m *movie) drawn(a, b int) (ends [2]int) {
	ends[0], _ = slices.BinarySearch(m.phones, a)
	ends[1], _ = slices.BinarySearch(m.phones, b)
	return ends
}

func (m *movie) frameTimes(result *judge.Result, cutOffs []CutOff) (times []time.Duration) {
	world := result.Run.World
	steps := min(mostSteps, max(1, int(world.Duration()/leastStep)))
	for i := range steps + 1 {
		times = append(times, world.Duration()*time.Duration(i)/time.Duration(steps))
	}
	for _, c := range cutOffs {
		times = append(times, c.at)
	}
	for _, promise := range result.Promises {
		for _, v := range promise.Examples {
			times = append(times, scenario.Seconds(v.TimeS))
		}
	}
	for _, s := range m.Stories {
		times = append(times, world.Sends[s.send].At)
	}
	for i := range times {
		times[i] = within(world, times[i])
	}
	slices.Sort(times)
	return slices.Compact(times)
}

// sample draws phones by lot, and adds those that the report points at.
func (m *movie) sample(result *judge.Result, found Findings) {
	world, random := result.Run.World, rand.New(rand.NewPCG(1, 1))
	some := func(of, most int) []int { return random.Perm(of)[:min(of, most)] }
	m.phones = some(len(world.Phones), mostPhones)
	for _, s := range m.Stories {
		m.phones = append(m.phones, world.Sends[s.send].Phone)
	}
	for _, l := range drawnLongLinks(world) {
		m.phones = append(m.phones, l.A, l.B)
	}
	for _, s := range found.Main.Stranded {
		m.phones = append(m.phones, s.First.Phone)
	}
	for _, v := range found.withGaps() {
		m.phones = append(m.phones, v.gapEnds[:]...)
	}
	for _, c := range found.CutOffs.Worst {
		for _, i := range some(len(c.members), mostCutOff) {
			m.phones = append(m.phones, c.members[i])
		}
	}
	for _, promise := range result.Promises {
		for _, i := range some(len(promise.Breaches), mostBreaches) {
			m.phones = append(m.phones, promise.Breaches[i].Phone)
		}
		for _, breach := range promise.Breaches {
			if slices.ContainsFunc(promise.Examples, func(v judge.Violation) bool { return v.Phone == world.Number(breach.Phone) }) {
				m.phones = append(m.phones, breach.Phone)
			}
		}
	}
	slices.Sort(m.phones)
	m.phones = slices.Compact(m.phones)
}

func (m *movie) label(result *judge.Result) {
	world := result.Run.World
	for _, phone := range m.phones {
		p := &world.Phones[phone]
		text := fmt.Sprintf("Role: %.40s. Slots: %d.", p.Role, p.Cap)
		if world.Placed() {
			text += " It starts at " + world.Describe(p.X, p.Y) + "."
		}
		if !p.Honest() {
			text += fmt.Sprintf(" It is hostile, in the way %q.", p.Behaviour)
		}
		m.Numbers, m.Labels = append(m.Numbers, world.Number(phone)), append(m.Labels, text)
	}
	for _, promise := range result.Promises {
		for _, breach := range promise.Breaches {
			if i, drawn := slices.BinarySearch(m.phones, breach.Phone); drawn {
				m.Labels[i] += fmt.Sprintf(" Broken here: %s, with %s. First, %s.", promise.Rule, many(breach.Violations, "violation"), breach.First.Text)
				m.Broken = append(m.Broken, i)
			}
		}
	}
}

// place fits the chart to the sample's tracks, and returns them by frame.
func (m *movie) place(c *chart, times []time.Duration) [][]point {
	places, all := make([][]point, len(times)), emptyBox()
	for f, t := range times {
		for i, phone := range m.phones {
			places[f] = append(places[f], c.at(phone, t))
			all = all.with(places[f][i])
		}
	}
	if c.low, c.unit = all.low, max(all.high.x-all.low.x, all.high.y-all.low.y, 1)/math.MaxUint16; c.graph == nil {
		m.Metres = c.unit
	}
	for i, start := range places[0] {
		m.Places = c.pack(m.Places, start)
		if slices.ContainsFunc(places, func(then []point) bool { return then[i] != start }) {
			m.Movers = append(m.Movers, i)
			for f := range places {
				m.Frames[f].Places = c.pack(m.Frames[f].Places, places[f][i])
			}
		}
	}
	return places
}

// drawnLongLinks has those of packet radio too.
func drawnLongLinks(world *scenario.Scenario) (links []scenario.Contact) {
	for _, l := range world.LongLinks {
		links = append(links, l.Contact)
	}
	for _, l := range world.PacketLinks {
		if l.Loss <= judge.UsableLoss {
			links = append(links, l.Contact)
		}
	}
	return links[:min(len(links), mostLongLinks)]
}

func (m *movie) link(mesh *mesh, times []time.Duration) {
	for _, l := range drawnLongLinks(mesh.world) {
		m.LongLinks = append(m.LongLinks, longLink{m.drawn(l.A, l.B), l.From.Seconds(), l.To.Seconds()})
	}
	if len(m.phones) < len(mesh.world.Phones) {
		return
	}
	for _, l := range mesh.links {
		first, _ := slices.BinarySearch(times, l.From)
		if after, _ := slices.BinarySearch(times, l.To); first < after {
			m.Links = append(m.Links, [4]int{int(l.a), int(l.b), first, after - 1})
		}
	}
	if len(m.Links) > mostLinks {
		m.Links = [][4]int{}
	}
}
