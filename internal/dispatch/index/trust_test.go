package index

import (
	"fmt"
	"maps"
	"sync/atomic"
	"testing"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index/indextest"
)

// metered counts the messages that are read from a history.
type metered struct {
	Source
	messages atomic.Int64
}

func (m *metered) History(from floodlight.Cursor, most int) (floodlight.Page, error) {
	page, err := m.Source.History(from, most)
	m.messages.Add(int64(len(page.Entries)))
	return page, err
}

func (m *metered) Newest(before floodlight.Cursor, most int) (floodlight.Page, error) {
	page, err := m.Source.Newest(before, most)
	m.messages.Add(int64(len(page.Entries)))
	return page, err
}

func (r *rig) meter() *metered {
	m := &metered{Source: r.History}
	r.index = New(m, Options{Trust: trust, Upgraded: indextest.BeforeGrants, Now: func() time.Time { return r.now }})
	return m
}

func TestAChangeOfTrustFoldsOnlyThatKeysCallsAndInSteps(t *testing.T) {
	const many, few, newDesk = 2*refoldedAtOnce + 100, 3, 11
	r := newRig(t)
	for i := range many + few {
		help, by := stranger(i, fmt.Sprint("roof ", i)), byte(county)
		if i < few {
			by = newDesk
		}
		r.Add(help, say(by, 2000, call.Close, help))
	}
	read := r.meter()
	expect := func(open int) {
		t.Helper()
		v := r.view()
		counts, list := v.Triage(TriageQuery{}).Counts, v.List(Query{Most: 1})
		if ended := many + few - open; counts.Open != open || counts.Ended != ended || list.Open != open || list.Closed != ended || list.Total != many+few {
			t.Fatalf("with %d open, the desk counts %+v and the list %+v", open, counts, list)
		}
	}
	expect(few)

	keys := maps.Clone(trust)
	keys[[32]byte(keyOf(newDesk))] = "County EOC"
	r.index.SetTrust(keys)
	read.messages.Store(0)
	if expect(0); read.messages.Load() > 2*few {
		t.Errorf("one more key had %d messages read", read.messages.Load())
	}

	delete(keys, [32]byte(keyOf(county)))
	r.index.SetTrust(keys)
	check(t, r.index.Read(func(v *View) {
		if open := v.Tally().Open; !v.Reading() || open != refoldedAtOnce {
			t.Errorf("the first step opened %d calls, and Reading is %v", open, v.Reading())
		}
	}))
	expect(many)

	r.index.SetTrust(trust)
	check(t, r.index.Read(func(*View) {}))
	r.index.SetTrust(keys) // before the last change has been followed to its end
	expect(many)
}
