package calltest

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
)

// The nodes of a World. The two desks are one office.
const (
	Caller = iota
	Crew
	OtherCrew
	Desk
	SpareDesk
	Nodes
)

// World is some nodes with one call among them.
type World interface {
	// Do saves an act at a node whose clock is wrong by so much. The first makes the call.
	Do(node int, in call.Intent, clock time.Duration) (floodlight.ID, error)
	// Hear gives a node some of the others' messages.
	Hear(node int)
	// HearAll gives a node every message that has not been lost.
	HearAll(node int)
	BackUp(node int)
	// Restore takes a node back to any of its backups.
	Restore(node int)
	// Look returns the messages that a node has, the call's version, and the call as each of its readers is given it.
	Look(node int) (held []floodlight.ID, version string, shown map[string]Shown)
}

var acts = [Nodes][]call.Act{
	Caller:    {call.Update, call.Update, call.Update, call.Update, call.Update, call.Update, call.Update, call.Update, call.Note},
	Crew:      {call.OnMyWay, call.OnMyWay, call.Withdraw, call.Note},
	OtherCrew: {call.OnMyWay},
	Desk:      {call.Close, call.Reopen},
	SpareDesk: {call.Close, call.Reopen, call.Note},
}

type screen struct {
	read    events
	version string
}

type game struct {
	World
	*rand.Rand
	county  County
	byID    map[floodlight.ID]*event
	all     events
	screens [Nodes]screen
	story   []string
	count   int
	looks   []Shown
}

// Play takes a world through a random history, and checks each look that a node takes at the call.
// It returns what those showed. If the county has crews, its desks dispatch.
func Play(w World, county County, random *rand.Rand, steps int) ([]Shown, error) {
	g := &game{World: w, county: county, Rand: random, byID: map[floodlight.ID]*event{}, all: events{}}
	err := g.do(Caller, "", nil)
	for node := range Nodes {
		w.HearAll(node)
		w.BackUp(node)
	}
	for ; steps > 0 && err == nil; steps-- {
		err = g.step(max(g.IntN(Nodes+3)-3, Caller))
	}
	if node := g.IntN(Nodes); err == nil {
		w.HearAll(node)
		_, err = g.look(node)
	}
	if err != nil {
		err = fmt.Errorf("%w, after:\n%s", err, strings.Join(g.story, "\n"))
	}
	return g.looks, err
}

func (g *game) tell(format string, args ...any) {
	g.story = append(g.story, fmt.Sprintf(format, args...))
}

func (g *game) step(node int) error {
	switch roll := g.IntN(100); {
	case roll < 8:
		g.BackUp(node)
	case roll < 20:
		g.tell("%d is restored", node)
		g.Restore(node)
		g.screens[node] = screen{}
	case roll < 45:
		g.Hear(node)
	default:
		now, err := g.look(node)
		if err != nil {
			return err
		}
		if g.screens[node].read == nil || g.IntN(4) > 0 { // or she acts on what she saw a while ago
			g.screens[node] = now
		}
		hers := acts[node]
		if g.county.Crews != nil {
			hers = dispatchActs[node]
		}
		act := hers[g.IntN(len(hers))]
		if node == Caller && roll >= 95 {
			act = []call.Act{call.Cancel, call.Resolved}[roll%2]
		}
		if g.county.Resolves && (node == Crew || node == OtherCrew) && roll >= 80 {
			act = call.Resolved
		}
		return g.do(node, act, now.read)
	}
	return nil
}

func (g *game) look(node int) (screen, error) {
	ids, version, shown := g.Look(node)
	held := events{}
	var names []string
	for _, id := range ids {
		if e := g.byID[id]; e != nil { // or it is about something else
			held[e], names = true, append(names, id.String()[:4])
		}
	}
	g.tell("%d has %v", node, names)
	for reader, got := range shown {
		err := g.all.check(held, got)
		if err == nil && got.Directed != nil {
			err = held.checkDirected(g.county, got.State, got.Directed)
		}
		if err != nil {
			return screen{}, fmt.Errorf("at node %d, by %s, %w", node, reader, err)
		}
		g.looks = append(g.looks, got)
	}
	return screen{held, version}, nil
}

func (g *game) do(node int, act call.Act, had events) error {
	e := &event{who: node, act: act, typed: map[string]string{}, read: g.screens[node].read, had: maps.Clone(had)}
	in := call.Intent{Act: act, Version: g.screens[node].version}
	if g.count++; act == "" || g.IntN(2) == 0 {
		in.Text = fmt.Sprint("words ", g.count)
	}
	if act == "" || act == call.Update && g.IntN(5) < 2 {
		in.At, e.typed["at"] = &call.Position{Lat: 1, Lon: float64(g.count)}, fmt.Sprint(g.count)
	}
	if act == "" || act == call.Update && g.IntN(5) < 2 {
		in.People, e.typed["people"] = g.count, fmt.Sprint(g.count)
	}
	if act == call.Note && node == Caller && in.Text != "" {
		in.Text, e.asks = g.herNote(e, in.Text)
	}
	if g.county.Crews != nil {
		g.direct(e, &in)
	}
	id, err := g.Do(node, in, time.Duration(g.IntN(2001)-1000)*time.Hour*time.Duration(g.IntN(2)))
	if errors.Is(err, call.ErrEnded) || errors.Is(err, call.ErrNotClosed) {
		return nil
	}
	g.tell("%d sends %.4s: %s %q %v, having seen %s", node, id, act, in.Text, []any{e.typed, e.danger, e.crew, e.into}, in.Version)
	e.text, g.byID[id], g.all[e] = in.Text, e, true
	return err
}

// herNote makes a plea of a note that answers no end. It takes the words out where the model cannot tell whether it does.
func (g *game) herNote(e *event, words string) (text string, asks bool) {
	state := g.looks[len(g.looks)-1].State
	switch {
	case state == call.StateOpen && !e.had.any(func(x *event) bool { return x.who != Caller && x.act == call.Resolved }),
		state == call.StateClosed && !e.read.any(isClose):
		return words, true
	case state.Over(), state == call.StateClosed && maps.Equal(e.read, e.had):
		return words, false
	}
	return "", false
}
