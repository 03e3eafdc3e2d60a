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

// inOrder returns the indices of some calls. It puts the longest wait first where a life is in danger, as a desk does.
// Elsewhere the latest is the likeliest to be still true. Within a class senders take turns, so that one who makes
// thousands of calls pushes out only her own.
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
	slices.SortFunc(places, sooner)
	turns := map[uint64]int{}
	for i, p := range places {
		if i > 0 && p.class != places[i-1].class {
			clear(turns)
		}
		turns[all[p.at].Sender]++
		places[i].turn = turns[all[p.at].Sender]
	}
	slices.SortFunc(places, sooner)
	sorted := make([]int, len(all))
	for i, p := range places {
		sorted[i] = p.at
	}
	return sorted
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
