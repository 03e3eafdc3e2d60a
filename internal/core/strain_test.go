package core_test

import (
	"math"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/message"
	"floodlight.example/floodlight/internal/wire"
)

func TestWordOfAFullMeshNeedsLiveTraffic(t *testing.T) {
	for age, believed := range map[time.Duration]bool{0: true, 20 * time.Second: false} {
		r := newRig(t, wifi)
		p := r.link(wire.Child)
		p.pressure = math.MaxUint8
		for range 1500 { // a fifth of the radio
			m := r.message(message.Status, 900)
			must(t, p.disk.Append(m))
			p.out = wire.AppendMessage(p.out, age, m.Raw)
			r.run(step)
		}
		full, err := r.status().MeshFull, r.send(message.Status)
		if r.run(time.Second); full != believed || (len(r.saved) == 0) != believed {
			t.Errorf("after messages that were %v old, full is %v, and a status got %v with %d saved", age, full, err, len(r.saved))
		}
	}
}
