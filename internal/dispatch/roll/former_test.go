package roll

import (
	"testing"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
)

func (w *town) giveShelterAnotherKey() {
	status := &w.shelter.Node
	status.Former, status.Identity = append(status.Former, status.Identity), w.node(3).Node.Identity
	w.herald = NewHerald(w.shelter, w.shelter.index, w.herald.dir)
	w.shelter.heard = len(w.desk.Entries)
}

func TestAStationThatGetsAnotherKeyIsListedOnce(t *testing.T) {
	w := newTown(t)
	w.talk(2 * Period)
	w.giveShelterAnotherKey()
	w.talk(3 * Period)
	if all := w.desk.stations(); len(all) != 1 || all[0].Alarm || all[0].ID != floodlight.Fingerprint(w.shelter.Node.Identity) {
		t.Errorf("the desk lists %+v", all)
	}
}

func TestAStationThatHasLeftItsKeyToACopyHidesNoSilenceOfThat(t *testing.T) {
	w := newTown(t)
	word := call.Body{Act: call.Here, Call: call.NoCall, Name: "Church", Seq: w.now.UnixMilli() + 1}
	copied := floodlight.Message{ID: floodlight.ID{1}, Origin: w.shelter.Node.Identity, Sent: w.now, Body: word.Encode()}
	w.shelter.Arrive(copied, w.now, true)
	w.talk(2 * Period)
	w.giveShelterAnotherKey()
	w.talk(3*Period + time.Second)
	if all := w.desk.stations(); len(all) != 2 || !all[0].Silent {
		t.Errorf("the desk lists %+v", all)
	}
}

// Anyone can give a station any name, so a namesake must not end an alarm.
func TestAWipedStationAlarmsBesideItsNamesakeUntilADeskForgetsIt(t *testing.T) {
	w := newTown(t)
	w.talk(2 * Period)
	old := w.shelter.Entries[0]
	w.shelter = w.node(3)
	w.shelter.heard, w.desk.heard = len(w.desk.Entries), 0
	w.herald = NewHerald(w.shelter, w.shelter.index, t.TempDir())
	w.check(w.herald.Set(t.Context(), Setting{Name: "School", Kind: Shelter}))
	w.talk(0)
	w.talk(3 * CalmPeriod)
	all := w.desk.stations()
	if len(all) != 2 || all[0].Name != all[1].Name || !all[0].Alarm || all[0].ID != floodlight.Fingerprint(old.Origin) || all[1].Alarm {
		t.Fatalf("the desk lists %+v", all)
	}
	var last call.Post
	w.check(w.desk.index.Read(func(v *index.View) {
		for _, s := range v.Stations() {
			if s.Message.Origin.Equal(old.Origin) {
				last = s.Post
			}
		}
	}))
	_, err := w.desk.Send(t.Context(), floodlight.KindSOS, call.ComposeStrike(&last).Encode(), "")
	w.check(err)
	if all := w.desk.stations(); len(all) != 1 || all[0].Alarm {
		t.Errorf("once it is forgotten, the desk lists %+v", all)
	}
}
