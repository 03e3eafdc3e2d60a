//go:build full

package roll

import (
	"fmt"
	"testing"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/support/knownbug"
)

func TestKnownBugFullDeskGoesByAStationsOlderWord(t *testing.T) {
	w := newTown(t)
	w.say(call.Announce, "dam", 0)
	w.talk(time.Second)
	w.wantLacks("")
	w.desk.GiveUp(w.now, func(e floodlight.Entry) bool { return e.Kind == floodlight.KindStatus })
	var symptom error
	if lacks := w.desk.stations()[0].Lacks; len(lacks) > 0 {
		symptom = fmt.Errorf("until its next word, the shelter is said to lack %v", lacks)
	}
	knownbug.Shows(t, symptom)
}
