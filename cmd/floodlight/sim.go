package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"runtime/debug"
	"runtime/pprof"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"floodlight.example/floodlight/internal/lab/baseline"
	"floodlight.example/floodlight/internal/lab/hostile"
	"floodlight.example/floodlight/internal/lab/record"
	"floodlight.example/floodlight/internal/lab/scenario"
	"floodlight.example/floodlight/internal/lab/sim"
)

// simProgressEvery is the least real time between two lines of progress.
const simProgressEvery = 2 * time.Second

type simFlags struct {
	options    sim.Options
	watch      string
	seed       int64
	strangers  []string
	cpuProfile string
}

func newSimCommand() *cobra.Command {
	var flags simFlags
	cmd := &cobra.Command{
		Use:   "sim SCENARIO --out DIR",
		Short: "Run a scenario in virtual time, and judge every promise",
		Long: `Run a scenario in virtual time, with the real protocol on every phone, and judge every promise.
A seed gives the same record on any number of cores. The exit code is 1 if a promise was broken.`,
		Example: `  floodlight sim valley --out run
  floodlight sim valley --out run --seed 7 --watch all`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error { return flags.run(cmd, args[0]) },
	}
	set := cmd.Flags()
	set.StringVar(&flags.options.Dir, "out", "", "`folder` for the run record")
	set.StringVar(&flags.options.Protocol, "protocol", sim.DefaultProtocol, "one of: "+strings.Join(baseline.Names(), ", "))
	set.StringVar(&flags.watch, "watch", "", record.WatchUsage)
	set.Int64Var(&flags.seed, "seed", 0, "seed of all chance (default the scenario's)")
	set.StringSliceVar(&flags.strangers, "strangers", nil,
		"make 5% of the phones misbehave in this `way`; WAY:SHARE or WAY:COUNT for another amount. Ways: "+strings.Join(hostile.Ways(), ", "))
	set.IntVar(&flags.options.Cores, "cores", 0, "cores to run phones on (default all that the scenario can keep busy)")
	set.StringVar(&flags.cpuProfile, "cpuprofile", "", "write a CPU profile to this `file`")
	cobra.CheckErr(cmd.MarkFlagRequired("out"))
	cobra.CheckErr(cmd.RegisterFlagCompletionFunc("protocol", cobra.FixedCompletions(baseline.Names(), cobra.ShellCompDirectiveNoFileComp)))
	return cmd
}

func (f *simFlags) check() (err error) {
	switch f.options.Watch, err = record.ParseWatch(f.watch); {
	case err != nil:
		return usageErrorf("%w", err)
	case f.options.Dir == "":
		return usageErrorf("--out needs a folder")
	case f.options.Cores < 0:
		return usageErrorf("--cores cannot be negative")
	}
	f.options.Factory, err = findProtocol(f.options.Protocol)
	return err
}

func findProtocol(name string) (sim.Factory, error) {
	factory, err := baseline.Find(name)
	if err != nil {
		return nil, usageErrorf("--protocol: %w", err)
	}
	return factory, nil
}

func (f *simFlags) run(cmd *cobra.Command, dir string) (err error) {
	if err := f.check(); err != nil {
		return err
	}
	world, err := scenario.Read(dir)
	if err != nil {
		return err
	}
	for _, note := range world.Notes { // before a long run, as well as after it
		cmd.PrintErrln(note)
	}
	if cmd.Flags().Changed("seed") {
		world.Seed = f.seed
	}
	for _, request := range f.strangers {
		if err := hostile.Cast(world, request); err != nil {
			return usageErrorf("--strangers: %w", err)
		}
	}
	if len(world.Phones) >= sim.LargePhones && os.Getenv("GOGC") == "" {
		debug.SetGCPercent(sim.LargeGCPercent)
	}
	if f.cpuProfile != "" {
		stop, startErr := startCPUProfile(f.cpuProfile)
		if startErr != nil {
			return startErr
		}
		defer func() { err = errors.Join(err, stop()) }()
	}
	f.options.Observe, f.options.ObserveEvery = simProgress(cmd.ErrOrStderr(), world.Duration()), 100*time.Millisecond
	report, err := sim.Run(cmd.Context(), world, f.options)
	if err != nil {
		return err
	}
	if err := report.Print(cmd.OutOrStdout()); err != nil {
		return err
	}
	return report.Err()
}

func startCPUProfile(path string) (stop func() error, err error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	if err := pprof.StartCPUProfile(file); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return func() error {
		pprof.StopCPUProfile()
		return file.Close()
	}, nil
}

func simProgress(out io.Writer, duration time.Duration) func(sim.View) {
	start := time.Now()
	shown := start
	return func(view sim.View) {
		if time.Since(shown) < simProgressEvery && view.Now < duration {
			return
		}
		shown = time.Now()
		fmt.Fprintf(out, "simulated %5.1f of %g s in %.1f s, with %d hand-overs\n",
			view.Now.Seconds(), duration.Seconds(), time.Since(start).Seconds(), view.HandOvers())
	}
}
