package node_test

import (
	"testing"
	"time"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/wire"
)

func TestAdoptedMessageIsKeptAndPassedOnOnce(t *testing.T) {
	for _, age := range []time.Duration{0, 20 * time.Second, time.Minute, 1000 * time.Hour} {
		r := newRig(t, wifi)
		child := r.link(wire.Child)
		r.run(5 * time.Second)
		m := r.message(message.SOS, 80)
		for range 2 {
			r.node.Adopt(r.now, m, age)
			r.run(time.Second)
			if !r.disk.Holds(m.Key) || child.copies != 1 {
				t.Errorf("at an age of %v: kept %v, and %d copies passed on", age, r.disk.Holds(m.Key), child.copies)
			}
		}
		if got := child.ages[m.Key]; (got < wire.FreshFor) != (age < wire.FreshFor) || got > wire.FreshFor+time.Second {
			t.Errorf("a message of %v was passed on as one of %v", age, got)
		}
		must(t, r.node.Check())
	}
}
