//go:build linux

// Command behind times what a node gets first from one neighbour that holds a long flood. Both are real nodes, and
// the holder has never read its calls. It needs root and iproute2, to shape the loopback of a namespace of its own.
//
//	go run ./bench/behind [-program FILE] [-seed N] [CASE...]
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/bench/meter"
	"floodlight.example/floodlight/client"
)

// scene is one case.
type scene struct {
	name           string
	calls, expired int // and notices
	hours, away    float64
	kbit           int    // of both ways together
	maxBytes       string // of the node that is behind
	toTheEnd       bool   // or only until it has all that is timed
}

var scenes = []scene{
	{name: "order", calls: 4800, expired: 2000, hours: 1, kbit: 100},
	{name: "bluetooth", calls: 4800 * 15 / 14, hours: 1, kbit: 100},
	{name: "return", calls: 2 * 4800 * 15 / 14, hours: 2, away: 1, kbit: 100},
	{name: "wifi", calls: 96_000 * 15 / 14, hours: 1, kbit: 20_000},
	{name: "small", calls: 140_000, hours: 14, kbit: 1e6, maxBytes: "20MB", toTheEnd: true},
	{name: "full", calls: 1_400_000, hours: 14, kbit: 1e6, maxBytes: "200MB", toTheEnd: true},
}

var (
	program  = flag.String("program", "", "the floodlight to run; by default it is built")
	seed     = flag.Uint64("seed", 1, "of the flood")
	patience = flag.Duration("for", 10*time.Minute, "the longest that a case is watched")
	inside   = flag.String("inside", "", "the case to run here, in a namespace that has been made for it")
)

func must[T any](value T, err error) T {
	if err != nil {
		log.Panic(err)
	}
	return value
}

func run(cmd *exec.Cmd) {
	cmd.Stdout, cmd.Stderr = os.Stdout, os.Stderr
	must(0, cmd.Run())
}

func main() {
	flag.Parse()
	dir := must(os.MkdirTemp("", "behind"))
	defer os.RemoveAll(dir)
	if *program == "" {
		*program = filepath.Join(dir, "floodlight")
		run(exec.Command("go", "build", "-buildvcs=false", "-o", *program, "floodlight.example/floodlight/cmd/floodlight"))
	}
	for _, c := range scenes {
		switch {
		case *inside == c.name:
			c.measure(dir)
		case *inside == "" && (slices.Contains(flag.Args(), c.name) || flag.NArg() == 0 && c.name != "full"): // which takes 10 GB
			cmd := exec.Command(must(os.Executable()), "-inside", c.name, "-program", *program, "-seed", fmt.Sprint(*seed), "-for", patience.String())
			cmd.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
			run(cmd)
		}
	}
}

func (c scene) start(folder string, flags ...string) (meter.Node, *client.Client) {
	api := "unix:" + folder + ".sock"
	flags = append(flags, "--mbit", fmt.Sprint(float64(c.kbit)/1000), "--api", api)
	return must(meter.StartNode(*program, folder, flags...)), must(client.New(api, ""))
}

func (c scene) measure(dir string) {
	run(exec.Command("ip", "link", "set", "lo", "up", "mtu", "1500"))
	run(exec.Command("tc", strings.Fields(fmt.Sprintf("qdisc add dev lo root tbf rate %dkbit burst %d latency 500ms", c.kbit, max(3000, c.kbit)))...))
	f, holder, behind := invent(c, *seed), filepath.Join(dir, "holder"), filepath.Join(dir, "behind")
	present := 0
	if c.away > 0 {
		present = len(f.bySecond) - int(c.away*3600)
	}
	f.write(holder, len(f.bySecond))
	f.write(behind, present)
	w := newWatch(f, present)
	source, _ := c.start(holder)
	defer source.Kill()
	flags := []string{"--peer", source.Radio}
	if c.maxBytes != "" {
		flags = append(flags, "--max-bytes", c.maxBytes)
	}
	node, api := c.start(behind, flags...)
	defer node.Kill()
	ctx := context.Background()
	for len(must(api.Status(ctx)).Links) == 0 {
		time.Sleep(10 * time.Millisecond)
	}
	began := time.Now()
	for at, last := floodlight.Start, began; time.Since(began) < *patience; {
		page := must(api.History(ctx, at, 0))
		for _, entry := range page.Entries {
			last = time.Now()
			w.came(entry.ID, last.Sub(began))
		}
		if at = page.Next; len(page.Entries) < floodlight.MaxPage/2 {
			if !c.toTheEnd && w.left == 0 || time.Since(last) > 20*time.Second {
				break
			}
			time.Sleep(50 * time.Millisecond)
		}
	}
	fmt.Printf("%s: %s; watched for %.0f s\n", c.name, w, time.Since(began).Seconds())
	if c.toTheEnd {
		fmt.Printf("%s: in the end it holds %s; peak %.0f MB\n", c.name, f.heldBy(api), must(node.Usage()).PeakMB)
	}
}
