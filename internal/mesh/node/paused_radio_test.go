package node_test

import (
	"testing"
	"time"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/wire"
)

func TestWhatLayInAPausedNodesRadioIsNotTakenForLive(t *testing.T) {
	for pause, late := range map[time.Duration]bool{2 * time.Second: false, 45 * time.Second: true} {
		r := newRig(t, wifi)
		p, m := r.link(wire.Child), r.message(message.SOS, 20)
		r.run(time.Second)
		p.push(m)
		r.now += pause
		if r.run(step); !r.disk.Has(m.Key) || (r.disk.lastLate == m.Key) != late {
			t.Errorf("after a pause of %v it is held: %v, and late: %v", pause, r.disk.Has(m.Key), r.disk.lastLate == m.Key)
		}
	}
}
