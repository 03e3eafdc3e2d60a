package act_test

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/act"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
	"floodlight.example/floodlight/internal/dispatch/index/indextest"
	"floodlight.example/floodlight/internal/dispatch/meanings"
)

var (
	noon   = time.Unix(1_800_000_000, 0)
	county = call.Trust{{1}: "County", {2}: "County", {3}: "Coast Guard"}
)

// node has its history in memory, and hears only what a test gives it.
type node struct {
	*indextest.History
	*act.Writer
	t     *testing.T
	index *index.Index
	// failsIn counts down the sends until one fails.
	failsIn int
	// ahead is how far its clock is past noon. All messages are dated noon.
	ahead atomic.Int64
}

func newNode(t *testing.T, key byte) *node {
	n := &node{History: indextest.Of(), t: t}
	n.Node.Identity = append([]byte{key}, make([]byte, 31)...)
	n.start(n.History)
	return n
}

// start gives the node an index that has read nothing.
func (n *node) start(source index.Source) {
	n.index = index.New(source, index.Options{Trust: county, Upgraded: indextest.BeforeGrants, MaxBytes: 1 << 20, Now: func() time.Time { return noon.Add(time.Duration(n.ahead.Load())) }})
	n.t.Cleanup(n.index.Close)
	n.Writer = act.NewWriter(patient{disk{n.History, n}}, n.index)
}

// patient lets the index win over a search, which a stalled machine sets off. The history has no lock.
type patient struct{ disk }

func (d patient) Newest(before floodlight.Cursor, most int) (floodlight.Page, error) {
	time.Sleep(2 * time.Second)
	return d.disk.Newest(before, most)
}

type disk struct {
	*indextest.History
	node *node
}

func (d disk) idOf(body []byte, key string) floodlight.ID {
	if key == "" {
		key = fmt.Sprint("none ", len(d.Entries))
	}
	sum := sha256.Sum256(fmt.Append(nil, d.Node.Identity, key, string(body)))
	return floodlight.ID(sum[:])
}

func (d disk) Find(id floodlight.ID) (m floodlight.Message, sentHere, held bool) {
	if i := slices.IndexFunc(d.Entries, func(e floodlight.Entry) bool { return e.ID == id }); i >= 0 {
		return d.Entries[i].Message, !d.Entries[i].Late, true
	}
	return floodlight.Message{}, false, false
}

func (d disk) Repeats(_ floodlight.Kind, body []byte, key string) bool {
	_, _, held := d.Find(d.idOf(body, key))
	return held
}

// Wait leaves it to a test to call TurnBackLeavers.
func (disk) Wait(context.Context, floodlight.Cursor) error { return floodlight.ErrClosed }

func (disk) RoomForSOS(int) error { return nil }

// SendWithParts leaves the parts to its caller, as a full disk would.
func (d disk) SendWithParts(ctx context.Context, body []byte, key string, _ func(floodlight.Message) [][]byte) (floodlight.ID, error) {
	return d.Send(ctx, floodlight.KindSOS, body, key)
}

func (d disk) Send(_ context.Context, kind floodlight.Kind, body []byte, key string) (floodlight.ID, error) {
	if d.node.failsIn--; d.node.failsIn == 0 {
		return floodlight.ID{}, floodlight.ErrDiskFull
	}
	id := d.idOf(body, key)
	if _, _, held := d.Find(id); !held {
		signer := d.Node.Identity
		means := meanings.Calls(nil)
		if earlier, sentHere, held := d.Find(cmp.Or(means.Word(body).After, means.About(body))); held && means.Amends(body, earlier.Body, sentHere) &&
			slices.ContainsFunc(d.Node.Former, func(key ed25519.PublicKey) bool { return key.Equal(earlier.Origin) }) {
			signer = earlier.Origin
		}
		d.Arrive(floodlight.Message{ID: id, Kind: kind, Origin: signer, Sent: noon, Body: body}, noon, false)
	}
	return id, nil
}

func (n *node) hear(other *node) *node {
	for _, e := range other.Entries {
		if _, _, held := (disk{History: n.History}).Find(e.ID); !held {
			n.Arrive(e.Message, noon, true)
		}
	}
	return n
}

// flood adds strangers' calls.
func (n *node) flood(count int) {
	for range count {
		id := disk{History: n.History}.idOf(nil, "")
		n.Arrive(floodlight.Message{ID: id, Kind: floodlight.KindSOS, Origin: make([]byte, 32), Sent: noon, Body: []byte("Help")}, noon, false)
	}
}

func phone(device string) call.Speaker { return call.Speaker{Devices: []string{device}} }

func (n *node) sos(device string, in call.Intent) floodlight.ID {
	saved, err := n.Call(n.t.Context(), phone(device), in, "")
	check(n.t, err)
	return saved.Call
}

func (n *node) do(device string, id floodlight.ID, in call.Intent) {
	n.t.Helper()
	_, err := n.Act(n.t.Context(), id, phone(device), in, "")
	check(n.t, err)
}

// say acts on a call as the node shows it.
func (n *node) say(device string, id floodlight.ID, a call.Act) {
	n.t.Helper()
	n.do(device, id, call.Intent{Act: a, Text: string(a), Version: n.group(id).Version})
}

func (n *node) join(duplicate, main floodlight.ID) {
	n.do("clerk", duplicate, call.Intent{Act: call.Join, Into: main.String()})
}

func (n *node) signOn(device string, off bool) call.Crew {
	crew, err := n.SignOn(n.t.Context(), phone(device), device, nil, off)
	check(n.t, err)
	return crew
}

func (n *node) read(f func(*index.View)) { check(n.t, n.index.ReadAll(n.t.Context(), f)) }

func (n *node) group(id floodlight.ID) (g index.Group) {
	n.read(func(v *index.View) { g, _ = v.Group(id, 99) })
	return g
}

func (n *node) rows(stage index.Stage) (t index.Triage) {
	n.read(func(v *index.View) { t = v.Triage(index.TriageQuery{Stage: stage, Most: 99}) })
	return t
}
