package report

import (
	"cmp"
	"slices"
	"time"

	"floodlight.example/floodlight/internal/lab/judge"
	"floodlight.example/floodlight/internal/lab/scenario"
	"floodlight.example/floodlight/internal/mesh/message"
)

// story is how one message spread.
type story struct {
	Title  string  `json:"title"`
	Origin int     `json:"origin"`
	SentS  float64 `json:"sent_s"`
	TookS  float64 `json:"took_s"`
	Delays []int   `json:"delays_ms"` // until each phone was handed it, or -1

	send int
}

// pickStories chooses an SOS that never reached the main cluster, a typical one that did,
// the slowest of those that reached everyone within reach, one of each
// kind that fell short, and the slowest status that was measured.
func pickStories(result *judge.Result, main *Arrivals) []story {
	stories := []story{}
	add := func(title string, send int, took time.Duration) {
		if !slices.ContainsFunc(stories, func(s story) bool { return s.send == send }) {
			stories = append(stories, story{Title: title, TookS: took.Seconds(), send: send})
		}
	}
	if i := slices.IndexFunc(main.each, func(a arrival) bool { return a.at == scenario.Never }); i >= 0 {
		add("An SOS that never reached the main cluster", main.each[i].Send, cmp.Or(main.each[i].Last.Took, judge.Deadline))
	}
	if calls := slices.DeleteFunc(slices.Clone(main.each), func(a arrival) bool { return a.at == scenario.Never || !a.InReach() }); len(calls) > 0 {
		slices.SortStableFunc(calls, func(a, b arrival) int { return cmp.Or(a.Missed-b.Missed, cmp.Compare(a.Last.Took, b.Last.Took)) })
		typical := calls[(len(calls)-1)/2]
		add("A typical SOS", typical.Send, typical.Last.Took)
	}
	withFate := func(fate judge.Fate) []judge.Call {
		return slices.DeleteFunc(slices.Clone(result.SOS.Each), func(c judge.Call) bool { return c.Fate != fate })
	}
	if calls := slices.DeleteFunc(slices.Clone(result.SOS.Each), func(c judge.Call) bool { return !c.InReach() }); len(calls) > 0 {
		slices.SortStableFunc(calls, func(a, b judge.Call) int { return cmp.Compare(a.Last.Took, b.Last.Took) })
		slowest := calls[len(calls)-1]
		add("The slowest SOS", slowest.Send, slowest.Last.Took)
	}
	if calls := withFate(judge.Some); len(calls) > 0 {
		worst := slices.MinFunc(calls, func(a, b judge.Call) int {
			return cmp.Or(cmp.Compare(b.Missed-b.OutOfReach, a.Missed-a.OutOfReach), cmp.Compare(a.Reached, b.Reached))
		})
		add("An SOS that reached only some", worst.Send, worst.Last.Took)
	}
	if calls := withFate(judge.Nobody); len(calls) > 0 {
		add("An SOS that reached nobody", calls[0].Send, judge.Deadline)
	}
	status := slices.DeleteFunc(slices.Clone(result.Spreads), func(s judge.Spread) bool { return result.Run.World.Sends[s.Send].Kind == message.SOS })
	if len(status) > 0 {
		slowest := slices.MaxFunc(status, func(a, b judge.Spread) int { return cmp.Compare(a.All.Took, b.All.Took) })
		add("The slowest status", slowest.Send, slowest.All.Took)
	}
	return stories
}

func (m *movie) tell(s *story, result *judge.Result) {
	send := result.Run.World.Sends[s.send]
	s.Origin, _ = slices.BinarySearch(m.phones, send.Phone)
	s.SentS = send.At.Seconds()
	for _, phone := range m.phones {
		delay := -1
		if at := result.HandedAt(phone, s.send); at != scenario.Never {
			delay = int(max(0, at-send.At).Milliseconds())
			s.TookS = max(s.TookS, (at - send.At).Seconds())
		}
		s.Delays = append(s.Delays, delay)
	}
	s.TookS = min(max(s.TookS, 0.001), m.DurationS-s.SentS)
}
