package index

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
)

// A flood is many waiting calls of one danger from a key that nobody has enrolled, or from many such keys in one minute
// of the node's clock. It may be a shelter or a broken levee, so it stands in the desk's list where its first call would.
// Any call on which the desk has acted leaves it.

// mostSingly is how many calls of one key, and how many keys of one minute, make no flood.
const mostSingly = 10

// FloodKind says what a flood's calls have in common.
type FloodKind string

// The kinds.
const (
	OneSender   FloodKind = "sender"
	LiveBurst   FloodKind = "burst"
	CaughtBurst FloodKind = "catch_up" // they came late, so they are not the same as those that were heard live then
)

// FloodID names a flood at this node.
type FloodID struct {
	kind  FloodKind
	of    uint64 // the sender, or the minute
	aside bool
}

const asideMark = "-aside"

// MarshalText implements encoding.TextMarshaler.
func (id FloodID) MarshalText() ([]byte, error) {
	text := fmt.Appendf(nil, "%s-%x", id.kind, id.of)
	if id.aside {
		text = append(text, asideMark...)
	}
	return text, nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *FloodID) UnmarshalText(text []byte) (err error) {
	rest, aside := strings.CutSuffix(string(text), asideMark)
	kind, number, _ := strings.Cut(rest, "-")
	*id = FloodID{kind: FloodKind(kind), aside: aside}
	if id.of, err = strconv.ParseUint(number, 16, 64); err != nil || !slices.Contains([]FloodKind{OneSender, LiveBurst, CaughtBurst}, id.kind) {
		return fmt.Errorf("%.60q is not the id of a flood", text)
	}
	return nil
}

// Aside stands for the calls that a flood had at one moment. It covers no later call, and none whose caller has spoken since.
type Aside struct {
	flood   FloodID
	dangers uint64            // a bit for each of call.Dangers
	before  floodlight.Cursor // a bookmark
}

// MarshalText implements encoding.TextMarshaler.
func (a Aside) MarshalText() ([]byte, error) {
	text, err := a.flood.MarshalText()
	return fmt.Appendf(text, ".%x.%x", a.dangers, uint64(a.before)), err
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (a *Aside) UnmarshalText(text []byte) error {
	id, rest, _ := strings.Cut(string(text), ".")
	if _, err := fmt.Sscanf(rest+"\n", "%x.%x\n", &a.dangers, &a.before); err != nil || a.flood.UnmarshalText([]byte(id)) != nil {
		return fmt.Errorf("%.80q is not what a flood gives to set it aside", text)
	}
	return nil
}

// Flood is what the desk's list says of one.
type Flood struct {
	ID     FloodID   `json:"id"`
	Kind   FloodKind `json:"kind"`
	Calls  int       `json:"calls"`
	Life   int       `json:"life,omitzero"`
	People int       `json:"people"`
	// SetAside is for TriageQuery.Aside. It is nil for a flood that has been.
	SetAside *Aside `json:"set_aside,omitzero"`

	first urgency
}

// crowding is what makes a flood, for each danger: a sender's calls, or a minute's senders.
type crowding[T any] [len(call.Dangers)]T

// floods knows which flood each call is in.
type floods struct {
	*View
	enrolled map[sender]bool // nil at a node that has no county, and so no floods
	calls    map[sender]*crowding[int32]
	senders  map[uint64]*crowding[[]sender] // by row.minute, up to one more than mostSingly
	aside    map[FloodID][]Aside
	all      map[FloodID]*Flood
}

// minute tells the calls that came late from those that were heard live.
func (r *row) minute() uint64 {
	if r.is(late) {
		return uint64(r.arrived/60)<<1 | 1
	}
	return uint64(r.arrived/60) << 1
}

func (r *row) floodsByMinuteAndSender() [2]FloodID {
	return [...]FloodID{{kind: [...]FloodKind{LiveBurst, CaughtBurst}[r.minute()&1], of: r.minute() >> 1}, {kind: OneSender, of: uint64(r.sender)}}
}

func entryOf[K comparable, V any](m map[K]*V, key K) *V {
	v := m[key]
	if v == nil {
		v = new(V)
		m[key] = v
	}
	return v
}

// findFloods takes a pass over the open calls.
func (v *View) findFloods(aside []Aside) *floods {
	f := &floods{View: v, calls: map[sender]*crowding[int32]{}, senders: map[uint64]*crowding[[]sender]{}, aside: map[FloodID][]Aside{}, all: map[FloodID]*Flood{}}
	if len(v.offices()) == 0 {
		return f
	}
	f.enrolled = map[sender]bool{}
	for office := range v.offices() {
		f.enrolled[office] = true
	}
	for _, m := range v.Reader().Roster.Members() {
		f.enrolled[sender(m.Holder.Tag())] = f.enrolled[sender(m.Holder.Tag())] || m.Role != call.RoleRevoked
	}
	for _, a := range aside {
		if a.before.Place() <= v.End() && v.Fits(Cursor{From: a.before}) {
			f.aside[a.flood] = append(f.aside[a.flood], a)
		}
	}
	for r := range openRows(v.tx) {
		if !f.mayTake(r) {
			continue
		}
		entryOf(f.calls, r.sender)[r.danger]++
		if had := &entryOf(f.senders, r.minute())[r.danger]; len(*had) <= mostSingly && r.arrived != 0 && !slices.Contains(*had, r.sender) {
			*had = append(*had, r.sender)
		}
	}
	return f
}

func (f *floods) mayTake(r *row) bool {
	return f.enrolled != nil && !r.is(triaged|practice|ownKey) && !r.joined() && r.stage(f.now) == Waiting && !f.enrolled[r.sender]
}

// of reports false for a call that is in none.
func (f *floods) of(r *row) (id FloodID, in bool) {
	if !f.mayTake(r) {
		return id, false
	}
	ways := r.floodsByMinuteAndSender()
	for _, way := range ways {
		for _, a := range f.aside[way] {
			if a.dangers>>r.danger&1 != 0 && max(r.made.At, r.spoke.At) < a.before.Place() {
				way.aside = true
				return way, true
			}
		}
	}
	if len(entryOf(f.senders, r.minute())[r.danger]) > mostSingly {
		return ways[0], true
	}
	return ways[1], entryOf(f.calls, r.sender)[r.danger] > mostSingly
}

// add counts a call, and returns the one of the flood's that has turned out not to be its first, if there is one.
func (f *floods) add(id FloodID, r *row, u urgency) (behind urgency, some bool) {
	flood, some := f.all[id]
	if !some {
		flood = &Flood{ID: id, Kind: id.kind, first: u}
		if f.all[id] = flood; !id.aside {
			flood.SetAside = &Aside{flood: id, before: f.tables.source.Bookmark(f.End())}
		}
	}
	if flood.Calls, flood.People = flood.Calls+1, flood.People+max(int(r.people), 1); call.Dangers[r.danger] == call.Life {
		flood.Life++
	}
	if !id.aside {
		flood.SetAside.dangers |= 1 << r.danger
	}
	if behind = u; mostUrgent(u, flood.first) < 0 {
		behind, flood.first = flood.first, u
	}
	behind.class += behindFirst
	return behind, some
}
