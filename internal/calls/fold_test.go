package calls

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"floodlight.example/floodlight"
)

func sos(who byte, sent int64, body string) floodlight.Message {
	sum := sha256.Sum256(fmt.Append(nil, who, sent, body))
	return floodlight.Message{ID: floodlight.ID(sum[:]), Kind: floodlight.KindSOS, Origin: bytes.Repeat([]byte{who}, 32), Sent: time.Unix(sent, 0), Body: []byte(body)}
}

func say(who byte, sent int64, act Act, about floodlight.Message) floodlight.Message {
	return sos(who, sent, fmt.Sprintf("\x1e"+`{"floodlight":1,"act":%q,"call":"%v"}`, act, about.ID))
}

func folded(messages ...floodlight.Message) *Fold {
	var f Fold
	for i, m := range messages {
		f.Add(m, Ref(i))
	}
	return &f
}

func idsOf(messages ...floodlight.Message) (ids []floodlight.ID) {
	for _, m := range messages {
		ids = append(ids, m.ID)
	}
	return ids
}

func TestOnlyTheSenderClosesACall(t *testing.T) {
	help := sos(1, 10, "help")
	f := folded(help, say(2, 11, Resolved, help), say(3, 12, Cancel, help), say(2, 13, OnMyWay, help), say(2, 14, OnMyWay, help))
	want := Call{ID: help.ID, State: StateOpen, Coming: 1, SaidResolved: 1, Replies: []Reply{{1, Resolved, false}, {4, OnMyWay, false}}}
	if got, _ := f.Call(help.ID, 10); !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
	f.Add(say(1, 0, Cancel, help), 5) // its clock has gone back
	if got, _ := f.Call(help.ID, 1); got.State != StateCancelled || !got.Replies[0].BySender {
		t.Errorf("after the sender's cancel: %+v", got)
	}
}

func TestAnyOrderOfArrivalGivesTheSameResult(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		who, clock := rapid.ByteRange(1, 4), rapid.Int64Range(0, 3)
		messages := []floodlight.Message{sos(1, 0, "first")}
		closed := map[floodlight.ID]bool{}
		open := map[floodlight.ID]bool{messages[0].ID: true}
		for i := range rapid.IntRange(0, 40).Draw(t, "count") {
			m := sos(who.Draw(t, "who"), clock.Draw(t, "sent"), fmt.Sprint(i))
			if act := rapid.SampledFrom([]Act{"", OnMyWay, Cancel, Resolved}).Draw(t, "act"); act != "" {
				about := rapid.SampledFrom(messages).Draw(t, "about")
				m = say(m.Origin[0], m.Sent.Unix(), act, about)
				if act != OnMyWay && m.Origin.Equal(about.Origin) && open[about.ID] {
					closed[about.ID] = true
					delete(open, about.ID)
				}
			} else {
				open[m.ID] = true
			}
			messages = append(messages, m)
		}
		shuffled := rapid.Permutation(slices.Concat(messages, messages[:len(messages)/2])).Draw(t, "order")
		if a, b := exported(t, (*Export).WriteGeoJSON, messages...), exported(t, (*Export).WriteGeoJSON, shuffled...); a != b {
			t.Fatalf("in order:\n%s\nshuffled, with repeats:\n%s", a, b)
		}
		if list := folded(shuffled...).List(Query{}); list.Open != len(open) || list.Closed != len(closed) {
			t.Fatalf("%d open and %d closed, want %d and %d", list.Open, list.Closed, len(open), len(closed))
		}
	})
}

func TestOrders(t *testing.T) {
	at := func(lat float64) string { return fmt.Sprintf("\x1e"+`{"floodlight":1,"at":[%v,0]}`, lat) }
	far, near, nowhere, done := sos(1, 30, at(2)), sos(2, 10, at(1)), sos(3, 20, "help"), sos(4, 40, at(0))
	f := folded(far, near, nowhere, done, say(4, 41, Cancel, done))
	for order, want := range map[Order][]floodlight.ID{
		ByArrival:  idsOf(nowhere, near, far, done),
		ByClock:    idsOf(far, nowhere, near, done),
		ByDistance: idsOf(near, far, nowhere, done),
	} {
		for skip := range 6 {
			if got := f.List(Query{Order: order, Skip: skip, Most: 2}).IDs; !slices.Equal(got, want[min(skip, 4):min(skip+2, 4)]) {
				t.Errorf("by %s from %d: got %v of %v", order, skip, got, want)
			}
		}
	}
}

func TestOneSenderCannotFillTheScreen(t *testing.T) {
	honest := sos(1, 0, "help")
	f := folded(honest)
	for i := range 1000 {
		f.Add(sos(2, int64(i), "spam"), Ref(i+1))
	}
	if list := f.List(Query{Most: 20}); slices.Index(list.IDs, honest.ID) != leadingCallsPerSender || list.Open != 1001 {
		t.Errorf("the honest call is at %d of %d", slices.Index(list.IDs, honest.ID), list.Open)
	}
}

func TestTrimKeepsTheLatestAndReopensNothing(t *testing.T) {
	early, late := sos(1, 0, "early"), sos(2, 0, "late")
	f := folded(early, say(2, 0, Cancel, late))
	for i := range 100 {
		f.Add(say(3, 0, OnMyWay, sos(4, int64(i), "never sent")), Ref(2+i))
	}
	f.Add(late, 200)
	f.Trim(10)
	if f.Len() != 11 || len(f.byID) != 10 {
		t.Errorf("%d entries under %d ids are left, want 11 under 10", f.Len(), len(f.byID))
	}
	if _, held := f.Call(early.ID, 0); held {
		t.Error("the earliest call is still held")
	}
	if got, _ := f.Call(late.ID, 0); got.State != StateCancelled || f.List(Query{}).Closed != 1 {
		t.Errorf("the late call is %q", got.State)
	}
}
