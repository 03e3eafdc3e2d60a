package roll

import (
	"fmt"
	"testing"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
)

const day = 24 * time.Hour

// slowDesk gives an order for six hours, by a clock that is a day behind.
func slowDesk(t *testing.T) (*town, *Herald) {
	w := newTown(t)
	w.desk = w.node(1)
	w.desk.ahead = -day
	w.desk.hear(w.shelter, false)
	now := w.desk.now()
	order := call.Body{Act: call.Announce, Topic: "mill", Seq: now.UnixMilli(), Text: "Leave", UntilS: now.Add(6 * time.Hour).Unix()}
	_, err := w.desk.Send(t.Context(), floodlight.KindSOS, order.Encode(), "")
	w.check(err)
	return w, NewHerald(w.desk, w.desk.index, t.TempDir())
}

func (w *town) wantInForce(want int, nodes map[string]*node) {
	w.t.Helper()
	for name, n := range nodes {
		list, err := n.index.NoticeList(w.t.Context())
		w.check(err)
		if all := list.First(10); len(list.First(0)) != want || len(all) != 1 || all[0].Updated {
			w.t.Errorf("%s has %d orders in force, want %d, of %+v", name, len(list.First(0)), want, all)
		}
	}
}

func TestSettingASlowDesksClockKeepsItsOrderForAsLongAsItWasGiven(t *testing.T) {
	w, herald := slowDesk(t)
	w.shelter.hear(w.desk, false)
	w.now = w.now.Add(time.Hour)
	w.desk.ahead = 0
	w.desk.StepClock(day)
	_, err := w.desk.index.Notices(t.Context())
	w.check(err)
	before := len(w.desk.Entries)
	for range 2 {
		w.check(herald.sendLags(t.Context()))
	}
	if sent := len(w.desk.Entries) - before; sent != 1 {
		t.Errorf("the desk sent %d notes", sent)
	}
	w.shelter.hear(w.desk, false)
	ferried, returned := w.node(3), w.node(4)
	ferried.hear(w.desk, true)
	returned.hear(w.desk, true)
	w.check(herald.Set(t.Context(), Setting{Name: "Courthouse", Kind: Desk}))
	returned.hear(w.desk, false)
	all := map[string]*node{"the desk": w.desk, "the shelter": w.shelter, "a node that has never heard the desk": ferried, "one that returns": returned}
	w.now = w.now.Add(5*time.Hour - time.Minute)
	w.wantInForce(1, all)
	w.now = w.now.Add(2 * time.Minute)
	w.wantInForce(0, all)
}

func TestADeskThatIsNoStationShowsItsClockWhileItsOrderStands(t *testing.T) {
	w, herald := slowDesk(t)
	w.shelter.hear(w.desk, true)
	w.now = w.now.Add(Period)
	w.check(herald.showClock(t.Context()))
	w.shelter.hear(w.desk, false)
	w.wantInForce(1, map[string]*node{"the shelter": w.shelter})
	if all := w.shelter.stations(); len(all) != 1 {
		t.Errorf("the shelter lists %v", all)
	}
	w.now = w.now.Add(6 * time.Hour)
	before := len(w.desk.Entries)
	if w.check(herald.showClock(t.Context())); len(w.desk.Entries) != before {
		t.Error("the desk speaks though its order has expired")
	}
}

func TestASlowPhoneWithAnOpenCallShowsItsClockOnceItHearsADesk(t *testing.T) {
	w := newTown(t)
	w.desk = w.node(1)
	phone := w.node(3)
	phone.ahead = -5 * time.Hour
	herald := NewHerald(phone, phone.index, t.TempDir())
	turn := func(want int) {
		t.Helper()
		w.say(call.Announce, "mill", 0)
		phone.hear(w.desk, false)
		before := len(phone.Entries)
		if w.check(herald.showClock(t.Context())); len(phone.Entries)-before != want {
			t.Errorf("it sent %d words, want %d", len(phone.Entries)-before, want)
		}
		w.desk.hear(phone, false)
	}
	turn(0)
	_, err := phone.Send(t.Context(), floodlight.KindSOS, []byte("On the roof"), "")
	w.check(err)
	w.now = w.now.Add(10 * time.Minute)
	w.desk.hear(phone, true)
	turn(1)
	turn(0)
	w.check(w.desk.index.ReadAll(t.Context(), func(v *index.View) {
		if wait := v.Triage(index.TriageQuery{Most: 1}).Cases[0].Wait; wait.Round(time.Minute) != 10*time.Minute {
			t.Errorf("the call has waited %v", wait)
		}
	}))
}

func TestASlowPhoneThatHearsNoDeskShowsItsClockOnceMostOthersAreAhead(t *testing.T) {
	w := newTown(t)
	w.desk = w.node(1)
	phone, right, slow, third := w.node(3), w.node(4), w.node(5), w.node(6)
	phone.ahead, slow.ahead = -5*time.Hour, -5*time.Hour
	herald := NewHerald(phone, phone.index, t.TempDir())
	turn := func(want int, heard ...*node) {
		t.Helper()
		for _, n := range heard {
			_, err := n.Send(t.Context(), floodlight.KindStatus, fmt.Append(nil, len(phone.Entries)), "")
			w.check(err)
			phone.Arrive(n.Entries[len(n.Entries)-1].Message, phone.now(), false)
		}
		before := len(phone.Entries)
		if w.check(herald.showClock(t.Context())); len(phone.Entries)-before != want {
			t.Errorf("it sent %d words, want %d", len(phone.Entries)-before, want)
		}
		w.desk.hear(phone, false)
	}
	turn(0, right)
	_, err := phone.Send(t.Context(), floodlight.KindSOS, []byte("On the roof"), "")
	w.check(err)
	w.now = w.now.Add(10 * time.Minute)
	w.desk.hear(phone, true)
	turn(0, right, slow)
	turn(1, right, slow, third)
	turn(0, right, third)
	w.check(w.desk.index.ReadAll(t.Context(), func(v *index.View) {
		if wait := v.Triage(index.TriageQuery{Most: 1}).Cases[0].Wait; wait.Round(time.Minute) != 10*time.Minute {
			t.Errorf("the call has waited %v", wait)
		}
	}))
}
