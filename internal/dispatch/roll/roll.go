// Package roll is the roll call of stations. A Herald says now and then that its node is there, which orders
// it holds and, at a desk, which calls it has. Call reads those words. journal/design/stations.md has the reasons.
package roll

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
	"floodlight.example/floodlight/internal/dispatch/notice"
)

const (
	// Period is how often a station speaks.
	Period = 3 * time.Minute
	// CalmPeriod is how often while nothing is going on.
	CalmPeriod = 30 * time.Minute
	// travelTime is allowed for a word to cross the mesh.
	travelTime = time.Minute
	// mostLacks are listed for a station.
	mostLacks = 10
)

// Station is one as this node knows it. Nobody has checked its Setting.
type Station struct {
	ID string `json:"id"` // the fingerprint of its key
	Setting
	Grid      string    `json:"grid,omitzero"`
	Verified  string    `json:"verified,omitzero"` // the name under which that key is trusted
	Own       bool      `json:"own,omitzero"`
	Heard     time.Time `json:"heard"`
	QuietS    int64     `json:"quiet_s"`
	Silent    bool      `json:"silent,omitzero"` // it has missed two words
	Lacks     []Lack    `json:"lacks"`
	MoreLacks int       `json:"more_lacks,omitzero"`
	Alarm     bool      `json:"alarm,omitzero"` // it is Silent, or Lagging
	Lagging   bool      `json:"-"`              // it has lacked something for a Period

	call.Standing
	Thread call.Crew `json:"thread,omitzero"` // which a desk has not

	// The rest is from its latest word, if that says.
	Power    Power `json:"power,omitzero"`
	Battery  *int  `json:"battery,omitzero"` // in percent
	Low      bool  `json:"battery_low,omitzero"`
	Inside   *int  `json:"inside,omitzero"`
	CountedS int64 `json:"counted_s,omitzero"` // how long ago those were
	Others   int   `json:"others,omitzero"`    // the nodes that it is linked to, and that are no stations

	short  short
	vitals vitals
}

// Power is what a station runs on. A machine that knows of no battery says Mains.
type Power string

// The kinds of power.
const (
	Mains   Power = "mains"
	Battery Power = "battery"
)

func (s *Station) readVitals(v *index.View, said index.Station) {
	key := said.Message.Origin
	if s.short, s.Standing = shortOf(key), v.Reader().Roster.Of(key, false); s.Role != call.RoleDesk {
		s.Thread = call.CrewOf(key, "")
	}
	own, ok := parseVitals(said.Vitals)
	if !ok || said.Last != said.Cursor { // or the node has given up a later word
		return
	}
	if s.vitals, s.Power, s.Inside, s.Others, s.Low = own, Mains, own.inside, own.others, own.power.Low(); own.inside != nil {
		s.CountedS = s.QuietS + int64(own.countedAgo.Seconds())
	}
	if own.power.Battery {
		if s.Power = Battery; own.power.Percent >= 0 {
			s.Battery = &own.power.Percent
		}
	}
}

// Lack is an order in force that a station has not said that it holds, or the end of one that it may still show.
type Lack struct {
	Topic     string `json:"topic"`
	Office    string `json:"office"`
	Text      string `json:"text"` // the start of it
	Withdrawn bool   `json:"withdrawn,omitzero"`
	ForS      int64  `json:"for_s"` // since this node has had it
}

// Order is a notice for which stations give receipts.
type Order struct {
	*notice.Notice
	Held, Lacking []string // the ids of stations

	// Half of a mark stands for the topic, and the rest for the edition. It is odd for a withdrawal.
	mark    call.Mark
	expired bool
	// sole is the mark of its text, if it has had no other. Another office may use the same topic.
	sole call.Mark
}

func (o *Order) inForce() bool { return o.Withdrawal == nil && !o.expired }

const editionBits = 4 * call.MarkBytes

func ordersOf(list *notice.List, now time.Time) (orders []Order) {
	digest := func(parts ...any) call.Mark {
		sum := sha256.Sum256(fmt.Appendln(nil, parts...))
		return call.MarkOf(floodlight.ID(sum[:])) >> editionBits
	}
	all := list.First(notice.Most)
	for i := range all {
		n, topic := &all[i], digest(all[i].Topic)<<editionBits
		o := Order{Notice: n, mark: topic | digest(n.Edition, n.Text)&^1}
		if !n.Updated && !n.Partial && n.Missing == 0 {
			o.sole = o.mark
		}
		if n.Withdrawal != nil {
			o.mark = topic | digest(n.LastSeq) | 1
		} else {
			o.expired = n.Over(now.Unix())
		}
		orders = append(orders, o)
	}
	return orders
}

func editionsOf(orders []Order) map[call.Mark]bool {
	marks := map[call.Mark]bool{}
	for i := range orders {
		marks[orders[i].mark] = true
	}
	return marks
}

// receipts is what some of a station's words say.
type receipts struct {
	marks    map[call.Mark]bool
	outdated map[call.Mark]bool // the topics on which it shows an edition that is not the latest
	at       time.Time          // of the last of them
}

func receiptsIn(words []call.Marks, at time.Time, latest map[call.Mark]bool) receipts {
	r := receipts{map[call.Mark]bool{}, map[call.Mark]bool{}, at}
	for _, holds := range words {
		for mark := range holds.All() {
			if r.marks[mark] = true; mark&1 == 0 && !latest[mark] {
				r.outdated[mark>>editionBits] = true
			}
		}
	}
	return r
}

// lack allows that the station may have had an order since it last spoke.
func (r receipts) lack(o *Order) bool {
	shown := r.outdated[o.mark>>editionBits] && (o.sole == 0 || r.marks[o.sole])
	return !r.marks[o.mark] && (o.inForce() || shown || o.Withdrawal != nil && !r.at.After(o.Heard))
}

// Call returns the stations, with alarms first and then by name, and the orders with their receipts.
func Call(v *index.View, list *notice.List) (stations []Station, orders []Order) {
	now := v.Reader().Now
	stations, orders = []Station{}, ordersOf(list, now)
	editions := editionsOf(orders)
	for _, said := range v.Stations() {
		s := Station{
			ID: floodlight.Fingerprint(said.Message.Origin), Setting: Setting{said.Name, Other, said.Place, said.At}, Grid: said.At.Grid(),
			Verified: said.Verified, Own: said.Message.Origin.Equal(v.Reader().Identity),
			Heard: said.Heard, QuietS: max(now.Unix()-said.Heard.Unix(), 0), Silent: silent(v, said),
		}
		if kind := Kind(said.Kind); slices.Contains(Kinds, kind) {
			s.Kind = kind
		}
		s.readVitals(v, said)
		s.check(orders, receiptsIn(said.Holding, said.Heard, editions), said.Unsure && !s.Silent, now)
		stations = append(stations, s)
	}
	slices.SortFunc(stations, func(a, b Station) int {
		switch {
		case a.Alarm && !b.Alarm:
			return -1
		case b.Alarm && !a.Alarm:
			return 1
		}
		return cmp.Or(strings.Compare(a.Name, b.Name), strings.Compare(a.ID, b.ID))
	})
	return stations, slices.DeleteFunc(orders, func(o Order) bool { return o.expired })
}

// silent reports whether a station has missed two words. A plea ends the calm, so one is then due at once.
func silent(v *index.View, said index.Station) bool {
	if said.Message.Origin.Equal(v.Reader().Identity) {
		return false
	}
	now, every := v.Reader().Now, min(max(time.Duration(said.EveryS)*time.Second, Period), CalmPeriod)
	if every > Period {
		if stirred := v.StirredAfter(said); !stirred.IsZero() && now.Sub(stirred) > Period+travelTime {
			return true
		}
	}
	// A word from far ahead was heard before this node's clock was set back.
	return now.Sub(said.Since).Abs() > 2*every+travelTime
}

// DesksSilent reports whether the node knows of some trusted desk, and hears none.
func DesksSilent(v *index.View) bool {
	desks := slices.DeleteFunc(v.TrustedStations(), func(s index.Station) bool { return Kind(s.Kind) != Desk })
	return len(desks) > 0 && !v.Reading() && !slices.ContainsFunc(desks, func(s index.Station) bool { return !silent(v, s) })
}

// check finds no lack while the node is unsure what the station has said.
func (s *Station) check(orders []Order, given receipts, unsure bool, now time.Time) {
	for i := range orders {
		switch o := &orders[i]; {
		case given.marks[o.mark]:
			o.Held = append(o.Held, s.ID)
		case given.lack(o) && !unsure:
			since := now.Sub(o.Heard)
			if o.Lacking, s.Lagging = append(o.Lacking, s.ID), s.Lagging || since.Abs() > Period; len(s.Lacks) == mostLacks {
				s.MoreLacks++
				continue
			}
			line, _, _ := strings.Cut(o.Text, "\n")
			s.Lacks = append(s.Lacks, Lack{o.Topic, o.Verified, fmt.Sprintf("%.80s", line), !o.inForce(), max(int64(since.Seconds()), 0)})
		}
	}
	s.Alarm = s.Silent || s.Lagging
}
