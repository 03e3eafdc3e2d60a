package scale_test

import (
	"testing"

	"floodlight.example/floodlight/internal/mesh/scale"
)

func TestClusterThatHoversRoundAThresholdKeepsItsLanes(t *testing.T) {
	wide, changes := false, 0
	for _, phones := range []scale.Phones{1400, 1500, 1400, 1600, 1100, 900, 1100} {
		if phones.Wide(wide) != wide {
			wide, changes = !wide, changes+1
		}
	}
	if wide || changes != 2 {
		t.Errorf("the lanes came or went %d times, and are there at the end: %v", changes, wide)
	}
}

func TestWeightsChangeSmoothlyFromAPairToACounty(t *testing.T) {
	for p := scale.Phones(1); p < 100_000; p++ {
		if fall := p.OnesWeight() - (p + 1).OnesWeight(); fall < 0 || fall > 0.01 {
			t.Fatalf("at %d phones, one's weight falls by %v", p, fall)
		}
	}
}
