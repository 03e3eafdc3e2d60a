//go:build full && unix

package main

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	json "github.com/go-json-experiment/json/v1"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/lab/scenario"
)

// inOrder allows for the pauses that a busy machine adds.
func inOrder(got []string, want ...string) bool {
	for _, kind := range got {
		if len(want) > 0 && kind == want[0] {
			want = want[1:]
		}
	}
	return len(want) == 0
}

func TestDrillWithEveryFault(t *testing.T) {
	const yearS = 365 * 24 * 3600
	u := newUser(t)
	u.env = append(u.env, "FLOODLIGHT_TOKEN=the-token-of-her-own-node")
	at := func(s float64, phone int, kind scenario.FaultKind) scenario.Fault {
		return scenario.Fault{At: scenario.Seconds(s), Phone: phone, Kind: kind}
	}
	u.writeLine(6, 9*time.Second, 25*time.Second,
		scenario.Fault{Phone: 0, Kind: scenario.Clock, Value: -3 * yearS},
		at(2, 1, scenario.Pause), at(4, 1, scenario.Resume),
		at(3, 2, scenario.RadioOff), at(5, 2, scenario.RadioOn),
		at(0, 5, scenario.Crash), at(4, 5, scenario.Start),
		at(2, 3, scenario.Backup), at(14, 3, scenario.Crash), at(14, 3, scenario.Restore), at(15, 3, scenario.Start),
		at(14, 4, scenario.Crash), at(14, 4, scenario.Wipe), at(14, 4, scenario.Start))
	if verdict := u.run("drill", "line", "--out", "run", "--keep"); !strings.Contains(verdict, "with real time") {
		t.Errorf("the verdict does not say whether the run kept up:\n%s", verdict)
	} else if sheet, err := os.ReadFile(filepath.Join(u.home, "run", "time.md")); err != nil || !strings.Contains(verdict, string(sheet)) {
		t.Errorf("it does not say where the time went (%v):\n%s", err, verdict)
	}
	times := u.expectAllDelivered(6)
	first := u.rows("saves.csv")[0][6]
	if wiped, restored := times[[2]string{"4", first}], times[[2]string{"3", first}]; wiped != 2 || restored != 1 {
		t.Errorf("the first message came %d times to the wiped phone and %d to the restored one, want 2 and 1", wiped, restored)
	}
	for phone, want := range [][]string{
		{"clock"}, {"pause", "resume"}, {"radio_off", "radio_on"}, {"backup", "crash", "restore", "start"}, {"crash", "wipe", "start"}, {"crash", "start"},
	} {
		if got := u.struck(phone); !inOrder(got, want...) {
			t.Errorf("phone %d had the faults %v, want %v", phone, got, want)
		}
	}
	history := u.keptHistory(5)
	if i := slices.IndexFunc(history, func(e floodlight.Entry) bool { return e.ID.String() == first }); i < 0 {
		t.Errorf("the message from the phone with a wrong clock is not among the %d in history", len(history))
	} else if sent := history[i].Sent; time.Since(sent) < 2*yearS*time.Second {
		t.Errorf("the message from the phone with a wrong clock is dated %v, and was saved as %v", sent, u.rows("saves.csv")[0])
	}
}

// A drill that is behind time makes a later send just as close.
func TestDrillSetsAClockBeforeASendAtTheStart(t *testing.T) {
	const phones, wrongBy = 8, -time.Hour
	u := newUser(t)
	var faults []scenario.Fault
	for phone := range phones {
		faults = append(faults, scenario.Fault{Phone: phone, Kind: scenario.Clock, Value: wrongBy.Seconds()})
	}
	world := u.line(phones, 0, 3*time.Second, faults...)
	for phone := range phones {
		world.Sends = append(world.Sends, scenario.Send{Phone: phone, Kind: floodlight.KindSOS, Bytes: 300})
	}
	u.writeWorld(world)
	u.run("drill", "line", "--out", "run", "--keep")
	var dated int
	for phone := range phones {
		for _, e := range u.keptHistory(phone) {
			if dated++; time.Since(e.Sent) < -wrongBy {
				t.Errorf("phone %d has a message with the right time", phone)
			}
		}
	}
	if dated == 0 {
		t.Error("nothing was saved")
	}
}

// A node holds the lock on its folder for as long as its process lives.
func TestDrillLeavesNoProcess(t *testing.T) {
	for _, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGKILL} {
		t.Run(signal.String(), func(t *testing.T) {
			u := newUser(t)
			u.writeLine(3, time.Minute, time.Hour, scenario.Fault{At: time.Second, Phone: 1, Kind: scenario.Pause})
			drill := u.startDrill(" s of 3600", "--keep")
			check(t, drill.Process.Signal(signal))
			if err := drill.Wait(); signal == syscall.SIGINT && drill.ProcessState.ExitCode() != exitInterrupted {
				t.Errorf("Ctrl-C gave %v", err)
			}
			for _, dir := range u.folders("run/phones-*/[0-2]") {
				node, err := floodlight.Open(floodlight.Config{Dir: dir})
				for began := time.Now(); signal == syscall.SIGKILL && err != nil && time.Since(began) < patience; {
					time.Sleep(50 * time.Millisecond)
					node, err = floodlight.Open(floodlight.Config{Dir: dir})
				}
				check(t, err)
				check(t, node.Close())
			}
		})
	}
}

// latch stands between one machine's port and the others, and can stop all that passes without closing anything.
type latch struct {
	front, back string
	shut        atomic.Bool
}

// The kernel may give one of its own ports to another program before the drill has taken it, so these are below them.
var (
	firstPort  = 20_000 + rand.Int32N(10_000)
	portsGiven atomic.Int32
)

// unusedAddress never gives one twice. It tries each by calling it, since a child that is being started would keep a listener open.
func unusedAddress() string {
	for {
		address := fmt.Sprint("127.0.0.1:", firstPort+portsGiven.Add(1))
		taken, err := net.Dial("tcp", address)
		if err != nil {
			return address
		}
		taken.Close()
	}
}

func newGate(t *testing.T) *latch {
	front, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	t.Cleanup(func() { front.Close() })
	g := &latch{front: front.Addr().String(), back: unusedAddress()}
	go func() {
		for outer, err := front.Accept(); err == nil; outer, err = front.Accept() {
			inner, err := net.Dial("tcp", g.back)
			if err != nil {
				outer.Close()
				continue
			}
			go g.pass(inner, outer)
			go g.pass(outer, inner)
		}
	}()
	return g
}

func (g *latch) pass(to io.WriteCloser, from io.Reader) {
	defer to.Close()
	buffer := make([]byte, 1<<16)
	for {
		n, err := from.Read(buffer)
		for g.shut.Load() {
			time.Sleep(10 * time.Millisecond)
		}
		if _, failed := to.Write(buffer[:n]); err != nil || failed != nil {
			return
		}
	}
}

// Five machines in a row have two phones each. One is killed and rejoins, one freezes, and one is cut off.
func TestDrillOnSeveralMachines(t *testing.T) {
	u := newUser(t)
	u.writeLine(10, 12*time.Second, 30*time.Second)
	var gates []*latch
	var hosts []string
	for range 5 {
		gates = append(gates, newGate(t))
		hosts = append(hosts, gates[len(hosts)].front)
	}
	start := func(index int, text string) *exec.Cmd {
		return u.startDrill(text, "--hosts", strings.Join(hosts, ","), "--index", strconv.Itoa(index), "--listen", gates[index].back, "--speed", "1")
	}
	machines := []*exec.Cmd{start(0, "Waiting"), start(1, "Waiting"), start(2, "Waiting"), start(3, "Waiting")}
	u.writeOther()
	u.fails(exitFailed, "another scenario", "drill", "other", "--out", "other-run", "--hosts", strings.Join(hosts, ","), "--index", "4", "--listen", gates[4].back)
	machines = append(machines, start(4, " s of 30"))

	gates[4].shut.Store(true)
	check(t, errors.Join(machines[0].Process.Kill(), machines[2].Process.Signal(syscall.SIGSTOP)))
	_ = machines[0].Wait() // it was killed
	time.Sleep(5 * time.Second)
	gates[4].shut.Store(false)
	check(t, machines[2].Process.Signal(syscall.SIGCONT))
	machines[0] = start(0, "Joining")
	for _, machine := range machines {
		check(t, machine.Wait())
	}

	u.expectAllDelivered(10)
	cut := slices.Concat(u.struck(7), u.struck(8))
	if !inOrder(u.struck(1), "crash", "start") || !inOrder(u.struck(4), "pause", "resume") || !inOrder(cut, "radio_off", "radio_on") {
		t.Errorf("faults.csv does not say what happened: %v", u.rows("faults.csv"))
	}
	if slices.Contains(u.struck(9), "radio_off") {
		t.Error("a phone away from the cut was excused")
	}
}

// Machine 0 takes no phones and machine 1 times itself, which is far more than machine 2 claims.
// Machine 1 then loses its disk, and must learn the shares again and not take new ones.
func TestDrillSharesPhonesBySpeed(t *testing.T) {
	u := newUser(t)
	u.writeLine(4, 0, 12*time.Second)
	gates := []*latch{newGate(t), newGate(t), newGate(t)}
	start := func(index int, text string, flags ...string) *exec.Cmd {
		hosts := gates[0].front + "," + gates[1].front + "," + gates[2].front
		return u.startDrill(text, append(flags, "--hosts", hosts, "--index", strconv.Itoa(index), "--listen", gates[index].back)...)
	}
	machines := []*exec.Cmd{start(0, "Waiting", "--speed", "0"), start(2, "Waiting", "--speed", "1"), start(1, " s of 12")}
	check(t, machines[2].Process.Kill())
	_ = machines[2].Wait() // it was killed
	machines[2] = start(1, "Joining", "--speed", "0", "--data", "empty")
	for _, machine := range machines {
		check(t, machine.Wait())
	}
	text, err := os.ReadFile(filepath.Join(u.home, "run", "machines.json"))
	var figures []struct {
		Phones int `json:"phones"`
	}
	check(t, errors.Join(err, json.Unmarshal(text, &figures)))
	if got := fmt.Sprint(figures); got != "[{0} {3} {1}]" {
		t.Errorf("the machines had %s phones", got)
	}
}

func TestDrillThatIsOverIsNotRejoined(t *testing.T) {
	u := newUser(t)
	u.writeLine(2, 0, 12*time.Second)
	gates := []*latch{newGate(t), newGate(t)}
	flags := func(index int) []string {
		return []string{"--hosts", gates[0].front + "," + gates[1].front, "--index", strconv.Itoa(index), "--listen", gates[index].back, "--speed", "1", "--keep"}
	}
	for _, machine := range []*exec.Cmd{u.startDrill("Waiting", flags(0)...), u.startDrill("Waiting", flags(1)...)} {
		check(t, machine.Wait())
	}
	for index := range gates {
		u.fails(exitFailed, "from another drill", append([]string{"drill", "line", "--out", "run"}, flags(index)...)...)
	}
}

func TestDrillMistakes(t *testing.T) {
	u := newUser(t)
	drill := func(args ...string) []string { return append([]string{"drill", "line", "--out", "run"}, args...) }
	u.fails(exitUsage, "floodlight sim", drill("--protocol", "flood")...)
	u.fails(exitUsage, "no place in --hosts", drill("--hosts", "127.0.0.1:1,127.0.0.1:2", "--index", "2")...)
	u.fails(exitUsage, "a different host:port", drill("--hosts", "127.0.0.1:1,127.0.0.1:1")...)
	u.fails(exitUsage, "--speed must be", drill("--speed", "-1")...)
	u.fails(exitFailed, "only for nodes that", "node", "--radio", "drill")
}

func TestDemo(t *testing.T) {
	u := newUser(t)
	if testing.Short() {
		t.Skip("the demo runs in real time")
	}
	u.env = append(u.env, "TMPDIR="+u.home)
	demo := u.launch(u.command("demo"))
	skipTo := func(text string) []string {
		for demo.lines.Scan() {
			if strings.Contains(demo.lines.Text(), text) {
				return strings.Fields(demo.lines.Text())
			}
		}
		t.Fatalf("the demo never printed %q", text)
		return nil
	}
	skipTo("on 36 of 36 phones")
	words := skipTo(" send --api ")
	u.run("send", "--api", words[3], "--sos", "Need a boat")
	skipTo("Phone 35 saved an SOS: Need a boat")
	skipTo("on 36 of 36 phones")
	demo.stop(os.Interrupt)
	if left, _ := filepath.Glob(filepath.Join(u.home, "floodlight-demo-*")); len(left) > 0 {
		t.Errorf("the demo left %v", left)
	}
}
