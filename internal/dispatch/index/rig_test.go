package index

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"math"
	"time"

	"pgregory.net/rapid"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index/indextest"
)

// The keys of the tests: 0 is the node's own, and these are trusted.
const coastGuard, county, spareDesk = 8, 9, 10

var trust = call.Trust{[32]byte(keyOf(county)): "County EOC", [32]byte(keyOf(spareDesk)): "County EOC", [32]byte(keyOf(coastGuard)): "Coast Guard"}

func keyOf(who byte) []byte { return bytes.Repeat([]byte{who}, 32) }

func check(t rapid.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func sos(who byte, sent int64, body string) floodlight.Message {
	sum := sha256.Sum256(fmt.Append(nil, who, sent, body))
	return floodlight.Message{ID: floodlight.ID(sum[:]), Kind: floodlight.KindSOS, Origin: keyOf(who), Sent: time.Unix(sent, 0), Body: []byte(body)}
}

func send(who byte, sent int64, body call.Body) floodlight.Message {
	return sos(who, sent, string(body.Encode()))
}

func say(who byte, sent int64, act call.Act, about floodlight.Message) floodlight.Message {
	return send(who, sent, call.Body{Act: act, Call: about.ID})
}

// stranger makes a call under a key of its own.
func stranger(i int, text string) floodlight.Message {
	m := sos(1, int64(i), text)
	copy(m.Origin, m.ID[:])
	return m
}

func idsOf(messages ...floodlight.Message) (ids []floodlight.ID) {
	for _, m := range messages {
		ids = append(ids, m.ID)
	}
	return ids
}

// rig is an index in memory, over a history that a test adds to.
type rig struct {
	t rapid.TB
	*indextest.History
	index *Index
	now   time.Time
}

func newRig(t rapid.TB, messages ...floodlight.Message) *rig {
	r := &rig{t: t, History: indextest.Of(messages...), now: time.Unix(3000, 0)}
	r.restart()
	return r
}

func (r *rig) restart() {
	r.index = New(r.History, Options{Trust: trust, Upgraded: indextest.BeforeGrants, Now: func() time.Time { return r.now }})
}

// view adds messages and reads them. Its result stays good, as there is no file.
func (r *rig) view(messages ...floodlight.Message) (view *View) {
	r.Add(messages...)
	check(r.t, r.index.ReadAll(context.Background(), func(v *View) { view = v }))
	return view
}

func (r *rig) giveUp(messages ...floodlight.Message) {
	for _, m := range messages {
		r.GiveUp(time.Unix(5000, 0), func(e floodlight.Entry) bool { return e.ID == m.ID })
	}
}

func (r *rig) all() (all []Call) {
	v := r.view()
	for _, id := range v.List(Query{Most: math.MaxInt}).IDs {
		c, _ := v.Call(id, 0)
		all = append(all, c)
	}
	return all
}

// page is one answer of the feed.
type page struct {
	Feed
	calls []Call
	ids   []floodlight.ID
}

// feedOf asks as a follower does, with the cursor as text.
func feedOf(t rapid.TB, v *View, cursor string, filter Filter, most int) (got page) {
	at, err := ParseCursor(cursor)
	check(t, err)
	got.Feed = v.Feed(Follower{At: at, Filter: filter, Most: most, Take: func(c *Call) bool {
		got.calls, got.ids = append(got.calls, *c), append(got.ids, c.First.Message.ID)
		return true
	}})
	return got
}

func (r *rig) feed(cursor string, filter Filter, most int) page {
	return feedOf(r.t, r.view(), cursor, filter, most)
}

// summary puts a call into a few words.
func summary(c Call, held bool) string {
	if !held {
		return "not held"
	}
	return fmt.Sprintf("%s, %d coming, %d say resolved", c.State, c.Coming, c.SaidResolved)
}

func inShort(v *View, about floodlight.Message) string { return summary(v.Call(about.ID, 0)) }
