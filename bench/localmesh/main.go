// Command localmesh looks for localmesh2's bottleneck. It runs strips of several lengths at several
// rates, with the design's features turned off one at a time, and prints a table.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"floodlight.example/floodlight/internal/lab/baseline"
	"floodlight.example/floodlight/internal/lab/record"
	"floodlight.example/floodlight/internal/lab/scenario"
	"floodlight.example/floodlight/internal/lab/sim"
)

// The strip is as wide as the two roads of a valley, and has no towns, boats or faults.
const (
	metresPerPhone = 5
	widthM         = 90
	bodyBytes      = 400
	sendFrom       = 30 * time.Second
	sendFor        = 10 * time.Second
	durationS      = 71
)

func main() {
	protocols := flag.String("protocols",
		"localmesh2,localmesh2+no-echo,localmesh2+no-path,localmesh2+steady-links,localmesh2+catch-up", "as for floodlight sim")
	cores := flag.Int("cores", runtime.GOMAXPROCS(0), "runs at once")
	flag.Parse()
	log.SetFlags(0)
	if flag.NArg() == 0 {
		log.Fatal("usage: localmesh [-protocols LIST] [-cores N] KM:RATE ...")
	}
	fmt.Println("| km | messages/s | protocol | delivered | reached all | delay p50 (s) | p99 | airtime ratio | busiest (Mbit) | slots |")
	fmt.Println("| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |")
	runs, ctx := errgroup.WithContext(context.Background())
	runs.SetLimit(max(*cores, 1))
	for _, shape := range flag.Args() {
		var km, perSecond int
		if _, err := fmt.Sscanf(shape, "%d:%d", &km, &perSecond); err != nil || km < 1 || km > 100 || perSecond < 1 || perSecond > 10_000 {
			log.Fatalf("%.40q is not KM:RATE, with 1 to 100 km and 1 to 10,000 messages a second", shape)
		}
		for protocol := range strings.SplitSeq(*protocols, ",") {
			runs.Go(func() error { return try(ctx, km, perSecond, protocol) })
		}
	}
	if err := runs.Wait(); err != nil {
		log.Fatal(err)
	}
}

func strip(km, perSecond int) (*scenario.Scenario, error) {
	world, random := scenario.New(), rand.New(rand.NewPCG(1, 1))
	world.DurationS = durationS
	for i := range km * 1000 / metresPerPhone {
		x, y := (float64(i)+random.Float64())*metresPerPhone, widthM*random.Float64()
		world.Phones = append(world.Phones, scenario.Phone{X: x, Y: y, Cap: 4 + random.IntN(4)})
	}
	for at := sendFrom; at < sendFrom+sendFor; at += time.Second / time.Duration(perSecond) {
		world.Sends = append(world.Sends, scenario.Send{At: at, Phone: random.IntN(len(world.Phones)), Bytes: bodyBytes})
	}
	return world, world.Prepare()
}

func try(ctx context.Context, km, perSecond int, protocol string) error {
	factory, err := baseline.Find(protocol)
	if err != nil {
		return err
	}
	world, err := strip(km, perSecond)
	if err != nil {
		return err
	}
	report, err := sim.Run(ctx, world, sim.Options{Protocol: protocol, Factory: factory, Cores: 1})
	if err != nil {
		return err
	}
	var busiest int64
	for _, phone := range report.Run.Phones {
		busiest = max(busiest, phone.SentBytes+phone.ReceivedBytes)
	}
	delays, complete := deliveries(report)
	fmt.Printf("| %d | %d | %s | %.3f%% | %.0f%% | %.2f | %.2f | %.1f | %.0f | %.1f |\n", km, perSecond, protocol,
		100*report.Coverage, 100*float64(complete)/float64(len(world.Sends)), delays[len(delays)/2].Seconds(),
		delays[len(delays)*99/100].Seconds(), report.AirtimeRatio, float64(busiest)*8/1e6, report.SlotsPerPhone)
	return nil
}

// deliveries gives the sorted delays of the hand-overs that happened, and how many messages reached every
// phone. Spread time would say little here, since one phone that misses a message makes it infinite.
func deliveries(report *record.Report) (delays []time.Duration, complete int) {
	world := report.Run.World
	for row, send := range world.Sends {
		before := len(delays)
		for phone := range world.Phones {
			if at := report.HandedAt(phone, row); at != scenario.Never {
				delays = append(delays, at-send.At)
			}
		}
		if len(delays)-before == len(world.Phones) {
			complete++
		}
	}
	slices.Sort(delays)
	return delays, complete
}
