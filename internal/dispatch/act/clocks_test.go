package act_test

import (
	"testing"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/act"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
)

// clocked is a node whose clock is ahead by some time. The others hear each other at noon.
type clocked struct {
	*node
	ahead time.Duration
}

func newClocked(t *testing.T, key byte, ahead time.Duration) *clocked {
	n := &clocked{newNode(t, key), ahead}
	n.restart()
	return n
}

func (n *clocked) restart() {
	n.index = index.New(n.History, index.Options{Trust: county, Now: n.now})
	n.t.Cleanup(n.index.Close)
	n.Writer = act.NewWriter(disk{n.History, n.node}, n.index)
}

func (n *clocked) now() time.Time { return noon.Add(n.ahead) }

// order returns the message by which the desk gives one.
func (n *clocked) order(send func(*act.Writer) error) floodlight.Message {
	check(n.t, send(n.Writer))
	e := &n.Entries[len(n.Entries)-1]
	e.Sent, e.Arrived = n.now(), n.now()
	n.restart()
	return e.Message
}

func (n *clocked) send(o act.Order) floodlight.Message {
	return n.order(func(w *act.Writer) error { _, err := w.SendNotice(n.t.Context(), o); return err })
}

func (n *clocked) update(text string) floodlight.Message {
	return n.order(func(w *act.Writer) error {
		_, err := w.UpdateNotice(n.t.Context(), act.Order{Topic: "mill", Text: text})
		return err
	})
}

func (n *clocked) word() floodlight.Message {
	body := call.Body{Act: call.Here, Call: call.NoCall, Seq: 1, Name: "EOC"}.Encode()
	return floodlight.Message{ID: disk{History: n.History}.idOf(body, "word"), Origin: n.Node.Identity, Sent: n.now(), Body: body}
}

// wantLeft checks how long the one order has yet to stand.
func (n *clocked) wantLeft(want time.Duration, how ...any) {
	n.t.Helper()
	var got time.Duration
	for _, order := range inForce(n.t, n.index, n.now()) {
		got = time.Unix(order.EndS(), 0).Sub(n.now())
	}
	if got != want {
		n.t.Errorf("%v: it stands for %v, want %v", how, got, want)
	}
}

func TestASlowDesksOrderLastsAfterACatchUpIfTheDeskIsEverHeardLive(t *testing.T) {
	desk := newClocked(t, 1, -5*time.Hour)
	order := desk.send(act.Order{Topic: "mill", Text: "Leave", ForS: 4 * 3600})
	for _, wordFirst := range []bool{true, false} {
		shelter := newClocked(t, 9, 0)
		if wordFirst {
			shelter.Arrive(desk.word(), noon, false)
		}
		if shelter.Arrive(order, noon, true); !wordFirst {
			inForce(t, shelter.index, noon)
			shelter.Arrive(desk.word(), noon, false)
		}
		shelter.wantLeft(4*time.Hour, "word first", wordFirst)
		shelter.GiveUp(noon, func(e floodlight.Entry) bool { return e.ID != order.ID })
		shelter.index.SetTrust(call.Trust{{1}: "County"})
		shelter.wantLeft(4*time.Hour, "with the word given up")
	}
}

func TestAClockThatWentWrongAfterAnOrderDoesNotPutOffItsEnd(t *testing.T) {
	desk, shelter := newClocked(t, 1, 0), newClocked(t, 9, 0)
	shelter.Arrive(desk.send(act.Order{Topic: "mill", Text: "Leave", ForS: 3600}), noon, true)
	desk.ahead = -5 * time.Hour
	shelter.Arrive(desk.word(), noon, false)
	shelter.wantLeft(time.Hour)
}

func TestALateOrderGoesByItsDesksClockAsItWasLastHeard(t *testing.T) {
	desk, shelter := newClocked(t, 1, 0), newClocked(t, 9, 0)
	shelter.Arrive(desk.send(act.Order{Topic: "bridge", Text: "Closed", Until: noon.Add(time.Second)}), noon, false)
	desk.ahead, shelter.ahead = time.Minute-5*time.Hour, time.Minute
	order := desk.send(act.Order{Topic: "mill", Text: "Leave", ForS: 4 * 3600})
	shelter.Arrive(desk.word(), shelter.now(), false)
	shelter.Arrive(order, shelter.now(), true)
	shelter.wantLeft(4 * time.Hour)
}

func TestATimeOfDayIsKeptWhateverTheDesksClockSays(t *testing.T) {
	desk, shelter := newClocked(t, 1, -5*time.Hour), newClocked(t, 9, 0)
	shelter.Arrive(desk.send(act.Order{Topic: "mill", Text: "Leave", Until: noon.Add(time.Hour)}), noon, false)
	shelter.wantLeft(time.Hour)
}

func TestAnUpdateKeepsTheEndWhicheverClocksAreWrong(t *testing.T) {
	clocks := []time.Duration{0, -5 * time.Hour, 5 * time.Hour}
	for _, first := range clocks[:2] {
		for _, second := range clocks {
			for _, heardFirst := range []bool{true, false} {
				desk, spare, shelter := newClocked(t, 1, first), newClocked(t, 2, second), newClocked(t, 9, 0)
				order := desk.send(act.Order{Topic: "mill", Text: "Leave", ForS: 3600})
				if spare.Arrive(order, spare.now(), false); heardFirst {
					shelter.Arrive(order, noon, false)
				}
				update := spare.update("Leave now")
				shelter.Arrive(update, noon, false)
				shelter.wantLeft(time.Hour, first, second, heardFirst)

				desk.Arrive(update, desk.now(), false)
				newcomer := newClocked(t, 8, 0)
				newcomer.Arrive(desk.update("Leave at once"), noon, false)
				newcomer.wantLeft(time.Hour, first, second, "and updated again")
				if was, is := call.Parse(order.Body).UntilS, call.Parse(update.Body).UntilS; was != is {
					t.Errorf("for earlier releases, the end has moved by %d s", is-was)
				}
			}
		}
	}
}

func TestASlowDesksOrderIsInForceIfItIsTrustedLongAfterItWasHeardLive(t *testing.T) {
	desk, shelter := newClocked(t, 1, -5*time.Hour), newClocked(t, 9, 0)
	shelter.index.SetTrust(call.Trust{})
	shelter.Arrive(desk.send(act.Order{Topic: "mill", Text: "Leave", ForS: 4 * 3600}), noon, true)
	shelter.Arrive(desk.word(), noon, false)
	for range 50_000 {
		shelter.Arrive(floodlight.Message{Origin: shelter.Node.Identity, Sent: noon, Body: []byte("dry")}, noon, false)
	}
	inForce(t, shelter.index, noon)
	shelter.index.SetTrust(county)
	shelter.wantLeft(4 * time.Hour)
}

// Such an order has the bytes of an old one from a right clock.
func TestALateOrderMayStandWhileNothingShowsItsDesksClock(t *testing.T) {
	for _, slow := range []bool{true, false} {
		desk, shelter := newClocked(t, 1, -5*time.Hour), newClocked(t, 9, 0)
		shelter.Arrive(desk.send(act.Order{Topic: "mill", Text: "Leave", ForS: 4 * 3600}), noon, true)
		want := func(unsure bool, when string) {
			list, err := shelter.index.NoticeList(t.Context())
			if check(t, err); list.First(1)[0].EndUnsure != unsure {
				t.Errorf("%s, its end is unsure: %v", when, !unsure)
			}
		}
		want(true, "at first")
		if slow {
			shelter.ahead = 4*time.Hour + time.Second
			want(false, "when it has ended by any clock")
			shelter.ahead = 0
		} else {
			desk.ahead = 0
		}
		shelter.Arrive(desk.word(), noon, false)
		want(false, "once the desk has been heard")
		if stands := len(inForce(t, shelter.index, noon)) > 0; stands != slow {
			t.Errorf("with a slow clock: %v, it stands: %v", slow, stands)
		}
	}
}
