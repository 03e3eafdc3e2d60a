package trace

import (
	"fmt"
	"slices"
	"time"
)

// Wave prints how the backlog spreads. It is for a trial.
func (t *Tracer) Wave() {
	w := t.world
	boat := func(p int) bool { return fmt.Sprint(w.Phones[p].Role) == "boat" }
	trails := t.bySend()
	for _, class := range [][2]bool{{true, false}, {true, true}, {false, true}} {
		var all []time.Duration
		last := map[int]time.Duration{}
		asked, dups := 0, 0
		for send, tr := range trails {
			if send < 0 || w.Sends[send].At >= 60*time.Second || boat(w.Sends[send].Phone) != class[1] {
				continue
			}
			for p, h := range tr.hops {
				if boat(p) == class[0] && h.arrivedAt != 0 {
					all = append(all, h.arrivedAt-60*time.Second)
					last[p] = max(last[p], h.arrivedAt-60*time.Second)
					dups += int(h.duplicates)
					if h.asked {
						asked++
					}
				}
			}
		}
		var lasts []time.Duration
		for _, l := range last {
			lasts = append(lasts, l)
		}
		slices.Sort(all)
		slices.Sort(lasts)
		q := func(s []time.Duration) (out []float64) {
			for _, p := range []float64{.1, .25, .5, .75, .9, .99} {
				if len(s) > 0 {
					out = append(out, s[int(p*float64(len(s)))].Seconds())
				}
			}
			return out
		}
		fmt.Printf("WAVE to boat %v from boat %v: arrivals %.1f lasts %.1f asked %.2f dups %.2f\n", class[0], class[1], q(all), q(lasts), float64(asked)/float64(len(all)), float64(dups)/float64(len(all)))
	}
	for _, b := range []bool{true, false} {
		fmt.Print("BUSY boat ", b)
		for _, s := range []int{55, 63, 66, 70, 75, 80, 85, 90, 95} {
			var l []float64
			for p, x := range t.Busy(time.Duration(s) * time.Second) {
				if boat(p) == b {
					l = append(l, 100*x)
				}
			}
			slices.Sort(l)
			fmt.Printf(" %d:%.0f/%.0f/%.0f", s, l[len(l)/10], l[len(l)/2], l[len(l)*9/10])
		}
		fmt.Println()
	}
}

// Far prints where the time went on the longest ways, by kind and period. It is for a trial.
func (t *Tracer) Far(paths []Path) {
	w := t.world
	lo, hi := 1e9, 0.0
	for p := range w.Phones {
		x, _ := w.Position(p, 0)
		lo, hi = min(lo, x), max(hi, x)
	}
	for _, kind := range []string{"sos", "status"} {
		for _, period := range [][2]int{{0, 58}, {60, 62}, {62, 65}, {65, 70}, {70, 90}} {
			var sum [Causes]float64
			var n, hops float64
			for _, p := range paths {
				s := w.Sends[p.Send]
				x, _ := w.Position(s.Phone, s.At)
				if at := int(s.At.Seconds()); fmt.Sprint(s.Kind) != kind || at < period[0] || at >= period[1] || max(x-lo, hi-x) < 0.8*(hi-lo) {
					continue
				}
				n, hops = n+1, hops+float64(len(p.Steps))
				for c, ms := range p.Ms() {
					sum[c] += ms
				}
			}
			total := 0.0
			for c := range sum {
				sum[c] /= n
				total += sum[c]
			}
			if n > 0 {
				fmt.Printf("FAR %s %v n %.0f hops %.0f total %.0f %.0f\n", kind, period, n, hops/n, total, sum)
			}
		}
	}
}
