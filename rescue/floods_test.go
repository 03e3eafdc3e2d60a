package rescue_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/act"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/desk"
	"floodlight.example/floodlight/internal/dispatch/index"
	"floodlight.example/floodlight/internal/web/api/schema"
)

const firstPage = 25

func (m *member) list(q index.TriageQuery) (rows []schema.Case) {
	notices := must(m.Index.NoticeList(m.p.t.Context()))
	m.read(func(v *index.View) { rows = desk.Screen(v, notices, m.Herald.Setting(), q).Calls })
	return rows
}

// awaitOpen waits in the test's own time.
func (m *member) awaitOpen(want int) {
	m.p.t.Helper()
	for range 100 {
		if m.p.settle(); len(m.list(index.TriageQuery{Most: want + 1})) == want {
			return
		}
	}
	m.p.t.Fatalf("node %d does not get %d calls", m.addr, want)
}

func TestThreeHundredHonestGuestsCanEachBeDispatched(t *testing.T) {
	inSealingParish(t, func(p *parish) {
		shelter, boat := p.add(), p.desk.enrol(p.add(), act.Enrolment{Name: "Boat 7"})
		ids := make([]floodlight.ID, 300)
		var guests errgroup.Group
		for i := range ids {
			guests.Go(func() error {
				in := call.Intent{Name: fmt.Sprintf("Guest g%03d", i), At: &call.Position{Lat: 38 + float64(i)/1000, Lon: -76}}
				saved, err := shelter.Writer.Call(p.t.Context(), speaker(fmt.Sprint("~", i)), in, "")
				ids[i] = saved.Call
				return err
			})
		}
		p.check(guests.Wait())
		p.dispatchEach(ids, boat)
	})
}

// dispatchEach wants one row for some calls, and finds each by its pin and its name, and assigns it.
func (p *parish) dispatchEach(ids []floodlight.ID, boat *member) {
	p.desk.awaitOpen(len(ids))
	rows := p.desk.list(index.TriageQuery{Closed: true, Most: firstPage})
	if len(rows) != 1 || rows[0].Flood == nil || rows[0].Flood.Calls != len(ids) || p.desk.screen("").Counts.Waiting != len(ids) {
		p.t.Fatalf("the first page has %+v", rows)
	}
	inside := p.desk.list(index.TriageQuery{Flood: rows[0].Flood.ID, Most: len(ids)})
	p.desk.read(func(v *index.View) {
		pins := desk.Pins(v, index.Box{South: 37, West: -77, North: 39, East: -75}, 1000).Pins
		for i, id := range ids {
			found := v.Triage(index.TriageQuery{Filter: index.Filter{Search: fmt.Sprintf("g%03d", i)}, Closed: true, Most: firstPage}).Cases
			if !slices.ContainsFunc(found, func(c index.Case) bool { return c.ID == id }) ||
				!slices.ContainsFunc(pins, func(pin schema.Pin) bool { return pin.ID == schema.ID(id) }) ||
				!slices.ContainsFunc(inside, func(c schema.Case) bool { return c.ID == schema.ID(id) }) {
				p.t.Fatalf("call %d is not found, has no pin, or is not in the flood's list", i)
			}
		}
	})
	crew := boat.signOn("", "Boat 7")
	for _, id := range ids {
		must(p.desk.Writer.Act(p.t.Context(), id, speaker(""), call.Intent{Act: call.Assign, Crew: crew}, ""))
	}
	time.Sleep(time.Minute)
	jobs := boat.list(index.TriageQuery{Stage: index.Assigned, Most: len(ids)})
	if len(jobs) != len(ids) || slices.ContainsFunc(jobs, func(c schema.Case) bool { return !strings.HasPrefix(c.Name, "Guest g") }) {
		p.t.Errorf("the crew has %d jobs, or cannot read some", len(jobs))
	}
}
