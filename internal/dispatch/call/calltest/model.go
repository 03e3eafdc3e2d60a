// Package calltest has a plain model of a call, and plays random histories against it. The model
// knows no stamps, bodies or clocks: each act simply remembers which others its writer had.
package calltest

import (
	"fmt"
	"maps"
	"slices"

	"floodlight.example/floodlight/internal/dispatch/call"
)

// event is one act, or the making of the call.
type event struct {
	who   int
	act   call.Act
	text  string
	asks  bool              // it is her note, and answers no end
	typed map[string]string // by detail
	read  events            // on its writer's screen
	had   events            // on her node

	danger   call.Danger
	crew     int
	into     string
	replaces events
}

type events map[*event]bool

func (e *event) plea() bool { return e.act == "" || e.act == call.Update || e.asks }
func (e *event) hers() bool {
	return e.who == Caller && (e.act == call.Cancel || e.act == call.Resolved)
}

// pleasBehind is the pleas among some events, and all that their writers knew of.
func pleasBehind(all ...events) events {
	found := events{}
	var add func(events)
	add = func(from events) {
		for e := range from {
			if e.plea() && !found[e] {
				found[e] = true
				add(e.had)
			}
		}
	}
	for _, from := range all {
		add(from)
	}
	return found
}

// knows reports whether an act's writer had another, directly or by way of some of a kind.
func (e *event) knows(other *event, via events, kind func(*event) bool) bool {
	found := events{e: true}
	for next := []*event{e}; len(next) > 0; next = next[1:] {
		for x := range next[0].had {
			if (next[0].read[x] || x.who == next[0].who) && !found[x] {
				if found[x] = true; via[x] && kind(x) {
					next = append(next, x)
				}
			}
		}
	}
	return e != other && found[other]
}

func (all events) any(is func(*event) bool) bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(all)), is)
}

func isClose(e *event) bool { return e.act == call.Close }

// answered reports whether some close was written in the knowledge of a reopening.
func (all events) answered(reopening *event) bool {
	return all.any(func(end *event) bool { return isClose(end) && end.knows(reopening, nil, isClose) })
}

func (all events) open(via events) bool {
	return all.any(func(p *event) bool {
		return p.plea() && !all.any(func(end *event) bool {
			if end.hers() {
				return pleasBehind(end.had)[p]
			}
			return isClose(end) && (end.read[p] || p.text == "" && pleasBehind(end.read)[p]) &&
				!all.any(func(e *event) bool { return e.act == call.Reopen && (e.knows(end, via, isClose) || !all.answered(e)) })
		})
	})
}

// coming counts the crews whose last words are all "on my way", one of them after every close and recall.
func (all events) coming(via events) (count int) {
	for _, crew := range []int{Crew, OtherCrew} {
		own := func(e *event) bool { return e.who == crew && e.act != call.Note }
		last := func(e *event) bool {
			return own(e) && !all.any(func(later *event) bool { return own(later) && later.knows(e, via, own) })
		}
		informed := func(e *event) bool {
			return last(e) && !all.recalled(e, via) && !all.any(func(end *event) bool { return isClose(end) && !e.knows(end, via, isClose) })
		}
		if all.any(informed) && !all.any(func(e *event) bool { return last(e) && e.act != call.OnMyWay }) {
			count++
		}
	}
	return count
}

// values is what the givers typed for a detail, less what any of the replacers knew of when she typed another.
func values(detail string, givers, replacers events) (left []string) {
	replaced := events{}
	for e := range replacers {
		if e.typed[detail] != "" {
			maps.Copy(replaced, pleasBehind(e.had))
		}
	}
	for e := range givers {
		if e.typed[detail] != "" && !replaced[e] {
			left = append(left, e.typed[detail])
		}
	}
	return left
}

// Shown is a call as some reader is given it.
type Shown struct {
	State  call.State
	Coming int
	// Lons and People have each value that is shown, the rivals too.
	Lons, People []string
	*Directed    // nil if the reader is not given that
}

// Add takes in the details of the call or of one of its rivals. Zero stands for none.
func (s *Shown) Add(lon float64, people int) {
	if lon != 0 {
		s.Lons = append(s.Lons, fmt.Sprint(lon))
	}
	if people != 0 {
		s.People = append(s.People, fmt.Sprint(people))
	}
}

// check judges what a node shows that holds some of the events. One that lacks a message may still
// learn of it from others, so each answer has two bounds, which are the same if it lacks none.
func (all events) check(held events, got Shown) error {
	if open := got.State == call.StateOpen; open != held.open(held) && open != held.open(all) {
		return fmt.Errorf("it is wrongly %s", got.State)
	}
	if least, most := held.coming(held), held.coming(all); got.State == call.StateOpen && (got.Coming < least || got.Coming > most) {
		return fmt.Errorf("%d are on the way, want %d to %d", got.Coming, least, most)
	}
	known := pleasBehind(held)
	for detail, shown := range map[string][]string{"at": got.Lons, "people": got.People} {
		must, may := values(detail, held, known), values(detail, known, held)
		if len(shown) == 0 || !within(must, shown) || !within(shown, may) {
			return fmt.Errorf("%s is %v, want all of %v and only %v", detail, shown, must, may)
		}
	}
	return nil
}

func within(some, all []string) bool {
	return !slices.ContainsFunc(some, func(v string) bool { return !slices.Contains(all, v) })
}
