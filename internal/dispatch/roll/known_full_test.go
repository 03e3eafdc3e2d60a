//go:build full

package roll

import (
	"errors"
	"testing"

	"floodlight.example/floodlight/internal/support/knownbug"
)

func TestKnownBugAStationThatGetsAnotherKeyIsListedTwice(t *testing.T) {
	w := newTown(t)
	status := &w.shelter.Node
	status.Former, status.Identity = append(status.Former, status.Identity), w.node(3).Node.Identity
	w.herald = NewHerald(w.shelter, w.shelter.index, w.herald.dir)
	w.shelter.heard = len(w.desk.Entries)
	w.talk(3 * Period)
	var symptom error
	if all := w.desk.stations(); len(all) == 2 && all[0].Alarm {
		symptom = errors.New("the desk is alarmed that its old entry is silent")
	}
	knownbug.Shows(t, symptom)
}
