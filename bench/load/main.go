// Command load runs a valley at a series of rates under several protocols, and writes the figures as
// load.csv and a plot of spread time against offered load as load.svg.
package main

import (
	"bytes"
	"context"
	"encoding/csv"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"floodlight.example/floodlight/internal/lab/baseline"
	"floodlight.example/floodlight/internal/lab/judge"
	"floodlight.example/floodlight/internal/lab/sim"
	"floodlight.example/floodlight/internal/lab/worlds"
)

// trial is one protocol at one rate.
type trial struct {
	protocol  string
	factory   sim.Factory
	perSecond float64

	judge.Figures
	kept    bool
	refused int
}

func main() {
	valley := worlds.Tidewater()
	flag.IntVar(&valley.Phones, "phones", 1000, "number of phones")
	flag.Float64Var(&valley.LengthM, "metres", 3000, "length of the valley")
	flag.Float64Var(&valley.DurationS, "duration", 100, "length of each run, in seconds")
	flag.Float64Var(&valley.BoatShare, "boats", valley.BoatShare, "share of the phones that are boats")
	flag.Int64Var(&valley.Seed, "seed", 1, "seed of the valley and its runs")
	rates := flag.String("rates", "25,50,100,200,400,800", "messages a second")
	protocols := flag.String("protocols", strings.Join(baseline.Names(), ","), "as for floodlight sim")
	cores := flag.Int("cores", runtime.GOMAXPROCS(0), "runs at once")
	dir := flag.String("out", ".", "folder for load.csv and load.svg")
	flag.Parse()
	log.SetFlags(0)

	trials, err := plan(*protocols, *rates)
	if err == nil {
		err = os.MkdirAll(*dir, 0o755)
	}
	if err == nil {
		err = run(valley, trials, max(*cores, 1))
	}
	if err == nil {
		title := fmt.Sprintf("%d phones along %g km", valley.Phones, valley.LengthM/1000)
		err = errors.Join(writeTable(filepath.Join(*dir, "load.csv"), trials), draw(filepath.Join(*dir, "load.svg"), title, trials))
	}
	if err != nil {
		log.Fatal(err)
	}
}

func plan(protocols, rates string) (trials []*trial, err error) {
	for protocol := range strings.SplitSeq(protocols, ",") {
		factory, err := baseline.Find(protocol)
		if err != nil {
			return nil, err
		}
		for rate := range strings.SplitSeq(rates, ",") {
			perSecond, err := strconv.ParseFloat(strings.TrimSpace(rate), 64)
			if err != nil || !(perSecond >= 1) {
				return nil, fmt.Errorf("a rate is a number from 1 up, not %.40q", rate)
			}
			trials = append(trials, &trial{protocol: protocol, factory: factory, perSecond: perSecond})
		}
	}
	return trials, nil
}

func run(valley worlds.ValleyOptions, trials []*trial, cores int) error {
	runs, ctx := errgroup.WithContext(context.Background())
	runs.SetLimit(cores)
	for _, t := range trials {
		runs.Go(func() error { return t.run(ctx, valley) })
	}
	return runs.Wait()
}

func (t *trial) run(ctx context.Context, valley worlds.ValleyOptions) error {
	valley.PerSecond = t.perSecond
	world, err := worlds.Valley(valley)
	if err != nil {
		return err
	}
	report, err := sim.Run(ctx, world, sim.Options{Protocol: t.protocol, Factory: t.factory, Cores: 1})
	if err != nil {
		return err
	}
	if report.SpreadMessages == 0 {
		return errors.New("no message was measured: that takes a run of over 60 s")
	}
	t.Figures, t.kept, t.refused = report.Figures, report.Kept, report.Refused
	log.Println(strings.Join(t.row(), " "))
	return nil
}

func (t *trial) row() []string {
	number := func(v float64) string { return strconv.FormatFloat(v, 'f', 3, 64) }
	return []string{
		t.protocol, fmt.Sprint(t.perSecond), number(t.SpreadP50S), number(t.SpreadP99S), number(t.SOSSpreadP99S), number(t.FloorP99S),
		number(t.AirtimeRatio), number(t.Coverage), strconv.Itoa(t.refused), strconv.FormatBool(t.kept),
	}
}

func writeTable(path string, trials []*trial) error {
	rows := [][]string{{
		"protocol", "messages_per_s", "spread_p50_s", "spread_p99_s", "sos_spread_p99_s", "floor_p99_s",
		"airtime_ratio", "coverage", "refused", "promises_kept",
	}}
	for _, t := range trials {
		rows = append(rows, t.row())
	}
	var text bytes.Buffer
	if err := csv.NewWriter(&text).WriteAll(rows); err != nil {
		return err
	}
	return os.WriteFile(path, text.Bytes(), 0o644)
}
