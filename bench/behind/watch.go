//go:build linux

package main

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/client"
	"floodlight.example/floodlight/internal/mesh/message"
)

// What is timed.
const (
	theOrder  = "the order in force"
	lives     = "open calls with a life in danger"
	openCalls = "open calls"
	staleEnds = "ends of calls that it held"
)

// watch follows the arrivals at the node that is behind.
type watch struct {
	goals   map[message.ID][]string
	left    int
	totals  map[string]int
	times   map[string][]time.Duration
	needs   map[message.ID]message.ID // a call, and the claim or end without which it would seem free
	have    map[message.ID]bool       // of those
	misread int
}

// newWatch is for a node that has some first seconds of a flood.
func newWatch(f *flood, seconds int) *watch {
	w := &watch{
		goals: map[message.ID][]string{}, totals: map[string]int{}, times: map[string][]time.Duration{},
		needs: map[message.ID]message.ID{}, have: map[message.ID]bool{},
	}
	missed := func(m *message.Message) bool { return int64(m.Key.UnixSeconds()) >= f.began+int64(seconds) }
	aim := func(id message.ID, goal string) {
		w.goals[id] = append(w.goals[id], goal)
		w.totals[goal]++
		w.left++
	}
	aim(f.order, theOrder)
	for _, s := range f.stories {
		first := s.messages[0]
		switch {
		case !missed(first) && s.end != nil && missed(s.end):
			aim(s.end.ID, staleEnds)
		case !missed(first):
		case s.open:
			if aim(first.ID, openCalls); s.life {
				aim(first.ID, lives)
			}
		}
		if s.claim != nil && missed(first) {
			word := s.messages[len(s.messages)-1].ID
			w.needs[first.ID], w.have[word] = word, false
		}
	}
	return w
}

func (w *watch) came(id message.ID, after time.Duration) {
	for _, goal := range w.goals[id] {
		w.times[goal] = append(w.times[goal], after)
		w.left--
	}
	if _, needed := w.have[id]; needed {
		w.have[id] = true
	}
	if word, needs := w.needs[id]; needs && !w.have[word] {
		w.misread++
	}
}

func (w *watch) String() string {
	var parts []string
	for _, goal := range []string{theOrder, staleEnds, lives, openCalls} {
		switch got, all := w.times[goal], w.totals[goal]; {
		case all == 0:
		case len(got) < all:
			parts = append(parts, fmt.Sprintf("only %d of %d %s", len(got), all, goal))
		case all == 1:
			parts = append(parts, fmt.Sprintf("%s %.1f s", goal, got[0].Seconds()))
		default:
			parts = append(parts, fmt.Sprintf("%d %s: half %.1f s, all %.1f s", all, goal, got[all/2].Seconds(), got[all-1].Seconds()))
		}
	}
	return strings.Join(append(parts, fmt.Sprintf("%d calls came before their claims or ends", w.misread)), "; ")
}

// heldBy says how many of the calls a node has.
func (f *flood) heldBy(node *client.Client) string {
	held := map[message.ID]bool{}
	for at, more := floodlight.Start, true; more; {
		page := must(node.History(context.Background(), at, 0))
		for _, entry := range page.Entries {
			held[entry.ID] = true
		}
		at, more = page.Next, len(page.Entries) > 0
	}
	var life, allLife, open, allOpen, ended, endless int
	count := func(to *int, yes bool) {
		if yes {
			*to++
		}
	}
	for _, s := range f.stories {
		whole := !slices.ContainsFunc(s.messages, func(m *message.Message) bool { return !held[m.ID] })
		count(&allOpen, s.open)
		count(&open, s.open && whole)
		count(&allLife, s.open && s.life)
		count(&life, s.open && s.life && whole)
		count(&ended, !s.open && held[s.messages[0].ID])
		count(&endless, !s.open && held[s.messages[0].ID] && !held[s.end.ID])
	}
	return fmt.Sprintf("%d of %d %s, %d of %d %s, and %d ended calls, %d of them without their ends", life, allLife, lives, open, allOpen, openCalls, ended, endless)
}
