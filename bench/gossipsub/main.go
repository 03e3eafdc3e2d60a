//go:build linux

// Command gossipsub sets Floodlight beside go-libp2p-pubsub's gossipsub. Each runs in turn as a library in
// one process a node, with the same graph, messages and application, on the loopback of a network namespace
// of its own. The kernel counts the CPU and the bytes, and every delivery is checked.
//
//	GOMAXPROCS=1 go run . -nodes 60 -degree 6 -rate 200
package main

import (
	"flag"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"floodlight.example/floodlight/bench/meter"
)

var (
	nodes     = flag.Int("nodes", 60, "number of nodes")
	degree    = flag.Int("degree", 6, "neighbours of each node")
	rate      = flag.Int("rate", 200, "messages a second, from random nodes")
	bodyBytes = flag.Int("bytes", 300, "size of each body, at least 16")
	period    = flag.Duration("for", 20*time.Second, "how long to send for")
	seed      = flag.Uint64("seed", 1, "seed of the graph and the senders")
	role      = flag.String("role", "", "set when the program starts itself")
	dir       = flag.String("dir", "", "folder in which to keep data for the run (default: the temporary one)")
)

const (
	settle = 10 * time.Second // for links, the tree and the mesh to form
	drain  = time.Second      // for the last messages, counted too
)

func must[T any](value T, err error) T {
	if err != nil {
		log.Panic(err)
	}
	return value
}

func main() {
	flag.Parse()
	switch {
	case *degree >= *nodes || *degree%2 != 0 || *degree < 2 || *bodyBytes < headBytes:
		log.Fatal("the degree must be even and under the number of nodes, and a body needs 16 bytes")
	case *role == "":
		isolate()
	case *role == "compare":
		raiseLoopback()
		*dir = must(os.MkdirTemp(*dir, "gossipsub"))
		defer os.RemoveAll(*dir)
		theirs, ours := measure("gossipsub"), measure("floodlight")
		fmt.Printf("floodlight uses %.2f of the CPU and %.2f of the bytes\n", ours.micros/theirs.micros, ours.bytes/theirs.bytes)
	default:
		runNode(protocols[*role], flag.Args())
	}
}

// self runs this program again with the same flags, and more.
func self(more ...string) *exec.Cmd {
	return exec.Command(must(os.Executable()), slices.Concat(os.Args[1:], more)...)
}

// isolate runs the comparison in a new network namespace, whose loopback carries nothing else.
func isolate() {
	cmd := self("-role", "compare")
	cmd.Stdout, cmd.Stderr = os.Stdout, os.Stderr
	cmd.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNET,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
		Pdeathsig:   syscall.SIGKILL,
	}
	must(0, cmd.Run())
}

func raiseLoopback() {
	socket, request := must(unix.Socket(unix.AF_INET, unix.SOCK_DGRAM, 0)), must(unix.NewIfreq("lo"))
	defer unix.Close(socket)
	request.SetUint16(unix.IFF_UP)
	must(0, unix.IoctlIfreq(socket, unix.SIOCSIFFLAGS, request))
}

// loopbackBytes includes every packet's headers, and TCP's acknowledgements.
func loopbackBytes() (bytes float64) {
	_, counters, _ := strings.Cut(string(must(os.ReadFile("/proc/net/dev"))), "lo:")
	must(fmt.Sscan(counters, &bytes))
	return bytes
}

// randomGraph lists each node's lower-numbered neighbours. It pairs link ends at random until no pair is
// a loop or a repeat.
func randomGraph(random *rand.Rand) [][]int {
	ends := make([]int, *nodes**degree)
	for i := range ends {
		ends[i] = i / *degree
	}
	for {
		random.Shuffle(len(ends), func(i, j int) { ends[i], ends[j] = ends[j], ends[i] })
		graph, simple := make([][]int, *nodes), true
		for pair := range slices.Chunk(ends, 2) {
			low, high := slices.Min(pair), slices.Max(pair)
			simple = simple && low != high && !slices.Contains(graph[high], low)
			graph[high] = append(graph[high], low)
		}
		if simple {
			return graph
		}
	}
}

type process struct {
	*meter.Process
	orders  io.Writer
	address string
}

// cost is for one delivery.
type cost struct{ micros, bytes float64 }

func messageCount() int { return int(period.Seconds() * float64(*rate)) }

func measure(protocol string) cost {
	random := rand.New(rand.NewPCG(*seed, 0))
	var mesh []process
	for _, neighbours := range randomGraph(random) {
		args := []string{"-role", protocol, "-dir", *dir}
		for _, i := range neighbours {
			args = append(args, mesh[i].address)
		}
		cmd := self(args...)
		orders := must(cmd.StdinPipe())
		p := must(meter.Start(cmd))
		defer p.Kill()
		mesh = append(mesh, process{p, orders, must(p.Await(addressPrefix))})
	}
	time.Sleep(settle)

	cpuBefore, _ := usage(mesh)
	bytesBefore, began := loopbackBytes(), time.Now()
	for number := range messageCount() {
		time.Sleep(time.Until(began.Add(time.Duration(number) * time.Second / time.Duration(*rate))))
		must(fmt.Fprintln(mesh[random.IntN(len(mesh))].orders, number))
	}
	time.Sleep(drain)
	cpu, peakMB := usage(mesh)
	bytes := loopbackBytes() - bytesBefore

	var all tally
	for _, p := range mesh {
		must(fmt.Fprintln(p.orders, reportOrder))
		var t tally
		must(fmt.Sscan(must(p.Await(tallyPrefix)), &t.links, &t.delivered, &t.bad, &t.p99))
		all = tally{all.links + t.links, all.delivered + t.delivered, all.bad + t.bad, max(all.p99, t.p99)}
	}
	c := cost{float64((cpu - cpuBefore).Microseconds()) / float64(all.delivered), bytes / float64(all.delivered)}
	fmt.Printf("%s: %d links, %d of %d deliveries, %d repeated or wrong; %.0f µs and %.0f bytes each; worst node's p99 %d ms and peak %.0f MB\n",
		protocol, all.links/2, all.delivered, len(mesh)*messageCount(), all.bad, c.micros, c.bytes, all.p99.Milliseconds(), peakMB)
	return c
}

func usage(mesh []process) (cpu time.Duration, peakMB float64) {
	for _, p := range mesh {
		u := must(p.Usage())
		cpu, peakMB = cpu+u.CPU, max(peakMB, u.PeakMB)
	}
	return cpu, peakMB
}
