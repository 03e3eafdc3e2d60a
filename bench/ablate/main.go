// Command ablate checks that each of the protocol's mechanisms has a test that fails without it.
//
// Each has a mark in the code (see package mark), which only a build with the tag "marks" can switch off. Its test
// must pass in that build with everything on, and fail with that mechanism off. Run this from the module's root:
//
//	go run ./bench/ablate [NAME...]
//
// To measure what a mechanism gains, build a floodlight with the same switches:
//
//	go run ./bench/ablate -build bin/ablated
//	ABLATE=credits bin/ablated scenario sweep --family overload
package main

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
)

// These are folders, from the module's root. The table's marks and tests are under protocol.
const (
	protocol    = "internal/mesh"
	markPackage = "internal/support/mark"
)

func main() {
	build := flag.String("build", "", "write a floodlight with the switches to this `file`, and check nothing")
	list := flag.Bool("list", false, "print each mechanism's name, reason and test, and check nothing")
	flag.Parse()
	log.SetFlags(0)
	if *list {
		for _, m := range mechanisms {
			fmt.Printf("%s\t%s\t%s\n", m.name, m.reason, m.test)
		}
	} else if err := run(context.Background(), mechanisms, *build, flag.Args()); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context, table []mechanism, build string, names []string) error {
	chosen := slices.DeleteFunc(slices.Clone(table), func(m mechanism) bool { return len(names) > 0 && !slices.Contains(names, m.name) })
	if len(chosen) < len(names) {
		return fmt.Errorf("not all of %q are mechanisms; -list shows them", names)
	}
	if err := match(protocol, table); err != nil {
		return err
	}
	known := "-ldflags=-X floodlight.example/floodlight/" + markPackage + ".known="
	for _, m := range table {
		known += m.name + ","
	}
	if build != "" {
		return goTool(ctx, "build", "-tags=marks", known, "-o", build, "./cmd/floodlight")
	}
	scratch, err := os.MkdirTemp("", "ablate")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	args := []string{"test", "-c", "-tags=full,marks", "-vet=off", known, "-o", scratch}
	for _, m := range chosen {
		args = append(args, "./"+m.testFolder())
	}
	if err := goTool(ctx, args...); err != nil {
		return err
	}
	return check(ctx, scratch, chosen)
}

func goTool(ctx context.Context, args ...string) error {
	if output, err := exec.CommandContext(ctx, "go", args...).CombinedOutput(); err != nil {
		return fmt.Errorf("go %s: %w\n%s", args[0], err, output)
	}
	return nil
}

// check runs each mechanism's test with it and without it, from the test programs in a folder.
func check(ctx context.Context, programs string, chosen []mechanism) error {
	var runs errgroup.Group
	runs.SetLimit(runtime.GOMAXPROCS(0))
	faults := make([]error, len(chosen))
	for i, m := range chosen {
		runs.Go(func() error {
			if output, ok := m.runTest(ctx, programs, "", "PASS"); !ok {
				faults[i] = fmt.Errorf("%s: %s does not pass with it:\n%s", m.name, m.test, output)
			} else if output, ok = m.runTest(ctx, programs, m.name, "FAIL"); !ok {
				faults[i] = fmt.Errorf("%s: %s does not fail without it:\n%s", m.name, m.test, output)
			} else {
				fmt.Printf("ok  %-24s %s\n", m.name, m.test)
			}
			return nil
		})
	}
	return errors.Join(runs.Wait(), errors.Join(faults...))
}

func (m mechanism) testFolder() string {
	folder, _, _ := strings.Cut(m.test, " ")
	return filepath.Join(protocol, folder)
}

// runTest reports whether the test ends with a verdict. One that is missing, panics or hangs has neither.
func (m mechanism) runTest(ctx context.Context, programs, off, verdict string) (output []byte, ok bool) {
	folder, test, _ := strings.Cut(m.test, " ")
	command := exec.CommandContext(ctx, filepath.Join(programs, filepath.Base(folder)+".test"), "-test.v", "-test.timeout=10m", "-test.run=^"+test+"$")
	command.Dir, command.Env = m.testFolder(), append(os.Environ(), "ABLATE="+off)
	output, _ = command.CombinedOutput() // the verdict says more than the exit code
	return output, bytes.Contains(output, []byte("--- "+verdict+": "+test+" ")) && !bytes.Contains(output, []byte("\npanic: "))
}
