package index

import (
	"testing"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
)

func TestACallWhoseCloseFromASlowClockHasGoneIsNeverSurelyOpen(t *testing.T) {
	for way := range 4 {
		closeFirst, readBefore := way&1 != 0, way&2 != 0
		r, help, fresh := newRig(t), sos(1, 2900, "On the roof"), sos(2, 2950, "In a tree")
		end := say(county, 100, call.Close, help)
		if closeFirst {
			r.Arrive(end, r.now, true)
			r.grow(40)
		}
		if r.Arrive(help, r.now, closeFirst); !closeFirst {
			r.grow(40)
			r.Arrive(end, r.now, true)
		}
		if closeFirst && !readBefore { // or nothing would show that desk's clock
			other := sos(3, 2901, "In a car")
			r.Arrive(other, r.now, true)
			r.Arrive(say(county, 101, call.Close, other), r.now, true)
		}
		if r.Arrive(fresh, r.now, false); readBefore {
			r.view()
		}
		r.GiveUp(time.Unix(101, 0), func(e floodlight.Entry) bool { return e.ID == end.ID })
		if c, _ := r.view().Call(help.ID, 0); !c.Partial {
			t.Errorf("the close came first: %v, and had been read: %v; the call is %s, with no doubt", closeFirst, readBefore, c.State)
		}
		if c, _ := r.view().Call(fresh.ID, 0); c.Partial {
			t.Error("a call that came live after the last loss is in doubt")
		}
	}
}
