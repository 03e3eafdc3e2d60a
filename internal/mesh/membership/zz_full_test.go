//go:build full

package membership_test

import (
	"flag"
	"fmt"
	"testing"

	"floodlight.example/floodlight/internal/lab/judge"
	"floodlight.example/floodlight/internal/lab/sim"
)

var from = flag.Int64("from", 101, "")

func TestZZ(t *testing.T) {
	for _, w := range []struct {
		n    string
		rate float64
		d    []int
	}{{"series", 1, []int{20, 20, 20, 20}}, {"busy", 10, []int{14, 14, 14, 14}}, {"worst", 10, []int{31, 25, 30}}} {
		t.Run(w.n, func(t *testing.T) {
			var p50, p99, most float64
			late, broken := 0, 0
			for seed := *from; seed < *from+*seeds; seed++ {
				s := hubsInSeries(seed, w.rate, w.d...)
				s.Prepare()
				r, _ := sim.Run(t.Context(), s.Scenario, sim.Options{})
				p50 += r.SpreadP50S
				p99 += r.SpreadP99S
				most += r.SpreadMaxS
				broken += r.Broken[judge.Reach]
				late += min(r.Broken[judge.Reach], 1)
			}
			n := float64(*seeds)
			fmt.Printf("R %s p50 %.2f p99 %.2f max %.2f late %d broken %d\n", w.n, p50/n, p99/n, most/n, late, broken)
		})
	}
}
