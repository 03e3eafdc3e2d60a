//go:build linux

// Command relay measures what a real node costs, beside a bare relay that carries the same load at the
// same time. Each is a process of its own, on loopback.
//
//	go run ./bench/relay -rate 200 -bytes 300 -for 30s
package main

import (
	"bufio"
	"context"
	"flag"
	"fmt"
	"io"
	"log"
	"os"
	"os/exec"
	"sync"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/radio/lan"
)

var (
	rate      = flag.Int("rate", 200, "messages a second")
	bodyBytes = flag.Int("bytes", 300, "size of each body")
	period    = flag.Duration("for", 30*time.Second, "length of each measurement")
	profile   = flag.String("profile", "", "file for a CPU profile of the relaying node")
	role      = flag.String("role", "", "set when the program starts itself as \"node\" or \"bare\"")
	dir       = flag.String("dir", "", "folder in which to keep data for the run (default: the temporary one)")
)

// settle lets links form and the tree take shape before a measurement.
const settle = 10 * time.Second

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	flag.Parse()
	switch *role {
	case "node":
		runNode()
	case "bare":
		runBare()
	default:
		*dir = must(os.MkdirTemp(*dir, "relay"))
		defer os.RemoveAll(*dir)
		measureLoad()
		measureIdle()
		measureFill()
	}
}

func open(peers ...string) (*floodlight.Node, *lan.Radio) {
	folder := must(os.MkdirTemp(*dir, "node"))
	r := must(lan.New(lan.Config{Dir: folder, Listen: "127.0.0.1:0", NoDiscovery: true, Peers: peers}))
	return must(floodlight.Open(floodlight.Config{Dir: folder, Radio: r})), r
}

// child prints its address, and then a usage for each line of input.
type child struct {
	cmd     *exec.Cmd
	in      io.WriteCloser
	out     *bufio.Reader
	address string
}

func start(args ...string) *child {
	c := &child{cmd: exec.Command(must(os.Executable()), append(args, "-dir", *dir)...)}
	c.in, c.out, c.cmd.Stderr = must(c.cmd.StdinPipe()), bufio.NewReader(must(c.cmd.StdoutPipe())), os.Stderr
	must(0, c.cmd.Start())
	must(fmt.Fscanln(c.out, &c.address))
	return c
}

func (c *child) usage() (u usage) {
	must(fmt.Fprintln(c.in))
	must(fmt.Fscanln(c.out, &u.cpu, &u.switches, &u.peakKiB, &u.messages, &u.links, &u.frameBytes))
	return u
}

func (c *child) stop() {
	c.in.Close()
	must(0, c.cmd.Wait())
}

// paced calls send on a fixed schedule, however long each call takes.
func paced(send func()) {
	var sends sync.WaitGroup
	for i, began := 0, time.Now(); i < int(period.Seconds()*float64(*rate)); i++ {
		time.Sleep(time.Until(began.Add(time.Duration(i) * time.Second / time.Duration(*rate))))
		sends.Go(send)
	}
	sends.Wait()
}

func measureLoad() {
	node, bare := start("-role", "node", "-profile", *profile), start("-role", "bare")
	defer node.stop()
	defer bare.stop()
	source, _ := open(node.address)
	sink, _ := open(node.address)
	defer source.Close()
	defer sink.Close()
	sendBare := connectBare(bare.address)
	time.Sleep(settle)

	nodeBefore, bareBefore := node.usage(), bare.usage()
	body := make([]byte, *bodyBytes)
	var load sync.WaitGroup
	load.Go(func() { paced(func() { must(source.Send(context.Background(), floodlight.KindSOS, body, "")) }) })
	load.Go(func() { paced(func() { sendBare(body) }) })
	load.Wait()
	time.Sleep(300 * time.Millisecond) // for the last hand-over

	report := func(name string, before, after usage) float64 {
		count := float64(after.messages - before.messages)
		micros := float64((after.cpu - before.cpu).Microseconds()) / count
		fmt.Printf("%s: %.0f messages, %.0f µs and %.1f context switches each, peak %.1f MB resident\n",
			name, count, micros, float64(after.switches-before.switches)/count, float64(after.peakKiB)*1024/1e6)
		return micros
	}
	ratio := report("node", nodeBefore, node.usage()) / report("bare", bareBefore, bare.usage())
	fmt.Printf("ratio: %.2f; %d messages reached the far side\n", ratio, sink.Status().Messages)
}

// measureFill times an empty node from its first message to its last.
func measureFill() {
	const senders, each = 100, 100
	full, r := open()
	defer full.Close()
	var sends sync.WaitGroup
	for range senders {
		sends.Go(func() {
			for range each {
				must(full.Send(context.Background(), floodlight.KindSOS, make([]byte, floodlight.MaxBodyBytes), ""))
			}
		})
	}
	sends.Wait()
	time.Sleep(settle)
	empty, _ := open(r.LocalAddr().String())
	defer empty.Close()
	reach := func(count int) time.Time {
		for empty.Status().Messages < count {
			time.Sleep(time.Millisecond)
		}
		return time.Now()
	}
	began := reach(1)
	bitsPerSecond := 8 * senders * each * floodlight.MaxBodyBytes / reach(senders*each).Sub(began).Seconds()
	fmt.Printf("fill: %.1f Mbit/s of bodies, %.0f%% of the nominal rate\n", bitsPerSecond/1e6, 100*bitsPerSecond/lan.DefaultBitsPerSecond)
}

func measureIdle() {
	node := start("-role", "node")
	defer node.stop()
	for range lan.DefaultMaxLinks {
		neighbour, _ := open(node.address)
		defer neighbour.Close()
	}
	time.Sleep(settle)
	before := node.usage()
	time.Sleep(*period)
	after := node.usage()
	fmt.Printf("idle: %d links, %.3f%% of a core, %.0f context switches and %.0f bytes of frames a second\n",
		after.links, 100*(after.cpu-before.cpu).Seconds()/period.Seconds(),
		float64(after.switches-before.switches)/period.Seconds(), float64(after.frameBytes-before.frameBytes)/period.Seconds())
}
