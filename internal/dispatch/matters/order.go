package matters

import (
	"cmp"
	"slices"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
)

// class orders the calls. A few ends go ahead of open calls, since the neighbour shows those calls as free until it has them.
type class int

const (
	lifeEnded class = iota // while the neighbour was away
	life
	ended // likewise
	usual
	minor
	endedEarlier // which it may have heard of
)

func classOf(b index.Brief, left time.Time) class {
	switch open := b.Ended.IsZero(); {
	case open:
		return [...]class{life, usual, minor}[b.Danger.Rank()]
	case b.Ended.Before(left):
		return endedEarlier
	case b.Danger == call.Life:
		return lifeEnded
	}
	return ended
}

// So many places of history count as arriving together, and have so many calls in a turn.
const stretchLength, stretchCalls = 256, 8

// inOrder returns the indices of some calls. It puts the longest wait first where a life is in danger, as a desk does.
// Elsewhere the latest is the likeliest to be still true.
//
// Keys and clocks are the sender's to choose, and the order of arrival is not. So within a class, stretches of history
// take turns as well as senders, and a flood of calls under any keys pushes out little but itself.
func inOrder(all []index.Brief, left time.Time) []int {
	type place struct {
		class    class
		turn, at int
		date     int64
	}
	places := make([]place, len(all))
	for i, b := range all {
		p := place{class: classOf(b, left), at: i, date: -max(b.Sent.Unix(), b.Ended.Unix())}
		if p.class == life {
			p.date = -p.date
		}
		places[i] = p
	}
	sooner := func(a, b place) int {
		return cmp.Or(cmp.Compare(a.class, b.class), a.turn-b.turn, cmp.Compare(a.date, b.date), a.at-b.at)
	}
	takeTurns := func(each int, groupOf func(index.Brief) uint64) {
		turns := map[uint64]int{}
		for i, p := range places {
			if i > 0 && p.class != places[i-1].class {
				clear(turns)
			}
			group := groupOf(all[p.at])
			places[i].turn = max(p.turn, turns[group]/each)
			turns[group]++
		}
	}
	slices.SortFunc(places, sooner)
	takeTurns(1, func(b index.Brief) uint64 { return b.Sender })
	slices.SortFunc(places, func(a, b place) int {
		return cmp.Or(cmp.Compare(a.class, b.class), cmp.Compare(all[a.at].Places[0], all[b.at].Places[0]))
	})
	takeTurns(stretchCalls, func(b index.Brief) uint64 { return uint64(b.Places[0]) / stretchLength })
	slices.SortFunc(places, sooner)
	sorted := make([]int, len(all))
	for i, p := range places {
		sorted[i] = p.at
	}
	return sorted
}

// shareRoom changes such an order for the node's own disk. Danger is the sender's to choose too, so every other turn
// goes to the open call that arrived first, and no flood takes more than half of them from earlier calls.
func shareRoom(all []index.Brief, order []int) []int {
	earliest := slices.DeleteFunc(slices.Clone(order), func(at int) bool { return !all[at].Ended.IsZero() })
	slices.SortFunc(earliest, func(a, b int) int { return cmp.Compare(all[a].Places[0], all[b].Places[0]) })
	shared, placed, lists := make([]int, 0, len(order)), make([]bool, len(all)), [2][]int{order, earliest}
	for turn := 0; len(shared) < len(order); turn++ {
		list := &lists[turn%2]
		if i := slices.IndexFunc(*list, func(at int) bool { return !placed[at] }); i >= 0 {
			shared, placed[(*list)[i]], *list = append(shared, (*list)[i]), true, (*list)[i+1:]
		} else {
			*list = nil
		}
	}
	return shared
}

// placesOf gives those of a call's messages, which are in order of time. If there are too many it takes the first, and
// then by turns the latest of the caller's key, of trusted keys and of the others.
func placesOf(words []glance) (places []floodlight.Cursor) {
	if len(words) > floodlight.MaxMatter {
		caller := words[max(slices.IndexFunc(words, func(g glance) bool { return g.role == first }), 0)]
		var counts [3]int
		turns := map[floodlight.Cursor]int{}
		for _, g := range slices.Backward(words) {
			count := &counts[2]
			if g.official {
				count = &counts[1]
			} else if g.sender == caller.sender {
				count = &counts[0]
			}
			*count++
			turns[g.at] = *count
		}
		turns[caller.at] = 0
		slices.SortStableFunc(words, func(a, b glance) int { return turns[a.at] - turns[b.at] })
	}
	for _, g := range words[:min(len(words), floodlight.MaxMatter)] {
		places = append(places, g.at)
	}
	slices.Sort(places)
	return places
}
