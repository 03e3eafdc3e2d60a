package roll

import (
	"testing"
	"time"

	"floodlight.example/floodlight/internal/dispatch/call"
)

func TestADeskThatGaveUpWordsUnreadAlarmsOnlyOfWhatIsSo(t *testing.T) {
	w := newTown(t)
	w.say(call.Announce, "dam", 0)
	w.wantLacks("dam")
	for range 5 {
		w.talk(Period)
	}
	w.now = w.now.Add(time.Second)
	w.desk.giveUpStatus()
	if s := w.desk.stations()[0]; s.Alarm || len(s.Lacks) > 0 {
		t.Errorf("silent %v, and lacks %d", s.Silent, len(s.Lacks))
	}
	if w.now = w.now.Add(3 * Period); !w.desk.stations()[0].Silent {
		t.Error("it never finds the station silent")
	}
}

func TestAFullDeskWhoseClockIsPutBackStillHearsItsStations(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		w := newTown(t)
		w.desk.stations()
		w.desk.ahead = time.Hour
		w.talk(2 * Period)
		w.say(call.Announce, "dam", 0)
		if w.desk.giveUpStatus(); restarts {
			w.desk.restart()
		}
		w.desk.stations()
		w.desk.ahead = 0
		w.talk(2 * Period)
		if w.desk.stations()[0].Silent {
			t.Errorf("restarted %v: a station that has just spoken is silent", restarts)
		}
		w.say(call.Announce, "mill", 0)
		w.wantLacks("mill")
	}
}
