package index

import (
	"testing"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
)

func TestACursorFromBetweenPagesNoticesARestoreToAfterIt(t *testing.T) {
	first, second, open := sos(1, 1, "Roof"), sos(2, 2, "Barn"), Filter{States: []call.State{call.StateOpen}}
	r := newRig(t, first, second, sos(3, 3, "Attic"), sos(4, 4, "Car"))
	cursor := r.feed("start", open, 1).Next.String()
	if r.feed(cursor, open, 9).Restarted {
		t.Error("it restarts with no restore")
	}
	if got := newRig(t, first, second, say(1, 5, call.Cancel, first), sos(5, 6, "Tree")).feed(cursor, open, 9); !got.Restarted {
		t.Errorf("it goes on, and %v have left", got.Left)
	}
}

func TestACursorFromBetweenPagesNoticesARestoreThatTakesAwayALaterUpdate(t *testing.T) {
	old, roof, barn, car := sos(4, 1, "Tree"), sos(1, 2, "Roof"), sos(2, 3, "Barn"), sos(3, 4, "Car")
	r := newRig(t, old)
	cursor := r.feed("start", Filter{}, 9).Next.String()
	r.Add(roof, barn, car, say(1, 5, call.Update, roof))
	cursor = r.feed(cursor, Filter{}, 1).Next.String() // past the roof, which is to come for its update
	if got := r.feed(cursor, Filter{}, 9); got.Restarted || len(got.ids) != 2 {
		t.Errorf("with no restore it gives %v, and %+v", got.ids, got.Feed)
	}
	if got := newRig(t, old, roof, barn, car).feed(cursor, Filter{}, 9); !got.Restarted {
		t.Errorf("it goes on, with %v", got.ids)
	}
}

func TestACursorFromAmongLapsesStillNoticesSuchARestore(t *testing.T) {
	one, two, roof, barn := sos(4, 2900, "One"), sos(5, 2900, "Two"), sos(1, 2900, "Roof"), sos(2, 2900, "Barn")
	kept := []floodlight.Message{one, two, say(6, 2950, call.OnMyWay, one), say(7, 2950, call.OnMyWay, two), roof, barn, sos(3, 2900, "Car")}
	r := newRig(t, kept[:4]...)
	cursor := r.feed("start", Filter{}, 9).Next.String()
	r.Add(append(kept[4:7:7], say(1, 2960, call.Update, roof))...)
	cursor = r.feed(cursor, Filter{}, 1).Next.String()
	r.now = r.now.Add(2 * time.Hour)
	cursor = r.feed(cursor, Filter{}, 1).Next.String()
	if got := r.feed(cursor, Filter{}, 9); got.Restarted || len(got.ids) != 3 {
		t.Errorf("with no restore it gives %v, and %+v", got.ids, got.Feed)
	}
	if got := newRig(t, kept...).feed(cursor, Filter{}, 9); !got.Restarted {
		t.Errorf("it goes on, with %v", got.ids)
	}
}
