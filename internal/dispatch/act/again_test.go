package act_test

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/act"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/meanings"
)

func (n *node) again(device string, old floodlight.ID, text, key string) act.Saved {
	n.t.Helper()
	saved, err := n.CallAgain(n.t.Context(), old, phone(device), call.Intent{Text: text}, key)
	check(n.t, err)
	return saved
}

func TestARetryThatContinuesACallIsTheSameCallWhateverTheNodeHas(t *testing.T) {
	n := newNode(t, 1)
	old := n.sos("ann", call.Intent{Text: "On the roof", People: 2, At: &call.Position{Lat: 1, Lon: 2}})
	n.say("ann", old, call.Cancel)
	n.failsIn = 2
	if _, err := n.CallAgain(t.Context(), old, phone("ann"), call.Intent{Text: "The water is back"}, "key"); !errors.Is(err, act.ErrPartlySaved) {
		t.Fatal(err)
	}
	first := n.again("ann", old, "The water is back", "key")
	restored := newNode(t, 1)
	for _, at := range []*node{n, restored} {
		if second := at.again("ann", old, "The water is back", "key"); second != first {
			t.Fatalf("the tries gave %v and %v", first, second)
		}
	}
	if g := restored.hear(n).group(first.Call); g.First.Text != "On the roof\nThe water is back" || g.People != 2 || g.At == nil || g.Stale || len(g.Updates) > 0 {
		t.Errorf("the call is %+v", g.Call.Call)
	}
	if restored.say("ann", first.Call, call.Cancel); n.hear(restored).rows("").Total > 0 {
		t.Error("her cancel leaves a call open")
	}
}

func TestARestoredNodeUpdatesTheCallThatContinuesAnother(t *testing.T) {
	n := newNode(t, 1)
	first := n.again("", floodlight.ID{1}, "After all", "")
	if second := newNode(t, 1).hear(n).again("", floodlight.ID{1}, "Higher", ""); second.Call != first.Call {
		t.Error("she has two open calls")
	}
}

// slowDisk takes some time over each page of history.
type slowDisk struct {
	disk
	each time.Duration
}

func (d slowDisk) History(from floodlight.Cursor, most int) (floodlight.Page, error) {
	return d.disk.History.History(from, most)
}

func (d slowDisk) Newest(before floodlight.Cursor, most int) (floodlight.Page, error) {
	page, err := d.disk.Newest(before, most)
	time.Sleep(d.each * time.Duration(len(page.Entries)))
	return page, err
}

func TestAPleaDoesNotWaitForTheIndex(t *testing.T) {
	for _, each := range []time.Duration{0, time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			n := newNode(t, 1)
			id := n.sos("ann", call.Intent{People: 2})
			n.do("ann", id, call.Intent{Act: call.Update, People: 3})
			n.flood(8000)
			promptly := func(do func()) {
				n.start(slowDisk{disk{new(*n.History), n}, 10 * time.Millisecond}) // a copy, since it reads on during the send
				n.Writer = act.NewWriter(slowDisk{disk{n.History, n}, each}, n.index)
				began := time.Now()
				if do(); time.Since(began) > 5*time.Second {
					t.Errorf("it took %v", time.Since(began))
				}
				time.Sleep(100 * time.Second) // for the index to finish its step
			}
			var ids [3]floodlight.ID
			for i, device := range []string{"ann", "ann", "stranger"} {
				promptly(func() {
					saved, err := n.Act(t.Context(), id, phone(device), call.Intent{Act: call.Update, Text: "Rising"}, "key")
					if ids[i] = saved.ID; errors.Is(err, call.ErrNotYours) != (device == "stranger") {
						t.Errorf("the update of %s gives %v", device, err)
					}
				})
			}
			promptly(func() { n.again("bob", floodlight.ID{1}, "Again", "") })
			n.start(n.History)
			if g := n.group(id); ids[0] != ids[1] || len(g.Updates) != 2 || g.People != 3 || g.Rivals != nil {
				t.Errorf("the tries gave %v, and the call has %d updates and %d people", ids, len(g.Updates), g.People)
			}
		})
	}
}

func TestARetryByCodeFindsItsActOnceTheCallIsGivenUp(t *testing.T) {
	n := newNode(t, 9)
	id := n.sos("ann", call.Intent{})
	n.say("boat", id, call.OnMyWay)
	n.GiveUp(noon, func(e floodlight.Entry) bool { return e.ID == id })
	for _, name := range []string{call.CodeOf(id).String(), id.String()[:8]} {
		if got, err := n.Find(t.Context(), name); got != id {
			t.Errorf("%s gives %v", name, err)
		}
	}
}

func TestACallersResolvedIsNoHelpersAnswer(t *testing.T) {
	for _, side := range []call.Side{"", call.AsCaller} {
		n := newNode(t, 9)
		id := n.sos("", call.Intent{})
		spare := newNode(t, 9).hear(n)
		spare.do("", id, call.Intent{Act: call.Resolved, Side: side})
		if got := meanings.Calls(nil).Answers(spare.Entries[1].Body, spare.Entries[0].Body); got != (side == "") {
			t.Errorf("with the side %q, it is %v that a copied folder signs it as a helper", side, got)
		}
	}
}
