// Package sweep runs many random worlds under the simulator, side by side.
package sweep

import (
	"cmp"
	"context"
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"

	"floodlight.example/floodlight/internal/lab/sim"
	"floodlight.example/floodlight/internal/lab/worlds"
)

// Options picks the worlds.
type Options struct {
	From, To int64 // seeds, both included
	Protocol string
	Factory  sim.Factory // as in sim.Options
	Cores    int         // worlds at once; 0 for all cores
}

// Outcome is how one world went.
type Outcome struct {
	Seed           int64
	Name           string
	Saved, Refused int
	Failure        error // the first violation, or a node's panic; nil if every promise was kept
}

// Run calls done for each world as it ends, one call at a time. It fails only if ctx does.
func Run(ctx context.Context, options Options, done func(Outcome)) error {
	var runs errgroup.Group
	var mu sync.Mutex
	runs.SetLimit(cmp.Or(options.Cores, runtime.GOMAXPROCS(0)))
	for seed := options.From; seed <= options.To && seed >= options.From && ctx.Err() == nil; seed++ {
		runs.Go(func() error {
			outcome := one(ctx, seed, options)
			mu.Lock()
			defer mu.Unlock()
			if ctx.Err() == nil {
				done(outcome)
			}
			return ctx.Err()
		})
	}
	return cmp.Or(runs.Wait(), ctx.Err())
}

func one(ctx context.Context, seed int64, options Options) Outcome {
	world := worlds.Random(seed)
	report, err := sim.Run(ctx, world, sim.Options{Protocol: options.Protocol, Factory: options.Factory, Cores: 1})
	if err != nil {
		return Outcome{Seed: seed, Name: world.Name, Failure: err}
	}
	return Outcome{seed, world.Name, report.Saved, report.Refused, report.Err()}
}
