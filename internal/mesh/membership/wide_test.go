package membership_test

import (
	"fmt"
	"testing"

	"floodlight.example/floodlight/internal/mesh/message"
)

// wideHub is a hub on a LAN, and dependants that hear only it. Each sends an SOS.
func wideHub(slots, dependants int) *stage {
	s := newStage(1, 70)
	s.Radio.DialS, s.Radio.DialFailure, s.Radio.ScanBeacons = [2]float64{0.01, 0.02}, 0, 64
	s.Radio.DeviceMbitS, s.Radio.LatencyMS, s.Radio.LossNear, s.Radio.LossEdge = 1000, 1, 0, 0
	hub := s.scatter(1, slots, 0, 0)[0]
	for _, dependant := range s.scatter(dependants, 7, 0, 0) {
		s.contact(0, hub, dependant)
		s.send(30, dependant, message.SOS, 40)
	}
	return s
}

func TestHubOfAnyCapServesAllItsDependants(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ slots, dependants int }{{64, 90}, {48, 150}} {
		t.Run(fmt.Sprint(c.dependants, " on ", c.slots), func(t *testing.T) {
			t.Parallel()
			if f := wideHub(c.slots, c.dependants).run(t); f.MostOwed == 0 {
				t.Error("nothing was owed")
			}
		})
	}
}
