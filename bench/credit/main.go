// Command credit compares ways to share one narrow place among many origins, in a model with no radio.
// A cell is the worst queue in seconds, and the percentage of status saved (light senders', then heavy ones').
package main

import (
	"flag"
	"fmt"
)

func main() {
	seed := flag.Uint64("seed", 1, "of the tree and the traffic")
	flag.Parse()
	for _, g := range []ground{{"town", 4000, 10, 0.025, 1.5}, {"valley", 40000, 100, 0.025, 6}} {
		fmt.Printf("\n| %s |", g.name)
		for _, d := range designs {
			fmt.Printf(" %s |", d.name)
		}
		fmt.Println(" purses: p99 wait; hops an offer |")
		for _, l := range loads {
			fmt.Printf("| %s |", l.name)
			var r result
			for _, d := range designs {
				r = run(g, l, d.build, *seed)
				fmt.Printf(" %.1f; %.1f", r.worstQueue, 100*float64(r.saved[0])/float64(r.offered[0]))
				if r.offered[1] > 0 {
					fmt.Printf(", %.1f", 100*float64(r.saved[1])/float64(r.offered[1]))
				}
				fmt.Print(" |")
			}
			fmt.Printf(" %.2f; %.1f |\n", r.waits[len(r.waits)*99/100], float64(r.hops)/float64(r.offered[0]+r.offered[1]+r.offered[liar]))
		}
	}
}
