package roll

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
)

func (n *node) giveUpStatus() {
	n.GiveUp(n.now(), func(e floodlight.Entry) bool { return e.Kind == floodlight.KindStatus })
}

func (n *node) restart() {
	n.index = index.New(n.History, index.Options{Trust: county, Now: n.now})
	n.town.t.Cleanup(n.index.Close)
}

func TestAFullDeskAlarmsOnlyOfWhatIsSo(t *testing.T) {
	for _, orders := range []int{1, 130} {
		for _, restarts := range []bool{false, true} {
			w := newTown(t)
			for i := range orders {
				w.say(call.Announce, fmt.Sprint("dam ", i), 0)
			}
			for range 5 {
				w.talk(Period)
			}
			w.wantLacks("")
			for range 5 {
				w.talk(Period)
				w.desk.stations()
				w.now = w.now.Add(time.Second)
				if w.desk.giveUpStatus(); restarts {
					w.desk.restart()
				}
				if s := w.desk.stations()[0]; s.Alarm || len(s.Lacks) > 0 {
					t.Fatalf("with %d orders, restarted %v: silent %v, and lacks %d", orders, restarts, s.Silent, len(s.Lacks))
				}
			}
			for range 3 {
				w.now = w.now.Add(Period)
				w.desk.giveUpStatus()
				w.desk.stations()
			}
			if !w.desk.stations()[0].Silent {
				t.Errorf("restarted %v: a desk that keeps no status never finds a station silent", restarts)
			}
		}
	}
}

func TestAFullDeskStillKnowsWhatAStationLacks(t *testing.T) {
	w := newTown(t)
	w.talk(2 * Period)
	w.say(call.Announce, "dam", 0)
	w.desk.stations()
	w.desk.giveUpStatus()
	w.wantLacks("dam")
}

// wholly is a node that is too full even for an SOS.
type wholly struct{ *node }

func (wholly) Send(context.Context, floodlight.Kind, []byte, string) (floodlight.ID, error) {
	return floodlight.ID{}, floodlight.ErrDiskFull
}

func TestASettingThatIsRefusedForRoomTakesNoEffect(t *testing.T) {
	w := newTown(t)
	w.herald.node = wholly{w.shelter}
	for _, s := range []Setting{{Name: "Church", Kind: Shelter}, {}} {
		err := w.herald.Set(t.Context(), s)
		saved, _ := load(w.herald.dir)
		if !errors.Is(err, floodlight.ErrDiskFull) || w.herald.Setting().Name != "School" || saved.Name != "School" {
			t.Errorf("after %v it is %q, and %q in its folder", err, w.herald.Setting().Name, saved.Name)
		}
	}
}

func TestADeskRepeatsTheReceiptsOfAKeyThatIsRemoved(t *testing.T) {
	w, keys := newTown(t), call.Trust{{1}: "County", {2}: "County"}
	id, err := w.node(3).Send(t.Context(), floodlight.KindSOS, []byte("Help"), "")
	w.check(err)
	w.desk.Arrive(floodlight.Message{ID: id, Kind: floodlight.KindSOS, Origin: make([]byte, 32), Sent: w.now, Body: []byte("Help")}, w.now, false)
	got := call.MarksOf([]call.Mark{call.MarkOf(id)})
	_, err = w.shelter.Send(t.Context(), floodlight.KindSOS, call.Body{Act: call.Here, Call: call.NoCall, Seq: 1, DeskKeys: call.DeskKeys{Got: got}}.Encode(), "")
	w.check(err)
	w.desk.hear(w.shelter, false)
	herald := NewHerald(w.desk, w.desk.index, t.TempDir())
	w.desk.index.FollowTrust(func() call.Trust { return keys })
	said := func() call.Marks { return call.Parse(w.desk.Entries[len(w.desk.Entries)-1].Body).Got }
	if w.check(herald.Set(t.Context(), Setting{Name: "EOC", Kind: Desk})); said() != "" {
		t.Fatal("it repeats a receipt that counts")
	}
	keys = county
	if w.check(herald.speak(t.Context())); said() != got {
		t.Error("her call has no receipt that counts")
	}
}
