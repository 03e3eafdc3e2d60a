//go:build unix

// Package drill runs a scenario in real time, with one real node process for each phone, on one machine
// or on many.
//
// Each machine runs its phones' radios (package live), processes (rig) and applications, and writes what
// they see to its journal. At the end machine 0 replays every journal into the run record.
package drill

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"floodlight.example/floodlight/internal/lab/drill/fleet"
	"floodlight.example/floodlight/internal/lab/drill/live"
	"floodlight.example/floodlight/internal/lab/drill/rig"
	"floodlight.example/floodlight/internal/lab/record"
	"floodlight.example/floodlight/internal/lab/scenario"
)

// Options describes a drill, as one of its machines sees it.
type Options struct {
	World    *scenario.Scenario
	Protocol string
	Watch    int
	// Command starts a node, once --data, --api and --radio are added.
	Command []string
	// Out is the record's folder. Data holds the phones' disks and the journal, in a folder that is
	// removed after the run unless Keep is set.
	Out, Data string
	Keep      bool
	Progress  io.Writer

	// Hosts lists HOST:PORT of every machine, if there is more than one, and Index is this one's place.
	Hosts  []string
	Index  int
	Listen string
	// Speed is what this machine can do, in any unit that all use, or MeasureSpeed. Its share of the phones goes by it.
	Speed int
	// Patience is how long to wait for a missing machine, at the start and at the end.
	Patience time.Duration
	// NotBefore is the earliest time 0 of the scenario, so that faults from outside can be timed.
	NotBefore time.Time
}

// Outcome is what machine 0 knows at the end.
type Outcome struct {
	*record.Report
	// Troubles are failures that no promise covers, such as a node that ended by itself.
	Troubles []string
	// Timesheet says where the time went.
	Timesheet string
}

// Print writes the timesheet, and then the verdict.
func (o *Outcome) Print(w io.Writer) error {
	_, err := fmt.Fprintln(w, o.Timesheet)
	return errors.Join(err, o.Report.Print(w))
}

// Err is nil if every promise was kept and no node failed.
func (o *Outcome) Err() error {
	if len(o.Troubles) > 0 {
		return errors.Join(o.Report.Err(), errors.New(o.Troubles[0]))
	}
	return o.Report.Err()
}

// Run runs this machine's part, and leaves no process behind. Only machine 0 returns an Outcome.
func Run(ctx context.Context, options Options) (*Outcome, error) {
	if phone := slices.IndexFunc(options.World.Phones, func(p scenario.Phone) bool { return !p.Honest() }); phone >= 0 {
		return nil, fmt.Errorf("phone %d is to misbehave, and a drill runs only real nodes; use 'floodlight sim'", phone)
	}
	if options.World.Processor.StallS > 0 {
		return nil, errors.New("stall_s is set, and only 'floodlight sim' can stall a phone")
	}
	if len(options.World.PacketLinks) > 0 {
		return nil, errors.New("packet_links.csv lists gateways, which only 'floodlight sim' can run")
	}
	if slices.ContainsFunc(options.World.Phones, func(p scenario.Phone) bool { return p.CPU > 0 }) {
		return nil, errors.New("phones.csv sets cpu, and only 'floodlight sim' can slow a phone down")
	}
	if air := options.World.Air; air.Shared() || air.LinkSignal {
		return nil, errors.New("[air] sets channels or link_signal, which only 'floodlight sim' can run; remove that table to drill without them")
	}
	if err := errors.Join(record.MakeDir(options.Out), os.MkdirAll(options.Data, 0o755)); err != nil {
		return nil, err
	}
	if len(options.Hosts) > 1 {
		return runInFleet(ctx, options)
	}
	dir, err := os.MkdirTemp(options.Data, "phones-")
	if err != nil {
		return nil, err
	}
	defer options.remove(dir)
	homes := live.Split(options.World, []int{1})
	own, err := runMachine(ctx, options, homes, dir, nil)
	if err != nil {
		return nil, err
	}
	return conclude(options, homes, []fleet.Journal{own})
}

// runInFleet keeps the machine's folder through any failure, so that the same command can rejoin the run.
func runInFleet(ctx context.Context, options Options) (*Outcome, error) {
	copies := filepath.Join(options.Out, "journals")
	others, err := fleet.Listen(fleet.Config{
		Hosts: options.Hosts, Self: options.Index, Listen: options.Listen,
		Fingerprint: options.fingerprint(), Patience: options.Patience, NotBefore: options.NotBefore, CopiesDir: copies,
	})
	if err != nil {
		return nil, err
	}
	defer others.Close()
	dir := filepath.Join(options.Data, fmt.Sprintf("machine-%d", options.Index))
	if err := errors.Join(os.MkdirAll(dir, 0o700), rig.Sync(options.Data)); err != nil {
		return nil, err
	}
	shares, err := options.share(ctx, others, dir)
	if err != nil {
		return nil, err
	}
	homes := live.Split(options.World, shares)
	own, err := runMachine(ctx, options, homes, dir, others)
	if err != nil {
		return nil, err
	}
	if options.Index != 0 {
		options.say("Machine 0 has this machine's record, and gives the verdict.")
		options.finish(dir)
		return nil, nil
	}
	options.say("Gathering the other machines' records.")
	journals, err := others.Gather(ctx)
	if err != nil {
		return nil, err
	}
	outcome, err := conclude(options, homes, append([]fleet.Journal{own}, journals...))
	if err == nil {
		options.finish(dir)
		options.remove(copies)
	}
	return outcome, err
}

func (o *Options) machines() int { return max(len(o.Hosts), 1) }

// fingerprint covers everything that the machines must agree on.
func (o *Options) fingerprint() string {
	hash, w := sha256.New(), o.World
	fmt.Fprint(hash, o.Hosts, o.Protocol, w.Settings, w.Phones, w.Moves, w.Contacts, w.LongLinks, w.Sends, w.Faults)
	return fmt.Sprintf("%.12x", hash.Sum(nil))
}

func (o *Options) say(format string, args ...any) { fmt.Fprintf(o.Progress, format+"\n", args...) }

func (o *Options) finish(dir string) {
	if err := os.WriteFile(filepath.Join(dir, finishedName), nil, 0o600); err != nil {
		o.say("Could not mark the run as finished: %v", err)
	}
	o.remove(dir)
}

func (o *Options) remove(dir string) {
	if o.Keep {
		o.say("Kept %s.", dir)
	} else if err := os.RemoveAll(dir); err != nil {
		o.say("Could not clear up: %v", err)
	}
}
