package index

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"testing"

	"pgregory.net/rapid"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
)

func TestOrders(t *testing.T) {
	at := func(who byte, sent int64, lat float64) floodlight.Message {
		return send(who, sent, call.Body{At: &call.Position{Lat: lat}})
	}
	far, near, nowhere, done, claimed := at(1, 30, 2), at(2, 10, 3), sos(3, 20, "help"), at(4, 40, 0), at(5, 50, 0)
	v := newRig(t, far, near, nowhere, done, claimed, say(4, 41, call.Cancel, done), say(6, 51, call.Resolved, claimed),
		send(2, 60, call.Body{Act: call.Update, Call: near.ID, At: &call.Position{Lat: 1}})).view()
	for order, want := range map[Order][]floodlight.ID{
		ByLatest:   idsOf(near, far, nowhere, claimed, done),
		ByWait:     idsOf(near, nowhere, far, claimed, done),
		ByClock:    idsOf(claimed, far, nowhere, near, done),
		ByDistance: idsOf(claimed, near, far, nowhere, done),
	} {
		for skip := range 7 {
			if got := v.List(Query{Order: order, Skip: skip, Most: 2}).IDs; !slices.Equal(got, head(tail(want, skip), 2)) {
				t.Errorf("by %s from %d: got %v of %v", order, skip, got, want)
			}
		}
	}
}

func TestFilters(t *testing.T) {
	waiting, taken := send(1, 3, call.Body{Text: "Mill Lane", Name: "José", At: &call.Position{Lat: 0.01}}), sos(2, 2, "The old mill")
	done := sos(3, 1, "ÁTICO")
	v := newRig(t, waiting, taken, done, say(4, 5, call.OnMyWay, taken), say(3, 5, call.Cancel, done),
		send(2, 2, call.Body{Text: "now the blue house", Act: call.Update, Call: taken.ID}), send(4, 9, call.Body{Text: "blue", Act: call.Update, Call: waiting.ID})).view()
	for _, c := range []struct {
		filter Filter
		want   []floodlight.ID
	}{
		{Filter{Untaken: true}, idsOf(waiting)},
		{Filter{States: []call.State{call.StateCancelled, call.StateClosed}}, idsOf(done)},
		{Filter{WithinM: 1200}, idsOf(waiting)},
		{Filter{WithinM: 1100}, nil},
		{Filter{Search: "MILL"}, idsOf(waiting, taken)},
		{Filter{Search: " blu  mill"}, idsOf(taken)},
		{Filter{Search: "blue"}, idsOf(taken)},
		{Filter{Search: "jose"}, idsOf(waiting)},
		{Filter{Search: "ático"}, idsOf(done)},
		{Filter{Search: floodlight.Fingerprint(done.Origin)}, idsOf(done)},
	} {
		if got := v.List(Query{Filter: c.filter, Most: 9}); !slices.Equal(got.IDs, c.want) || got.Total != len(c.want) {
			t.Errorf("%+v picked %v of %d, want %v", c.filter, got.IDs, got.Total, c.want)
		}
	}
}

func TestOneKeyCannotFillTheScreen(t *testing.T) {
	for devices, want := range map[int]int{1: leadPerPhone, 1000: leadPerKey} {
		honest, claimed := sos(1, 1, "help"), sos(3, 0, "help")
		r := newRig(t, honest, claimed, say(2, 2, call.Resolved, claimed))
		for i := range 1000 {
			r.Add(send(2, int64(10+i), call.Body{Text: "spam", Device: fmt.Sprint(i % devices), At: &call.Position{}}))
		}
		for i := range 2 {
			r.view(send(2, 2000, call.Body{Text: fmt.Sprint(i), Device: "0", At: &call.Position{}}))
			list := r.view().List(Query{Most: 2000})
			if ids := list.IDs; slices.Index(ids, honest.ID) != want || slices.Index(ids, claimed.ID) != want+1+repeatsPerKey || len(ids) != len(r.Entries)-1 {
				t.Errorf("the honest calls are at %d and %d of %d", slices.Index(ids, honest.ID), slices.Index(ids, claimed.ID), len(ids))
			}
			if page := r.view().List(Query{Most: 20}).IDs; !slices.Equal(page, list.IDs[:20]) {
				t.Errorf("the first page is %v", page)
			}
			if crowd := (Crowd{floodlight.Fingerprint(keyOf(2)), 1001 + i, 1001 + i - want}); !slices.Equal(list.Crowds, []Crowd{crowd}) {
				t.Errorf("the reader is told of %v, want %v", list.Crowds, crowd)
			}
		}
		if got := r.view(say(2, 3000, call.Cancel, r.Entries[5].Message)).List(Query{Most: 20}).Crowds; got[0].Open != 1001 || got[0].SetBack != 1001-want {
			t.Errorf("after a cancel, the reader is told of %v", got)
		}
	}
}

func TestNearestAndOldestMeanWhatTheySayWhoeverSentTheCalls(t *testing.T) {
	for name, device := range map[string]func(int) string{"a shelter": strconv.Itoa, "a dispatcher's script": func(int) string { return "" }} {
		var calls []floodlight.Message
		for i := range 2 * usualSetBack {
			calls = append(calls, send(2, int64(i), call.Body{Device: device(i), At: &call.Position{Lat: float64(i) / 1000}}))
		}
		other := send(3, 2000, call.Body{At: &call.Position{Lat: 5}})
		v := newRig(t, calls...).view(other, say(4, 5, call.Resolved, calls[0]))
		sender := floodlight.Fingerprint(keyOf(2))
		for _, order := range []Order{ByDistance, ByWait} {
			if got := v.List(Query{Order: order, Most: 2000}); !slices.Equal(got.IDs, idsOf(append(calls, other)...)) {
				t.Errorf("%s by %s: the first call is at %d", name, order, slices.Index(got.IDs, calls[0].ID))
			}
			if got := v.List(Query{Order: order, Most: 20}).Crowds; !slices.Equal(got, []Crowd{{sender, len(calls), 0}}) {
				t.Errorf("%s by %s: the reader is told of %v", name, order, got)
			}
			if got := v.List(Query{Order: order, Most: 20, Hide: []string{sender}}); !slices.Equal(got.IDs, idsOf(other)) || got.Hidden != len(calls) || got.Total != 1 {
				t.Errorf("%s by %s: once it is hidden, the list is %+v", name, order, got)
			}
		}
	}
}

// rush returns a few more messages: calls, and every kind of change to the earlier ones.
func rush(t *rapid.T, r *rig, calls *[]floodlight.Message) (messages []floodlight.Message) {
	for range rapid.IntRange(1, 12).Draw(t, "count") {
		sent := int64(len(r.Entries) + len(messages))
		body := call.Body{
			Text: rapid.SampledFrom([]string{"roof", "car"}).Draw(t, "text"), At: &call.Position{Lat: rapid.Float64Range(0, 1).Draw(t, "lat")},
			Act: rapid.SampledFrom([]call.Act{"", "", "", call.Update, call.OnMyWay, call.Withdraw, call.Resolved, call.Cancel}).Draw(t, "act"),
		}
		if len(*calls) == 0 {
			body.Act = ""
		} else if body.Act != "" {
			body.Call = rapid.SampledFrom(*calls).Draw(t, "about").ID
		}
		messages = append(messages, send(rapid.ByteRange(1, 3).Draw(t, "who"), sent, body))
		if body.Act == "" {
			*calls = append(*calls, messages[len(messages)-1])
		}
	}
	return messages
}

var someFilter = rapid.SampledFrom([]Filter{{}, {Untaken: true}, {Search: "roof"}, {WithinM: 60_000}})

func TestPagesNeitherRepeatNorSkipWhileCallsChange(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r := newRig(t)
		var calls []floodlight.Message
		for range 5 {
			r.view(rush(t, r, &calls)...)
		}
		q := Query{Filter: someFilter.Draw(t, "filter"), Order: rapid.SampledFrom([]Order{ByLatest, ByWait, ByDistance}).Draw(t, "order"), Most: math.MaxInt}
		want := r.view().List(q)
		var got []floodlight.ID
		for q.AsOf, q.Most = want.AsOf, 1+want.Total/12; q.Skip < want.Total; q.Skip += q.Most {
			got = append(got, r.view(rush(t, r, &calls)...).List(q).IDs...)
		}
		if !slices.Equal(got, want.IDs) {
			t.Fatalf("paged %v, want %v", got, want.IDs)
		}
	})
}

func TestEachPhoneOfANodeHasItsOwnCalls(t *testing.T) {
	ann, script, far := send(0, 1, call.Body{Device: "ann"}), sos(0, 2, "help"), send(1, 3, call.Body{Device: "ann"})
	answer := func(sent int64, act call.Act, about floodlight.Message) floodlight.Message {
		return send(0, sent, call.Body{Device: "bob", Act: act, Call: about.ID})
	}
	v := newRig(t, ann, script, far, answer(4, call.OnMyWay, ann), answer(4, call.OnMyWay, far), answer(5, call.Withdraw, far)).view()
	for device, want := range map[string][2][]floodlight.ID{"ann": {idsOf(ann)}, "": {idsOf(script)}, "bob": {nil, idsOf(ann)}} {
		if sent, going := v.Involving(device, 9); !slices.Equal(sent, want[0]) || !slices.Equal(going, want[1]) {
			t.Errorf("%q sent %v and is going to %v, want %v", device, sent, going, want)
		}
	}
}

func TestACallThatIsTakenKeepsItsPlaceAmongTheLatest(t *testing.T) {
	r := newRig(t)
	for i := range 221 {
		r.Add(send(1, int64(i), call.Body{Device: fmt.Sprint(i)}))
	}
	first := r.Entries[0].Message
	v := r.view(say(2, 300, call.OnMyWay, first), send(1, 301, call.Body{Act: call.Update, Call: first.ID, Device: "0"}))
	if at := slices.Index(v.List(Query{Most: 300}).IDs, first.ID); at != 0 {
		t.Errorf("the last caller to speak is number %d", at+1)
	}
}

func TestCallsWhoseIDsBeginAlikeStayApart(t *testing.T) {
	one, other := sos(1, 1, "one"), sos(1, 2, "other")
	copy(other.ID[:8], one.ID[:])
	r := newRig(t, one, other)
	r.view()
	v := r.view(say(1, 3, call.Cancel, other))
	if list := v.List(Query{Most: 9}); !slices.Equal(list.IDs, idsOf(one, other)) || list.Open != 1 ||
		len(beginning(v, one.ID.String()[:9])) != 2 || len(beginning(v, one.ID.String()[:21])) != 1 {
		t.Errorf("the list is %+v", list)
	}
}

func TestAHeldListCountsEachCallThatNeedsACrewAgain(t *testing.T) {
	left, closed, news := sos(1, 10, "left"), sos(3, 20, "closed"), sos(4, 30, "news")
	update := func(seq int64) floodlight.Message {
		return send(4, 30, call.Body{Act: call.Update, Call: news.ID, Seq: seq})
	}
	reopening := send(county, 50, call.Body{Act: call.Withdraw, Reopen: true, Call: closed.ID})
	for _, filter := range []Filter{{}, {Untaken: true}} {
		r := newRig(t, left, closed, news, update(1), say(2, 40, call.OnMyWay, left), say(county, 40, call.Close, closed))
		list := r.view().List(Query{Filter: filter})
		for i, m := range []floodlight.Message{say(2, 50, call.Withdraw, left), reopening, update(2)} {
			if got := r.view(m).List(Query{Filter: filter, AsOf: list.AsOf, AsOfS: list.AsOfS}); got.Newer != i+1 || got.Total != list.Total {
				t.Errorf("with %+v, after %q the list is %+v", filter, m.Body, got)
			}
		}
		if got := r.view().Reopened(9); !slices.Equal(got, idsOf(closed)) {
			t.Errorf("%v have reopened", got)
		}
	}
}

func beginning(v *View, digits string) []*row {
	found, _ := v.beginning(digits, true)
	return found
}
