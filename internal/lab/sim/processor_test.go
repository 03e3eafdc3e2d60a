package sim_test

import (
	"bytes"
	"testing"

	"floodlight.example/floodlight/internal/lab/scenario"
	"floodlight.example/floodlight/internal/lab/sim"
)

func TestWorkTakesTimeByThePhonesShareOfACore(t *testing.T) {
	saveTakes := func(share float64) float64 {
		s := alone()
		s.DurationS, s.Phones[0].CPU, s.Sends = 30, share, nil
		for range 200 {
			s.Sends = append(s.Sends, send(1, 0))
		}
		report := run(t, s, sim.Options{})
		if report.Err() != nil || report.Saved != 200 {
			t.Errorf("with a share of %v, %d are saved: %v", share, report.Saved, report.Err())
		}
		return report.SaveP99S
	}
	if free, slow, slower := saveTakes(0), saveTakes(0.02), saveTakes(0.01); free > 0.1 || slow < 1 || slower < 1.9*slow || slower > 2.1*slow {
		t.Errorf("a burst is saved in %v s with no limit, %v s on 2%% of a core, and %v s on 1%%", free, slow, slower)
	}
}

func TestProcessorsMixWithEveryFaultOnAnyCores(t *testing.T) {
	world := func() *scenario.Scenario {
		s := street()
		for i := range s.Phones {
			s.Phones[i].CPU = 0.01 * float64(i%3)
		}
		return s
	}
	if !bytes.Equal(recordOf(t, world(), sim.Options{Cores: 1}), recordOf(t, world(), sim.Options{Cores: 3})) {
		t.Error("the record depends on the cores")
	}
	if report := run(t, world(), sim.Options{}); report.Err() != nil {
		t.Error(report.Err())
	}
}
