package roll

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
	"floodlight.example/floodlight/internal/dispatch/index/indextest"
)

var county = call.Trust{{1}: "County"}

// town is a desk, and a shelter that is a station. Each hears the other only when a test says so.
type town struct {
	t             *testing.T
	now           time.Time
	desk, shelter *node
	herald        *Herald
}

type node struct {
	*indextest.History
	town  *town
	index *index.Index
	ahead time.Duration // its clock
	full  bool          // it refuses status
	heard int           // of the other's messages
}

func newTown(t *testing.T) *town {
	w := &town{t: t, now: time.Unix(1_800_000_000, 0)}
	w.desk, w.shelter = w.node(1), w.node(2)
	w.herald = NewHerald(w.shelter, w.shelter.index, t.TempDir())
	w.check(w.herald.Set(t.Context(), Setting{Name: "School", Kind: Shelter}))
	w.talk(0)
	return w
}

func (w *town) node(key byte) *node {
	n := &node{History: indextest.Of(), town: w}
	n.Node.Identity, n.Node.Links = append([]byte{key}, make([]byte, 31)...), slices.Grow(n.Node.Links, 1)[:1]
	n.index = index.New(n.History, index.Options{Trust: county, Now: n.now})
	w.t.Cleanup(n.index.Close)
	return n
}

func (w *town) check(err error) {
	if w.t.Helper(); err != nil {
		w.t.Fatal(err)
	}
}

func (n *node) now() time.Time { return n.town.now.Add(n.ahead) }

func (*node) Wait(context.Context, floodlight.Cursor) error { return nil }

func (n *node) Find(id floodlight.ID) (m floodlight.Message, sentHere, held bool) {
	if i := slices.IndexFunc(n.Entries, func(e floodlight.Entry) bool { return e.ID == id }); i >= 0 {
		return n.Entries[i].Message, !n.Entries[i].Late, true
	}
	return m, false, false
}

func (n *node) Send(_ context.Context, kind floodlight.Kind, body []byte, _ string) (floodlight.ID, error) {
	if n.full && kind == floodlight.KindStatus {
		return floodlight.ID{}, floodlight.ErrDiskFull
	} else if len(body) > floodlight.MaxBodyBytes {
		return floodlight.ID{}, floodlight.ErrTooLong
	}
	signer := n.Node.Identity
	if first, sentHere, _ := n.Find(call.Parse(body).Seen); sentHere { // as a node amends what it sent under a former key
		signer = first.Origin
	}
	n.Node.Saved++
	sum := sha256.Sum256(fmt.Append(nil, n.Node.Identity, len(n.Entries)))
	n.Arrive(floodlight.Message{ID: floodlight.ID(sum[:]), Kind: kind, Origin: signer, Sent: n.now(), Body: body}, n.now(), false)
	return floodlight.ID(sum[:]), nil
}

func (n *node) hear(other *node, late bool) {
	for ; n.heard < len(other.Entries); n.heard++ {
		if m := other.Entries[n.heard].Message; !m.Origin.Equal(n.Node.Identity) {
			n.Arrive(m, n.now(), late)
		}
	}
}

// talk gives the shelter the desk's messages, and after a while the desk any word that is due.
func (w *town) talk(after time.Duration) {
	w.shelter.hear(w.desk, false)
	w.now = w.now.Add(after)
	w.check(w.herald.speak(w.t.Context()))
	w.desk.hear(w.shelter, false)
}

// say gives or withdraws an order, which lasts for ever if it is given no time.
func (w *town) say(act call.Act, topic string, lasts time.Duration) {
	w.now = w.now.Add(time.Second)
	body := call.Body{Act: act, Topic: topic, Seq: w.now.UnixMilli(), Text: fmt.Sprint("As of ", w.now.Unix())}
	if lasts > 0 {
		body.UntilS = w.now.Add(lasts).Unix()
	}
	_, err := w.desk.Send(w.t.Context(), floodlight.KindSOS, body.Encode(), "")
	w.check(err)
}

func (n *node) stations() (all []Station) {
	list, err := n.index.NoticeList(n.town.t.Context())
	n.town.check(err)
	n.town.check(n.index.ReadAll(n.town.t.Context(), func(v *index.View) { all, _ = Call(v, list) }))
	return all
}

// wantLacks takes topics, with a minus before each whose end the desk says that the shelter lacks.
func (w *town) wantLacks(want string) {
	w.t.Helper()
	var got []string
	for _, lack := range w.desk.stations()[0].Lacks {
		got = append(got, map[bool]string{true: "-"}[lack.Withdrawn]+lack.Topic)
	}
	if strings.Join(got, " ") != want {
		w.t.Errorf("the shelter lacks %q, not %q", got, want)
	}
}
