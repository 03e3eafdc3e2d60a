//go:build unix

// Command outside checks a floodlight binary against its promises, as its clients see them.
// See docs/engineer/outside-check.md.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"syscall"

	"floodlight.example/floodlight/test/record"
	"floodlight.example/floodlight/test/rig"
	"floodlight.example/floodlight/test/verdict"
)

func main() {
	var c rig.Config
	flag.StringVar(&c.Binary, "binary", "", "the floodlight `file` to check (default: build this checkout's)")
	flag.StringVar(&c.Earlier, "from", "", "the floodlight `file` of an earlier release, which adds the act upgrade")
	flag.BoolVar(&c.Mixed, "mixed", false, "that release speaks the same link protocol, so the two must share a mesh")
	flag.StringVar(&c.Dir, "out", "", "a `folder` for the records, and the nodes' data and logs (default: a temporary one)")
	flag.Uint64Var(&c.Seed, "seed", 1, "chooses the faults and the messages")
	flag.BoolVar(&c.Long, "long", false, "run the long form")
	flag.StringVar(&c.Only, "act", "", "play only the act of this `name`")
	flag.Usage = func() {
		fmt.Fprintln(os.Stderr, "outside [flags] runs the check, and outside RECORD... judges saved records again.")
		flag.PrintDefaults()
	}
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	var err error
	paths := flag.Args()
	if len(paths) == 0 {
		paths, err = play(ctx, c)
	}
	stop()
	for _, path := range paths {
		err = errors.Join(err, judge(path))
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	fmt.Println("Every promise was kept.")
}

// With fewer than coresForAll the acts run in two waves, or their senders could not outrun the slow links.
const firstWave, coresForAll = 8, 8

// play runs the acts side by side, and returns the paths of their records.
func play(ctx context.Context, c rig.Config) (paths []string, err error) {
	if c.Dir == "" {
		c.Dir, err = os.MkdirTemp("", "floodlight-outside-")
	} else {
		err = os.MkdirAll(c.Dir, 0o700)
	}
	if err != nil {
		return nil, err
	}
	if c.Binary == "" {
		c.Binary = filepath.Join(c.Dir, "floodlight")
		build := exec.CommandContext(ctx, "go", "build", "-o", c.Binary, "floodlight.example/floodlight/cmd/floodlight")
		if output, err := build.CombinedOutput(); err != nil {
			return nil, fmt.Errorf("building floodlight: %w\n%s", err, output)
		}
	}
	var acts sync.WaitGroup
	all := slices.Clone(rig.Acts)
	if c.Earlier != "" {
		all = append(all, rig.Upgrade)
	} else if c.Only == rig.Upgrade.Name {
		return nil, errors.New("the act upgrade needs -from")
	}
	errs := make([]error, len(all))
	for i, act := range all {
		if i == firstWave && runtime.NumCPU() < coresForAll {
			acts.Wait()
		}
		if c.Only != "" && c.Only != act.Name {
			continue
		}
		path := filepath.Join(c.Dir, act.Name+".jsonl.gz")
		paths = append(paths, path)
		acts.Go(func() {
			events, err := act.Run(ctx, c)
			if len(events) > 0 {
				err = errors.Join(err, record.Write(path, events))
			}
			if err != nil {
				errs[i] = fmt.Errorf("%s: %w", act.Name, err)
			}
		})
	}
	acts.Wait()
	if len(paths) == 0 {
		return nil, fmt.Errorf("there is no act named %q", c.Only)
	}
	return paths, errors.Join(errs...)
}

func judge(path string) error {
	events, err := record.Read(path)
	if err != nil {
		return err
	}
	v := verdict.Judge(events)
	fmt.Printf("%s\n%v\n", path, v)
	if broken := v.Broken(); len(broken) > 0 {
		return fmt.Errorf("%s: broken: %v", path, broken)
	}
	return nil
}
