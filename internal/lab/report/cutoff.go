package report

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"floodlight.example/floodlight/internal/lab/judge"
	"floodlight.example/floodlight/internal/lab/scenario"
)

const (
	forming     = 20 * time.Second // at the start of a run, when no mesh is whole yet
	leastCutOff = 10 * time.Second // replacing a broken link takes nearly as long
	mostCutOffs = 100
	// lookBudget bounds the phones, faults and links that are looked at in all, so a huge run is not looked at every second.
	lookBudget = 200_000_000
	// viewsEach is at how many instants a stretch is viewed, in order to find a typical one. Brief contacts can be
	// in most of so few, so it takes closerViews to say that it was in range.
	viewsEach, closerViews = 5, 25
)

// CutOffs is where and when phones that were on the air had no links to the main cluster.
type CutOffs struct {
	SinceS    float64 `json:"since_s"` // the first look
	EveryS    float64 `json:"every_s"`
	Stretches int     `json:"stretches"`
	Phones    int     `json:"phones"` // that were cut off for long enough
	// Worst has the stretches of the most phones and seconds, in that order.
	Worst []CutOff `json:"worst"`
}

// Ending is how a stretch ended.
type Ending string

// The endings.
const (
	JoinedMain  Ending = "joined_main"
	JoinedOther Ending = "joined_other" // a cluster that was cut off too
	Split       Ending = "split"
	OffTheAir   Ending = "off_the_air"
	NotEnded    Ending = "not_ended"
)

// CutOff is one cluster, for the time that it was apart from the main one.
type CutOff struct {
	FromS float64 `json:"from_s"`
	ToS   float64 `json:"to_s"`
	Again bool    `json:"again"` // some of its phones come from an earlier stretch
	End   Ending  `json:"end"`
	// Gateway says that packet radio joined it to the main cluster.
	Gateway bool `json:"gateway,omitzero"`
	View
	Partly []int `json:"partly"`            // those of Phones that were in the main cluster for some of the time
	SOS    int   `json:"sos"`               // that Phones had while they were cut off, and the main cluster had not
	Never  int   `json:"sos_never_reached"` // those of them that it never got
	Copies int   `json:"sos_copies"`        // likewise, but not counted in SOS, as their senders were on the air elsewhere
	Saved  int   `json:"saved"`             // messages that any phone saved meanwhile
}

func (s *survey) cutOffs(result *judge.Result, calls []arrival) *CutOffs {
	all := &CutOffs{SinceS: s.since.Seconds(), EveryS: s.every.Seconds(), Stretches: len(s.long), Worst: []CutOff{}}
	for _, p := range s.phones {
		if p.counts {
			all.Phones++
		}
	}
	slices.SortFunc(s.long, func(a, b *stretch) int { return cmp.Or(b.phoneLooks-a.phoneLooks, a.number-b.number) })
	worst := s.long[:min(len(s.long), mostCutOffs)]
	for i, views := range s.views(worst, viewsEach) {
		if typical(slices.Clone(views)).InRange {
			views = s.views(worst[i:i+1], closerViews)[0]
		}
		all.Worst = append(all.Worst, s.row(worst[i], typical(views), result, calls))
	}
	s.markJoined(all.Worst)
	return all
}

// views looks at each stretch so many times, spread over its length.
func (s *survey) views(stretches []*stretch, each int) [][]View {
	type wish struct {
		stretch int
		root    int32
	}
	wishes := map[int][]wish{}
	for i, wanted := range stretches {
		for n := range each {
			look, root := wanted.nth(wanted.looks * (2*n + 1) / (2 * each))
			wishes[look] = append(wishes[look], wish{i, root})
		}
	}
	views := make([][]View, len(stretches))
	for _, look := range slices.Sorted(maps.Keys(wishes)) {
		now := s.instant(look)
		for _, w := range wishes[look] {
			views[w.stretch] = append(views[w.stretch], now.view(w.root))
		}
	}
	return views
}

// typical passes over a view with a boat that has only just come into range, or with a link that has only just broken.
func typical(views []View) View {
	views = majority(views, func(v View) bool { return v.InRange })
	views = majority(views, func(v View) bool { return v.InRangeOfMain })
	slices.SortStableFunc(views, func(a, b View) int {
		return cmp.Or(len(a.members)-len(b.members), cmp.Compare(a.MainGapM, b.MainGapM), cmp.Compare(a.GapM, b.GapM))
	})
	return views[len(views)/2]
}

// majority keeps the views that pass a test if most do, and otherwise the rest.
func majority(views []View, passes func(View) bool) []View {
	passing := slices.DeleteFunc(slices.Clone(views), func(v View) bool { return !passes(v) })
	if 2*len(passing) > len(views) {
		return passing
	}
	return slices.DeleteFunc(views, passes)
}

func (s *survey) row(listed *stretch, view View, result *judge.Result, calls []arrival) CutOff {
	period := scenario.Span{From: s.timeOf(listed.from), To: s.timeOf(listed.lastLook())}
	c := CutOff{FromS: period.From.Seconds(), ToS: period.To.Seconds(), Again: listed.again, End: listed.end, View: view, Partly: []int{}}
	for _, phone := range c.members {
		if !s.outside(phone, period) {
			c.Partly = append(c.Partly, s.world.Number(phone))
		}
	}
	slices.Sort(c.Partly)
	for row, send := range s.world.Sends {
		if period.From <= send.At && send.At <= period.To && result.Run.Saves[row].Outcome == judge.Saved {
			c.Saved++
		}
	}
	off := sync.OnceValue(func() []bool { return s.at(view.at).off })
	for i := range calls {
		switch call, sender := &calls[i], s.world.Sends[calls[i].Send].Phone; {
		case !s.waited(call, c.members, period, result):
		case !slices.Contains(c.members, sender) && !off()[sender]:
			c.Copies++
		default:
			if c.SOS++; call.at == scenario.Never {
				c.Never++
			}
		}
	}
	return c
}

// waited reports whether a look in a period found one of some phones cut off with an SOS that had
// yet to reach the main cluster. It may have been saved at any time before, and by anybody.
func (s *survey) waited(call *arrival, phones []int, period scenario.Span, result *judge.Result) bool {
	send := &s.world.Sends[call.Send]
	return send.At <= period.To && call.at > period.From && slices.ContainsFunc(phones, func(phone int) bool {
		got := result.HandedAt(phone, call.Send)
		if phone == send.Phone {
			got = send.At
		}
		if got > period.To {
			return false
		}
		then := s.timeOf(s.lookAfter(max(got, period.From)))
		return then < call.at && s.outside(phone, scenario.Span{From: then, To: then})
	})
}

// Summary says how much was cut off.
func (c *CutOffs) Summary() string {
	if c.Phones == 0 && c.Stretches == 0 {
		return fmt.Sprintf("From %g s on, no phone on the air was cut off from the main cluster for %s or more.", c.SinceS, clock(leastCutOff))
	}
	stretches := count(c.Stretches) + " stretches"
	if c.Stretches == 1 {
		stretches = "one stretch"
	}
	text := fmt.Sprintf("Cut off from the main cluster for %s or more: %s, in %s.", clock(leastCutOff), many(c.Phones, "phone"), stretches)
	named := map[int]bool{}
	for _, row := range c.Worst {
		for _, phone := range row.Phones {
			named[phone] = true
		}
	}
	if len(c.Worst) == c.Stretches && len(named) < c.Phones {
		text += fmt.Sprintf(" The rows leave out %s that came and went.", many(c.Phones-len(named), "phone"))
	}
	return text
}

// When gives the first and the last look that found the cluster cut off.
func (c *CutOff) When() string { return fmt.Sprintf("%g to %g s", c.FromS, c.ToS) }

// Story says how the stretch began and ended, and what was sent in it.
func (c *CutOff) Story() string {
	var sentences []string
	say := func(when bool, sentence string) {
		if when {
			sentences = append(sentences, sentence)
		}
	}
	say(c.Gateway, "A gateway joined it to the main cluster, for SOS.")
	say(c.Again, "Some or all were cut off before that too, in another cluster.")
	say(len(c.Partly) > 0, fmt.Sprintf("Cut off for only part of that time: %s.", who(c.Partly)))
	say(c.SOS > 0 && c.Never == 0, count(c.SOS)+" SOS waited there, and reached the main cluster later.")
	say(c.SOS > 0 && c.Never == c.SOS, count(c.SOS)+" SOS waited there, and never reached the main cluster.")
	say(c.Never > 0 && c.Never < c.SOS, fmt.Sprintf("%s SOS waited there, of which %s never reached the main cluster.", count(c.SOS), count(c.Never)))
	say(c.Copies > 0, "It had "+count(c.Copies)+" SOS from elsewhere that the main cluster lacked.")
	say(c.Saved+c.SOS+c.Copies == 0, "Nothing was sent anywhere meanwhile.") // a phone that takes turns at a hub does not dial while there is no news
	return strings.Join(append(sentences, map[Ending]string{
		JoinedMain: "Then it joined the main cluster.", JoinedOther: "Then it joined others that were cut off.",
		Split: "Then it split.", OffTheAir: "Then it went off the air.", NotEnded: "Still cut off at the end.",
	}[c.End]), " ")
}
