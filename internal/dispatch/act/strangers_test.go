package act_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
)

// forger writes bodies by hand, under keys that nobody trusts, from all that it has read.
type forger struct {
	*rand.Rand
	desk *node
}

func pick[T any](f forger, among ...T) T { return among[f.IntN(len(among))] }

func (f forger) read() floodlight.Entry { return pick(f, f.desk.Entries...) }

func (f forger) trailerOf(e floodlight.Entry) map[string]any {
	trailer := map[string]any{"floodlight": 1}
	if _, text, has := strings.Cut(string(e.Body), "\x1e"); has {
		check(f.desk.t, json.Unmarshal([]byte(text), &trailer))
	}
	return trailer
}

// id is that of a message, one that only shares a half with it, or a reserved one.
func (f forger) id() string {
	id := f.read().ID.String()
	return pick(f, id, id, id, id, id[:16]+strings.Repeat("7", 16), strings.Repeat("7", 16)+id[16:], strings.Repeat("f", 32), strings.Repeat("0", 32))
}

func (f forger) stamp() any {
	return pick[any](f, f.trailerOf(f.read())["stamp"], fmt.Sprint(pick(f, "aaaaa", "bbbbb", "a\ta,/", "_", "-"), ":", pick(f, 0, 1, 2, 1<<31-1)))
}

// message starts from a copy of another's trailer, or from none.
func (f forger) message() floodlight.Message {
	trailer := pick(f, map[string]any{"floodlight": 1}, f.trailerOf(f.read()))
	changes := []map[string]any{
		{"act": pick(f, "update", "update", "cancel", "resolved", "close", "withdraw", "on_my_way", "notice"), "call": f.id()},
		{"act": "withdraw", "call": f.id(), "reopen": true},
		{"act": "withdraw", "call": strings.Repeat("f", 32), "does": pick(f, "triage", "assign", "unassign", "join", "split", "strike", "crew", "here"),
			"on": f.id(), "into": f.id(), "seen": f.id(), "stamp": f.stamp(), "danger": "life"},
		{"device": pick[any](f, "", "ann", f.trailerOf(f.read())["device"])},
		{"stamp": f.stamp(), "saw": pick(f, f.trailerOf(f.read())["saw"], f.stamp(), any("-:1"), any("_:1"))},
		{"seq": pick[int64](f, 1, noon.UnixMilli(), call.MaxSeq), "seen": f.id(), "heard": f.IntN(3)},
		{"people": 77, "name": "Mallory", "at": []float64{1, 2}, "danger": "life", "place": "Elsewhere"},
		{pick(f, "hers", "restates", "moved", "uncounted", "after_end", "safe", "for_other"): true},
		{"continues": f.id(), "exercise": pick(f, "", "ex-abcdef")},
		{"once": f.trailerOf(f.read())["once"], "batch": 1},
	}
	for range f.IntN(5) {
		maps.Copy(trailer, pick(f, changes...))
	}
	text, err := json.Marshal(trailer, json.Deterministic(true))
	check(f.desk.t, err)
	m := floodlight.Message{Kind: pick(f, floodlight.KindSOS, floodlight.KindSOS, floodlight.KindStatus), Sent: noon, Body: append([]byte("Forged\x1e"), text...)}
	m.Origin = append([]byte{pick[byte](f, 66, 67)}, make([]byte, 31)...)
	m.ID = disk{History: f.desk.History}.idOf(m.Body, "")
	return m
}

// standing is all about a call that only its caller or a desk may change.
func standing(g index.Group) string {
	var duplicates []floodlight.ID
	for _, c := range g.Duplicates {
		duplicates = append(duplicates, c.First.Message.ID)
	}
	details, _ := json.Marshal([]any{g.Details, g.Rivals})
	return fmt.Sprint(g.State, g.First.Text, string(details), g.Words, g.Danger, g.DangerBy, g.JoinedTo, g.ContinuedIn, g.ClosedBy, g.Reopened, g.AskedAgain,
		g.Exercise, g.Missing, g.Partial, len(g.Updates), len(g.Assignments), duplicates, g.Main != nil, g.Reached)
}

func TestNoStrangersBodyChangesACallOrMakesOneThatCannotBeClosed(t *testing.T) {
	for seed := range uint64(40) {
		desk, shelter := newNode(t, 1), newNode(t, 7)
		var calls []floodlight.ID
		for _, device := range []string{"", "ann", "bob", "cat", "dan", "eve"} {
			calls = append(calls, shelter.sos(device, call.Intent{Text: "Help " + device, People: 2}))
		}
		shelter.say("ann", calls[1], call.Update)
		shelter.say("bob", calls[2], call.Cancel)
		desk.hear(shelter).say("clerk", calls[3], call.Close)
		desk.join(calls[4], calls[5])
		desk.do("clerk", calls[0], call.Intent{Act: call.Triage, Danger: call.Life})
		desk.do("clerk", calls[1], call.Intent{Act: call.Assign, Crew: desk.signOn("boat", false)})
		before := map[floodlight.ID]string{}
		for _, id := range calls {
			before[id] = standing(desk.group(id))
		}

		f := forger{rand.New(rand.NewPCG(seed, 0)), desk}
		for range 60 {
			m := f.message()
			desk.Arrive(m, noon, false)
			for _, id := range calls {
				if now := standing(desk.group(id)); now != before[id] {
					t.Fatalf("seed %d: %q changed\n%s to\n%s", seed, m.Body, before[id], now)
				}
			}
		}
		open := func() (ids []floodlight.ID) {
			desk.read(func(v *index.View) {
				ids = v.List(index.Query{Filter: index.Filter{States: []call.State{call.StateOpen}}, Order: index.ByNews, Most: 999}).IDs
			})
			return ids
		}
		for _, id := range open() {
			if slices.Contains(open(), id) { // it may have gone with the call into which it is joined
				desk.say("clerk", id, call.Close)
			}
		}
		if left := open(); len(left) > 0 {
			t.Fatalf("seed %d: a close leaves %v open", seed, left)
		}
	}
}
