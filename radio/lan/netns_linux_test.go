//go:build full

package lan

import (
	"bufio"
	"context"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	json "github.com/go-json-experiment/json/v1"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/radio"
	"floodlight.example/floodlight/radio/radiotest"
)

// Discovery is tested only in network namespaces, so that no beacon reaches a real network. The test
// binary runs itself there, with this variable set.
const insideVariable = "FLOODLIGHT_TEST_NAMESPACE"

func ip(t *testing.T, format string, args ...any) {
	t.Helper()
	words := strings.Fields(fmt.Sprintf(format, args...))
	if out, err := exec.Command("ip", words...).CombinedOutput(); err != nil {
		t.Fatalf("ip %v: %v: %s", words, err, out)
	}
}

func newNamespace(t *testing.T, suffix string) string {
	t.Helper()
	if _, err := exec.LookPath("ip"); err != nil || os.Geteuid() != 0 {
		t.Fatal("network namespaces need root, and the ip command of iproute2")
	}
	if testing.Short() {
		t.Skip("discovery takes many seconds")
	}
	name := fmt.Sprintf("floodlight-%d-%s", os.Getpid(), suffix)
	if out, err := exec.Command("ip", "netns", "add", name).CombinedOutput(); err != nil {
		t.Fatalf("this machine allows no network namespaces: %v: %s", err, out)
	}
	t.Cleanup(func() { ip(t, "netns delete %s", name) })
	ip(t, "-n %s link set lo up", name)
	return name
}

func inside(t *testing.T, namespace, tests string) *exec.Cmd {
	cmd := exec.CommandContext(t.Context(), "ip", "netns", "exec", namespace, must(os.Executable()), "-test.v", "-test.run", tests)
	cmd.Env = append(os.Environ(), insideVariable+"="+t.TempDir())
	return cmd
}

// Two radios with the default Config, on a machine that has no network at all.
func TestDiscoveryOnOneMachine(t *testing.T) {
	t.Parallel()
	if os.Getenv(insideVariable) == "" {
		out, err := inside(t, newNamespace(t, "one"), "^"+t.Name()+"$/Restart|^"+t.Name()+"$/Silence").CombinedOutput()
		if err != nil || strings.Count(string(out), "--- PASS") != 3 {
			t.Fatalf("%v\n%s", err, out)
		}
		return
	}
	radiotest.Run(t, func(t *testing.T) radiotest.Pair {
		phone := func(dir string) func() radio.Radio {
			return func() radio.Radio { return must(New(Config{Dir: dir})) }
		}
		ip(t, "link set lo up")
		return radiotest.Pair{A: phone(t.TempDir()), B: phone(t.TempDir()), Silence: func() { ip(t, "link set lo down") }}
	})
}

// withholdAnswers lets no datagram leave a machine for a radio's own port.
func withholdAnswers(t *testing.T, namespace string) {
	ip(t, "-n %s -6 rule add ipproto udp dport %d blackhole", namespace, DefaultPort)
}

func TestRadioIsFoundThoughTheBeaconPortIsTaken(t *testing.T) {
	t.Parallel()
	here, there := newNamespace(t, "deaf"), newNamespace(t, "hearing")
	ip(t, "-n %s link add eth0 up type veth peer name eth0 netns %s", here, there)
	ip(t, "-n %s link set eth0 up", there)
	withholdAnswers(t, there)
	deaf := startLaptop(t, here, `"TakeBeaconPort": true`)
	deaf.awaitText("cannot listen for beacons")
	fmt.Fprintln(deaf.input, "on the roof")
	startLaptop(t, there, "").await("got on the roof")
}

// The one that hears cannot dial, so only one that has learnt of it can make the link.
func TestRadioThatHearsNoGroupFindsItsNeighbour(t *testing.T) {
	t.Parallel()
	here, there := newNamespace(t, "asking"), newNamespace(t, "answering")
	ip(t, "-n %s link add eth0 up type veth peer name eth0 netns %s", here, there)
	ip(t, "-n %s link set eth0 up", there)
	ip(t, "-n %s -6 rule add ipproto tcp dport %d blackhole", there, DefaultPort)
	deaf := startLaptop(t, here, `"TakeBeaconPort": true`)
	fmt.Fprintln(deaf.input, "on the roof")
	startLaptop(t, there, "").await("got on the roof")
}

// TestLaptop is a node for other tests. It sends each line of its input, and prints its log, each message
// and each change in its number of links. Its argument is fields of its Config, as JSON.
func TestLaptop(t *testing.T) {
	dir := os.Getenv(insideVariable)
	if dir == "" {
		t.Skip("other tests run this")
	}
	cfg := struct {
		Config
		TakeBeaconPort bool // as another program might, in both versions of IP
		OnBattery      bool
		FixedSegments  bool // as on a system that cannot make them smaller
	}{Config: Config{Dir: dir, Logger: slog.New(slog.NewTextHandler(os.Stdout, nil))}}
	must(0, json.Unmarshal([]byte("{"+flag.Arg(0)+"}"), &cfg))
	if cfg.TakeBeaconPort {
		defer must(net.ListenUDP("udp", &net.UDPAddr{Port: int(group4.Port())})).Close()
	}
	cfg.Battery = func() bool { return cfg.OnBattery }
	if cfg.FixedSegments {
		attempts = attemptsAtOneSize
	}
	node := must(floodlight.Open(floodlight.Config{Dir: dir, Radio: must(New(cfg.Config))}))
	defer node.Close()
	go func() {
		for entry, err := range node.Follow(context.Background(), floodlight.Start) {
			if err != nil {
				return
			}
			fmt.Printf("got %s\n", entry.Body)
		}
	}()
	go func() {
		for last := 0; ; time.Sleep(20 * time.Millisecond) {
			if links := len(node.Status().Links); links != last {
				fmt.Printf("links %d\n", links)
				last = links
			}
		}
	}()
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		must(node.Send(t.Context(), floodlight.KindSOS, lines.Bytes(), ""))
	}
}

type laptop struct {
	t     *testing.T
	input io.Writer
	mu    sync.Mutex
	said  strings.Builder
}

func startLaptop(t *testing.T, namespace, config string) *laptop {
	cmd := inside(t, namespace, "^TestLaptop$")
	cmd.Args = append(cmd.Args, config)
	l := &laptop{t: t, input: must(cmd.StdinPipe())}
	cmd.Stdout, cmd.Stderr = l, l
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = cmd.Wait() }) // the end of the test's context kills it
	return l
}

func (l *laptop) Write(text []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.said.Write(text)
}

func (l *laptop) await(line string) {
	l.t.Helper()
	l.awaitText(line + "\n")
}

func (l *laptop) awaitText(text string) {
	l.t.Helper()
	for deadline := time.Now().Add(2 * patience); ; time.Sleep(20 * time.Millisecond) {
		l.mu.Lock()
		said := l.said.String()
		l.mu.Unlock()
		if strings.Contains(said, text) {
			return
		}
		if time.Now().After(deadline) {
			l.t.Fatalf("waited for %q, and the node said:\n%s", text, said)
		}
	}
}

// Four machines in a line, on three segments with no routes between them. The cables are plugged in
// after the nodes have started.
func TestThreeHops(t *testing.T) {
	t.Parallel()
	var machines []string
	var nodes []*laptop
	for i := range 4 {
		machines = append(machines, newNamespace(t, fmt.Sprint(i)))
		nodes = append(nodes, startLaptop(t, machines[i], ""))
		fmt.Fprintf(nodes[i].input, "hello from %d\n", i)
		nodes[i].await(fmt.Sprintf("got hello from %d", i))
	}
	plug := func(segment int) {
		ip(t, "-n %s link add right type veth peer name left netns %s", machines[segment], machines[segment+1])
		for side, device := range []string{"right", "left"} {
			ip(t, "-n %s address add 10.0.%d.%d/24 dev %s", machines[segment+side], segment, side+1, device)
			ip(t, "-n %s link set %s up", machines[segment+side], device)
		}
	}
	for segment := range 3 {
		plug(segment)
	}
	first, last := nodes[0], nodes[3]
	last.await("got hello from 0")
	first.await("got hello from 3")
	fmt.Fprintln(first.input, "on the roof")
	last.await("got on the roof")

	ip(t, "-n %s link delete right", machines[2])
	last.await("links 0")
	fmt.Fprintln(last.input, "sent while cut off")
	plug(2)
	first.await("got sent while cut off")

	for i, most := range []int{1, 2, 2, 1} {
		nodes[i].mu.Lock()
		if strings.Contains(nodes[i].said.String(), fmt.Sprintf("links %d\n", most+1)) {
			t.Errorf("node %d had more links than neighbours", i)
		}
		nodes[i].mu.Unlock()
	}
}
