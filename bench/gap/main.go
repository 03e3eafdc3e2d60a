// Command gap runs a scenario in virtual time, and accounts for the gap between its spread time and
// the radio's limit, and between its airtime and the bodies' own. On shared air, it sorts the air by use.
package main

import (
	"bufio"
	"os"
	"floodlight.example/floodlight/internal/lab/air"
	"floodlight.example/floodlight/internal/mesh/node"
	"context"
	"flag"
	"fmt"
	"log"
	"maps"
	"runtime/debug"
	"slices"
	"time"

	"floodlight.example/floodlight/internal/lab/baseline"
	"floodlight.example/floodlight/internal/lab/judge"
	"floodlight.example/floodlight/internal/lab/record"
	"floodlight.example/floodlight/internal/lab/scenario"
	"floodlight.example/floodlight/internal/lab/sim"
	"floodlight.example/floodlight/internal/lab/trace"
)

func main() {
	var options sim.Options
	flag.StringVar(&options.Protocol, "protocol", sim.DefaultProtocol, "as for floodlight sim")
	flag.IntVar(&options.Cores, "cores", 0, "as for floodlight sim")
	flag.StringVar(&options.Dir, "out", "", "as for floodlight sim; by default no record is written")
	sample := flag.Int("sample", 400, "about how many messages to follow; each takes 48 bytes a phone")
	steps := flag.Int("steps", 0, "print the dearest hops of this many of the slowest paths and slow heals, and as many stragglers")
	flag.Parse()
	log.SetFlags(0)
	if flag.NArg() != 1 {
		log.Fatal("usage: gap [-protocol NAME] [-cores N] [-out DIR] [-sample N] [-steps N] SCENARIO")
	}
	world, err := scenario.Read(flag.Arg(0))
	if err != nil {
		log.Fatal(err)
	}
	if options.Factory, err = baseline.Find(options.Protocol); err != nil {
		log.Fatal(err)
	}
	debug.SetGCPercent(40)
	tracer := trace.New(world, len(world.Sends)/max(*sample, 1))
	if *sample > 0 {
 tracer.Watch(&options)
}
	why := closes{}
	if *steps > 0 {
		options.Observe = why.observe
	}
	if path := os.Getenv("DUMP"); path != "" {
		f, _ := os.Create(path)
		w := bufio.NewWriter(f)
		defer w.Flush()
		options.Observe = func(v sim.View) {
			why.observe(v)
			for i := range v.Phones() {
				if n, now := v.Node(i); n != nil && v.Now > 58*time.Second {
					fmt.Fprintf(w, "%d %.0f %s\n", i, v.Now.Seconds(), n.(*node.Node).Debug(now, air.Who))
				}
			}
		}
	}
	report, err := sim.Run(context.Background(), world, options)
	if err != nil {
		log.Fatal(err)
	}
	printFigures(world, report)
 if *sample == 0 {
return
}
	paths := tracer.Paths(report.Result)
	printTime(report.Run, tracer, paths)
	printBytes(tracer.Bytes(), report)
	measured := map[int]bool{}
	for _, spread := range report.Spreads {
		measured[spread.Send] = true
	}
	fmt.Printf("duplicates: %.3f of measured messages, and %.3f of the others\n",
		tracer.Duplicates(func(send int) bool { return measured[send] }), tracer.Duplicates(func(send int) bool { return !measured[send] }))
	printAir(tracer, report.Result)
	for _, path := range paths[:min(*steps, len(paths))] {
		printSteps(report.Run, why, &path)
	}
	printStragglers(report, why, *steps)
	slices.SortFunc(report.Heals, func(a, b judge.Heal) int { return int(b.Took - a.Took) })
	for i := 0; i < *steps && i*i*i < len(report.Heals); i++ {
		heal := report.Heals[i*i*i]
		if path := tracer.HealPath(heal); len(path.Steps) > 0 {
			fmt.Printf("\nphone %d healed in %v", heal.Phone, heal.Took)
			printSteps(report.Run, why, &path)
		}
	}
}

func printFigures(world *scenario.Scenario, r *record.Report) {
	fmt.Printf("spread p50 %.2f p99 %.2f (watched %.2f, SOS %.2f) floor %.2f heal %.1f airtime %.3f slots %.1f refused %d broken %v\n",
		r.SpreadP50S, r.SpreadP99S, r.Watched.SpreadP99S, r.SOSSpreadP99S, r.FloorP99S, r.HealP99S, r.AirtimeRatio, r.SlotsPerPhone,
		r.Refused, r.Broken)
	const period = 5 * time.Second
	periods := map[time.Duration][]time.Duration{}
	for _, spread := range r.Spreads {
		at := world.Sends[spread.Send].At.Truncate(period)
		periods[at] = append(periods[at], spread.All.Took)
	}
	fmt.Print("p95 by time of sending:")
	for _, at := range slices.Sorted(maps.Keys(periods)) {
		slices.Sort(periods[at])
		fmt.Printf(" %.0f:%.2f", at.Seconds(), periods[at][len(periods[at])*95/100].Seconds())
	}
	if heals := slices.SortedFunc(slices.Values(r.Heals), func(a, b judge.Heal) int { return int(a.Took - b.Took) }); len(heals) > 0 {
		fmt.Printf("\nheal p10 %.1f p50 %.1f p90 %.1f", heals[len(heals)/10].Took.Seconds(), heals[len(heals)/2].Took.Seconds(),
			heals[len(heals)*9/10].Took.Seconds())
	}
	fmt.Println()
}
