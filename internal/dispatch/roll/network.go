package roll

import (
	"cmp"
	"slices"
	"time"
)

// cutPatience is how long the far end of a lost link has to be heard by another way.
const cutPatience = travelTime

// LinkState is what is known of a link.
type LinkState string

// The states.
const (
	Up      LinkState = "up"
	Down    LinkState = "down"    // and its far end has not been heard since
	Unknown LinkState = "unknown" // it was up when its ends were last heard
)

// Link joins two stations, by their ids. From is the nearer to this node, where that is known.
type Link struct {
	From  string    `json:"from"`
	To    string    `json:"to"`
	Way   Way       `json:"way"`
	State LinkState `json:"state"`
	// SoleFor has the stations to which no other way is known.
	SoleFor []string `json:"sole_for,omitzero"`
}

// Cut is a part of the county that has not been heard since its last links went down.
type Cut struct {
	Links  []Link   `json:"links"`
	Beyond []string `json:"beyond"` // the stations, the nearest first
	ForS   int64    `json:"for_s"`
	// People were inside those, and Others is how many other nodes they heard. Crews have signed on at them.
	People int      `json:"people,omitzero"`
	Others int      `json:"others,omitzero"`
	Crews  []string `json:"crews,omitzero"`
}

// Network is who hears whom, by the stations' latest words.
type Network struct {
	Links []Link `json:"links"`
	Cuts  []Cut  `json:"cuts"`
}

// edge joins two stations by their places in a list. A lost one is near's word.
type edge struct {
	near, far int
	way       Way
	lost      time.Time
}

type graph struct {
	stations []Station
	up, lost []edge
	around   [][]int // for each station, its places in up
	now      time.Time
}

func (s *Station) word(on short) (peer, bool) {
	i := slices.IndexFunc(s.vitals.peers, func(p peer) bool { return p.who == on })
	if i < 0 {
		return peer{}, false
	}
	return s.vitals.peers[i], true
}

func newGraph(stations []Station, now time.Time) *graph {
	g, named := &graph{stations: stations, around: make([][]int, len(stations)), now: now}, map[short]int{}
	for i := range stations {
		if had, taken := named[stations[i].short]; !taken || !stations[had].Believed() {
			named[stations[i].short] = i
		}
	}
	for a := range stations {
		for _, p := range stations[a].vitals.peers {
			b, listed := named[p.who]
			if _, both := stations[b].word(stations[a].short); listed && a != b && named[stations[a].short] == a && (!both || a < b) {
				g.join(a, b)
			}
		}
	}
	return g
}

// join goes by the later of two stations' words. One that is not believed needs the other to agree, and never outweighs one that is.
func (g *graph) join(a, b int) {
	if g.stations[b].Heard.After(g.stations[a].Heard) {
		a, b = b, a
	}
	if !g.stations[a].Believed() && g.stations[b].Believed() {
		a, b = b, a
	}
	near, far := &g.stations[a], &g.stations[b]
	said, names := near.word(far.short)
	theirs, named := far.word(near.short)
	switch {
	case !near.Believed() && !named, !names && (!named || !far.Believed() && near.Believed()):
	case names && !said.lost:
		g.around[a], g.around[b] = append(g.around[a], len(g.up)), append(g.around[b], len(g.up))
		g.up = append(g.up, edge{near: a, far: b, way: said.way})
	case names && !far.Silent && (named && theirs.lost || said.way == Gateway): // it has been heard to say so too, or may not know yet
	case names:
		g.lost = append(g.lost, edge{a, b, said.way, near.Heard.Add(-said.lostFor)})
	case far.Silent && !near.Silent:
		g.lost = append(g.lost, edge{a, b, theirs.way, far.Heard})
	}
}

// reach returns the stations that can be reached from one, the nearest first.
func (g *graph) reach(from int) []int {
	all, met := []int{from}, map[int]bool{from: true}
	for done := 0; done < len(all); done++ {
		for _, at := range g.around[all[done]] {
			if other := g.up[at].near + g.up[at].far - all[done]; !met[other] {
				all, met[other] = append(all, other), true
			}
		}
	}
	return all
}

func (g *graph) ids(places []int) (all []string) {
	for _, at := range places {
		all = append(all, g.stations[at].ID)
	}
	return all
}

func (g *graph) link(e edge, state LinkState) Link {
	return Link{From: g.stations[e.near].ID, To: g.stations[e.far].ID, Way: e.way, State: state}
}

// cuts also returns the links that are down, of which the latest are no cut yet, and who is beyond them.
func (g *graph) cuts() (cuts []Cut, down []Link, unheard map[int]bool) {
	slices.SortStableFunc(g.lost, func(a, b edge) int { return b.lost.Compare(a.lost) })
	cutOf, unheard := map[int]int{}, map[int]bool{}
	for _, e := range g.lost {
		if at, known := cutOf[e.far]; known {
			down, cuts[at].Links = append(down, g.link(e, Down)), append(cuts[at].Links, g.link(e, Down))
			continue
		}
		beyond := g.reach(e.far)
		if slices.ContainsFunc(beyond, func(at int) bool {
			s := &g.stations[at]
			return at == e.near || s.Own || !s.Silent && s.Heard.After(e.lost.Add(lateBy))
		}) {
			continue
		}
		down = append(down, g.link(e, Down))
		cut := Cut{Links: []Link{g.link(e, Down)}, Beyond: g.ids(beyond), ForS: int64(g.now.Sub(e.lost).Seconds())}
		for _, at := range beyond {
			if unheard[at], cut.Others = true, cut.Others+g.stations[at].Others; g.stations[at].Inside != nil {
				cut.People += *g.stations[at].Inside
			}
		}
		if g.now.Sub(e.lost) >= cutPatience {
			for _, at := range beyond {
				cutOf[at] = len(cuts)
			}
			cuts = append(cuts, cut)
		}
	}
	return cuts, down, unheard
}

// bridges gives, for each edge that is the only way from a station to some others, those others. It turns the edge that way.
func (g *graph) bridges(root int) map[int][]int {
	found, turn, order := map[int][]int{}, map[int]int{}, []int(nil)
	var visit func(at, by int) (earliest int)
	visit = func(at, by int) int {
		order = append(order, at)
		turn[at] = len(order)
		earliest := turn[at]
		for _, i := range g.around[at] {
			switch other := g.up[i].near + g.up[i].far - at; {
			case i == by:
			case turn[other] > 0:
				earliest = min(earliest, turn[other])
			default:
				g.up[i].near, g.up[i].far = at, other
				reached := visit(other, i)
				if earliest = min(earliest, reached); reached > turn[at] {
					found[i] = order[turn[other]-1:]
				}
			}
		}
		return earliest
	}
	visit(root, -1)
	return found
}

// mostSoleFor bounds the stations that one link lists, since a chain's lists grow by its square.
const mostSoleFor = 100

// NetworkOf works it out from what Call has returned.
func NetworkOf(stations []Station, now time.Time) Network {
	g := newGraph(stations, now)
	cuts, links, unheard := g.cuts()
	var sole map[int][]int
	if own := slices.IndexFunc(stations, func(s Station) bool { return s.Own }); own >= 0 {
		sole = g.bridges(own)
	}
	for i, e := range g.up {
		l := g.link(e, Up)
		if l.SoleFor = g.ids(sole[i][:min(len(sole[i]), mostSoleFor)]); unheard[e.near] || stations[e.near].Silent && stations[e.far].Silent {
			l.State = Unknown
		}
		links = append(links, l)
	}
	slices.SortFunc(links, func(a, b Link) int { return cmp.Or(cmp.Compare(a.From, b.From), cmp.Compare(a.To, b.To)) })
	return Network{append([]Link{}, links...), append([]Cut{}, cuts...)}
}
