// Package sim runs a scenario in virtual time, with the real core on every phone.
//
// Time moves in windows as long as the radio's lookahead. Within one, no phone can affect another,
// so the phones run on any number of cores and the record is the same. docs/engineer/simulator.md has more.
package sim

import (
	"cmp"
	"context"
	"fmt"
	"runtime"
	"time"

	"floodlight.example/floodlight/internal/lab/air"
	"floodlight.example/floodlight/internal/lab/hostile"
	"floodlight.example/floodlight/internal/lab/record"
	"floodlight.example/floodlight/internal/lab/scenario"
	"floodlight.example/floodlight/internal/mesh/inbox"
	"floodlight.example/floodlight/internal/mesh/node"
)

// Options says how to run a scenario. The zero Options runs Floodlight and writes no files.
type Options struct {
	Protocol string  // the Factory's name, for the report
	Factory  Factory // nil for Floodlight
	Dir      string  // for the record; empty for none
	Watch    int     // as in record.Options
	// Cores is how many goroutines run phones. Zero picks by the size of the world, and gives a small
	// one only the calling goroutine.
	Cores int
	Tap   air.Tap // watches every frame; nil for none

	// Observe is called with the world stopped, each time that ObserveEvery has passed (by default a
	// second, and rounded up to a window), and at the end. It must change nothing.
	Observe      func(View)
	ObserveEvery time.Duration
}

// phonesPerCore is the least that keeps a core busy for longer than it waits at the barriers.
const phonesPerCore = 250

// MaxDeliveries bounds phones times sends. Each takes eight bytes for the whole run.
const MaxDeliveries = 10_000_000_000

// A rough size of a run's heap, with the collector's slack.
const heapBytesPerPhone, heapBytesPerDelivery = 200 << 10, 14

// Run runs a prepared scenario from its seed, and judges it. A broken promise is not an error, but
// part of the report. A node that panics or breaks the radio's limits is.
func Run(ctx context.Context, s *scenario.Scenario, options Options) (*record.Report, error) {
	options.Protocol = cmp.Or(options.Protocol, DefaultProtocol)
	if options.Factory == nil {
		if options.Factory = Floodlight; options.Protocol != DefaultProtocol {
			return nil, fmt.Errorf("the protocol %.40q needs a Factory", options.Protocol)
		}
	}
	if err := hostile.Check(s); err != nil {
		return nil, err
	}
	if deliveries := int64(len(s.Phones)) * int64(len(s.Sends)); deliveries > MaxDeliveries {
		return nil, fmt.Errorf("%d phones and %d sends make %d deliveries, and the simulator holds at most %d",
			len(s.Phones), len(s.Sends), deliveries, int64(MaxDeliveries))
	}
	if options.Dir != "" {
		if err := record.MakeDir(options.Dir); err != nil {
			return nil, err
		}
	}
	if options.Cores <= 0 {
		options.Cores = min(runtime.GOMAXPROCS(0), len(s.Phones)/phonesPerCore)
	}
	options.Cores = max(min(options.Cores, len(s.Phones)), 1)
	if options.Cores > 1 {
		prepareHeap(int64(len(s.Phones)) * int64(heapBytesPerPhone+heapBytesPerDelivery*len(s.Sends)))
	}
	w := newWorld(s, &options)
	if err := w.run(ctx, &options); err != nil {
		return nil, err
	}
	return w.finish().Finish(options.Dir)
}

// View shows a stopped world to an observer. It is valid only during that call.
type View struct {
	Now   time.Duration
	world *world
}

// Phones is how many phones there are.
func (v View) Phones() int { return len(v.world.phones) }

// Node returns a phone's node and the time on that node's own clock, or nil if the phone is crashed.
func (v View) Node(phone int) (node Node, now time.Duration) {
	p := v.world.phone(phone)
	return p.node, v.Now + p.clockShift
}

// Store returns a phone's disk.
func (v View) Store(phone int) inbox.Store { return &v.world.phone(phone).disk }

// HandOvers counts the messages that applications have been handed so far.
func (v View) HandOvers() (count int64) {
	for i := range v.world.workers {
		count += v.world.workers[i].handOvers
	}
	return count
}

// Diagnostics is what the nodes say of themselves. It stands in the report, and no verdict rests on it.
type Diagnostics struct {
	About    string        `json:"about"`
	Counters node.Counters `json:"counters"`
}
