package roll

import (
	"testing"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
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
