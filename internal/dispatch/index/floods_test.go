package index

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
)

func grave(text string) string { return string(call.Body{Text: text, Danger: call.Life}.Encode()) }

func idsIn(t Triage) (ids []floodlight.ID) {
	for _, c := range t.Cases {
		ids = append(ids, c.ID)
	}
	return ids
}

func triageOf(m floodlight.Message) floodlight.Message {
	return send(county, 2999, call.Body{Act: call.Triage, Call: m.ID, Danger: call.Life, Stamp: call.Stamp{Run: "desk0", N: 1}})
}

func TestAFloodIsOneRowAndHidesNobody(t *testing.T) {
	const many = 300
	for kind, makeOne := range map[FloodKind]func(i int) floodlight.Message{
		OneSender:   func(i int) floodlight.Message { return sos(4, int64(1+i), grave(fmt.Sprint("guest ", i))) },
		CaughtBurst: func(i int) floodlight.Message { return stranger(1+i, grave(fmt.Sprint("guest ", i))) },
	} {
		r := newRig(t)
		plain, before, judged, after := sos(1, 2990, "plain"), sos(1, 2991, grave("before")), sos(2, 2992, grave("judged")), sos(3, 3000, grave("after"))
		for _, m := range []floodlight.Message{plain, before, judged, triageOf(judged)} {
			r.Arrive(m, time.Unix(2995, 0), false)
		}
		for i := range many {
			r.Arrive(makeOne(i), r.now, true)
		}
		r.Arrive(after, r.now, false)
		list := func(q TriageQuery) Triage { q.Most = 2 * many; return r.view().Triage(q) }

		closed := list(TriageQuery{Closed: true})
		if !slices.Equal(idsIn(closed), idsOf(judged, makeOne(0), before, after, plain)) || closed.Total != 5 || closed.Counts.Waiting != many+4 {
			t.Fatalf("%s: the list is %+v", kind, closed)
		}
		flood := closed.Cases[1].Flood
		if flood.Kind != kind || flood.Calls != many || flood.Life != many {
			t.Errorf("%s: it is %+v", kind, flood)
		}
		if all := idsIn(list(TriageQuery{})); len(all) != many+4 || !slices.Equal(all[:4], idsIn(closed)[:4]) || all[many+3] != plain.ID {
			t.Errorf("%s: in full, the list has %d", kind, len(all))
		}
		if its := list(TriageQuery{Flood: flood.ID, Closed: true}); its.Total != many || its.Cases[7].ID != makeOne(7).ID {
			t.Errorf("%s: it lists %d", kind, its.Total)
		}
		if found := list(TriageQuery{Closed: true, Filter: Filter{Search: "guest 207"}}); !slices.Equal(idsIn(found), idsOf(makeOne(207))) {
			t.Errorf("%s: a search finds %v", kind, idsIn(found))
		}

		var aside Aside
		text, _ := flood.SetAside.MarshalText()
		check(t, aside.UnmarshalText(text))
		pleads := makeOne(9)
		again := say(0, 3001, call.Update, pleads)
		again.Origin = pleads.Origin
		for _, m := range []floodlight.Message{makeOne(many), again, triageOf(makeOne(5))} {
			r.Arrive(m, r.now, true)
		}
		got := list(TriageQuery{Closed: true, Aside: []Aside{aside}})
		if !slices.Equal(idsIn(got), idsOf(makeOne(5), judged, pleads, before, after, plain, makeOne(0))) || got.Cases[2].Flood.Calls != 2 || got.Cases[6].Flood.Calls != many-2 {
			t.Errorf("%s: once it is set aside, the list is %+v", kind, got)
		}
	}
}

func TestFewGraveCallsAndAnEnrolledSendersAreInNoFlood(t *testing.T) {
	r := newRig(t)
	for i := range 50 {
		r.Arrive(stranger(i, "wet"), r.now, false)
		r.Arrive(sos(coastGuard, int64(i), "taken by telephone"), r.now, false)
	}
	for i := range mostSingly {
		r.Arrive(stranger(100+i, grave("roof")), r.now, false)
	}
	if got := r.view().Triage(TriageQuery{Closed: true}).Total; got != 1+50+mostSingly {
		t.Errorf("the list has %d rows", got)
	}
	r.index.SetTrust(nil)
	if got := r.view().Triage(TriageQuery{Closed: true}).Total; got != 100+mostSingly {
		t.Errorf("with no county, the list has %d rows", got)
	}
}

func TestAnEnrolledSheltersLaterCallIsOnTheFirstPage(t *testing.T) {
	const shelter, page = 5, 25
	r := newRig(t)
	enrol := call.Body{Act: call.Enrol, Call: call.NoCall, Seq: 1, Name: "School", Grant: &call.Grant{Holder: call.HolderOf(sos(shelter, 0, "").Origin), Role: call.RoleStation}}
	r.Arrive(send(county, 2000, enrol), time.Unix(2000, 0), false)
	for key := range 2000 {
		for i := range 4 { // over ten minutes, the last of which is that of the shelter's calls
			r.Arrive(stranger(1+key, grave(fmt.Sprint("false ", key, i))), r.now.Add(time.Duration(key/200-9)*time.Minute), key%2 == 0)
		}
	}
	var later []floodlight.ID
	for _, late := range []bool{false, true} {
		m := sos(shelter, 3000, grave(fmt.Sprint("roof ", late)))
		r.Arrive(m, r.now, late)
		later = append(later, m.ID)
	}
	for _, closed := range []bool{true, false} {
		got := r.view().Triage(TriageQuery{Closed: closed, Most: page})
		for _, id := range later {
			if i := slices.Index(idsIn(got), id); i < 0 || got.Cases[i].Flood != nil || got.Counts.Waiting != 8002 {
				t.Errorf("with floods closed %v, it is row %d, and %d wait", closed, i+1, got.Counts.Waiting)
			}
		}
	}
}

func TestEachCallOfALiveBurstCanBeAssigned(t *testing.T) {
	const many = 300
	r := newRig(t)
	for i := range many {
		r.Arrive(stranger(1+i, grave(fmt.Sprintf("house h%03d", i))), r.now, false)
	}
	if got := r.view().Triage(TriageQuery{Closed: true, Most: many}); got.Total != 1 || got.Cases[0].Flood.Kind != LiveBurst {
		t.Fatalf("the list is %+v", got)
	}
	for i := range many {
		found := r.view().Triage(TriageQuery{Closed: true, Most: many, Filter: Filter{Search: fmt.Sprintf("h%03d", i)}})
		if found.Total != 1 || found.Counts.Waiting != many-i {
			t.Fatalf("call %d: a search finds %+v", i, found)
		}
		assign := call.Body{Act: call.Assign, Call: found.Cases[0].ID, Stamp: call.Stamp{Run: "desk0", N: 1}, DeskKeys: call.DeskKeys{Crew: 7}}
		r.Arrive(send(county, 3000, assign), r.now, false)
	}
	if got := r.view().Triage(TriageQuery{Closed: true, Stage: Assigned, Most: many}); len(got.Cases) != many || got.Counts.Waiting != 0 {
		t.Errorf("%d are assigned, and %d wait", len(got.Cases), got.Counts.Waiting)
	}
}
