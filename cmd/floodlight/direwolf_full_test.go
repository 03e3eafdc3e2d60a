//go:build full && linux

package main

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/client"
	"floodlight.example/floodlight/internal/dispatch/call"
)

// The modems' sound is 16 bits at this rate, and passes a tick at a time.
const (
	sampleRate = 24_000
	soundTick  = 20 * time.Millisecond
	tickBytes  = 2 * sampleRate / int(time.Second/soundTick)
)

// direWolf is a real modem, whose speaker is a pipe and whose microphone is its standard input.
type direWolf struct {
	address    string
	microphone io.Writer

	mu      sync.Mutex
	unheard []byte
	grew    bool
}

func startDireWolf(t *testing.T, sign string) *direWolf {
	if _, err := exec.LookPath("direwolf"); err != nil && os.Getenv("CI") == "" {
		t.Skip(err)
	}
	dir, d := t.TempDir(), &direWolf{}
	number := 0
	for d.address == "" { // it takes no port 0, and those from 32768 on may be given to others meanwhile
		number = 20_000 + rand.IntN(10_000)
		if free, err := net.Listen("tcp", fmt.Sprint(":", number)); err == nil {
			d.address = fmt.Sprint("127.0.0.1:", number)
			free.Close()
		}
	}
	check(t, syscall.Mkfifo(filepath.Join(dir, "sound"), 0o600))
	speaker, err := os.OpenFile(filepath.Join(dir, "sound"), os.O_RDWR, 0)
	check(t, err)
	check(t, os.WriteFile(filepath.Join(dir, "alsa.conf"), []byte(`pcm.speaker { type file; slave.pcm { type null }; file "sound"; format "raw" }`), 0o600))
	check(t, os.WriteFile(filepath.Join(dir, "direwolf.conf"),
		fmt.Appendf(nil, "ADEVICE stdin speaker\nARATE %d\nMYCALL %s\nMODEM 1200\nAGWPORT 0\nKISSPORT %d\n", sampleRate, sign, number), 0o600))
	cmd := exec.CommandContext(t.Context(), "direwolf", "-t", "0", "-c", "direwolf.conf")
	var log bytes.Buffer
	cmd.Dir, cmd.Env, cmd.Stdout, cmd.Stderr = dir, append(os.Environ(), "ALSA_CONFIG_PATH="+filepath.Join(dir, "alsa.conf")), &log, &log
	d.microphone, err = cmd.StdinPipe()
	check(t, err)
	check(t, cmd.Start())
	t.Cleanup(func() {
		if _ = cmd.Wait(); t.Failed() { // it has been killed
			t.Logf("%s printed %q", sign, log.Bytes()[max(0, log.Len()-4000):])
		}
		speaker.Close()
	})
	go func() { _, _ = io.Copy(d, speaker) }() // until it is closed
	return d
}

// Write takes its sound, which comes much faster than it plays.
func (d *direWolf) Write(sound []byte) (int, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.unheard, d.grew = append(d.unheard, sound...), true
	return len(sound), nil
}

// play returns a tick of its sound, and false if that is silence. It returns nil while the modem is still making the tick.
func (d *direWolf) play() (sound []byte, sending bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	grew := d.grew
	if d.grew = false; grew && len(d.unheard) < tickBytes {
		return nil, true
	}
	sound = make([]byte, tickBytes)
	n := copy(sound, d.unheard[:len(d.unheard)&^1])
	d.unheard = d.unheard[n:]
	return sound, n > 0
}

// joinByAir lets each modem hear the other while it is not sending itself. It returns the air's clock, which
// counts the sound that has passed, and so stops while the machine has no time for the test.
func joinByAir(t *testing.T, a, b *direWolf) (clock func() time.Duration) {
	var ticks atomic.Int64
	go func() {
		for ticker := time.Tick(soundTick); t.Context().Err() == nil; ticks.Add(1) {
			<-ticker
			fromA, aSends := a.play()
			fromB, bSends := b.play()
			if aSends && bSends {
				clear(fromA)
				clear(fromB)
			}
			_, _ = a.microphone.Write(fromB) // a modem that has gone fails the test by itself
			_, _ = b.microphone.Write(fromA)
		}
	}()
	return func() time.Duration { return time.Duration(ticks.Load()) * soundTick }
}

// meshNode is a real node, linked over loopback.
type meshNode struct {
	*client.Client
	*process
	api, radio string
}

func (u *user) startLinked(name string, args ...string) meshNode {
	n := meshNode{api: "unix:" + filepath.Join(u.home, name)}
	n.process, _ = u.startNode(append(args, "--data", name+".data", "--api", n.api, "--radio", "lan", "--listen", "127.0.0.1:0", "--no-discovery")...)
	n.expect("node ")
	n.radio = strings.TrimPrefix(n.expect("its radio is on "), "its radio is on ")
	var err error
	n.Client, err = client.New(n.api, "")
	check(u.t, err)
	return n
}

func TestTwoMeshesShareOnlyTwoDireWolfModems(t *testing.T) {
	u, ctx := newUser(t), t.Context()
	here, there := startDireWolf(t, "N0CALL-1"), startDireWolf(t, "N0CALL-2")
	clock := joinByAir(t, here, there)
	caller, desk := u.startLinked("caller"), u.startLinked("desk")
	near := u.startLinked("near", "--peer", caller.radio, "--gateway", "kiss:"+here.address, "--gateway-call-sign", "N0CALL-1")
	startFar := func() meshNode {
		return u.startLinked("far", "--peer", desk.radio, "--gateway", "kiss:"+there.address, "--gateway-call-sign", "N0CALL-2")
	}
	far := startFar()
	key := u.run("trust", "key", "County EOC", "--api", desk.api)
	check(t, os.WriteFile(filepath.Join(u.home, "county.txt"), []byte(key), 0o600))
	for _, name := range []string{"caller", "desk"} {
		u.run("trust", "add", "--file", "county.txt", "--data", name+".data")
	}
	for _, n := range []meshNode{caller, desk} {
		go func() { // 50 status a second in each mesh
			for ticker := time.Tick(20 * time.Millisecond); ctx.Err() == nil; <-ticker {
				_, _ = n.Send(ctx, floodlight.KindStatus, []byte("Chatter on "+n.api), "") // a busy mesh may refuse it
			}
		}()
	}
	crew, err := desk.SignOn(ctx, client.SignOn{Name: "Boat 7", Device: "boat"})
	check(t, err)
	u.says("hears N0CALL-2", "status", "--api", near.api)
	u.says("hears N0CALL-1", "status", "--api", far.api)

	// within waits until a node has a call in some state, and returns how long that took on the air.
	within := func(n meshNode, id floodlight.ID, is func(client.Group) bool) time.Duration {
		began := clock()
		for got, err := n.Group(ctx, id.String()); err != nil || !is(got); got, err = n.Group(ctx, id.String()) {
			if time.Sleep(100 * time.Millisecond); clock()-began > 3*patience {
				t.Fatalf("%s has %+v: %v", n.api, got, err)
			}
		}
		return clock() - began
	}
	held := func(client.Group) bool { return true }
	assigned := func(g client.Group) bool { return len(g.Assignments) == 1 && g.Assignments[0].Name == "Boat 7" }
	callFor := func(text string) floodlight.ID {
		id, err := caller.CallForHelp(ctx, client.Intent{Text: text, Name: "Ann", People: 2, At: &call.Position{Lat: 38.31415, Lon: -76.42177}}, "")
		check(t, err)
		return id
	}
	assign := func(id floodlight.ID) {
		_, err := desk.Act(ctx, id, client.Intent{Act: call.Assign, Crew: crew.ID}, "")
		check(t, err)
	}

	first := callFor("Two on the roof, and the water is at the eaves")
	out := within(desk, first, held)
	assign(first)
	back := within(caller, first, assigned)

	second := callFor("Our neighbour is in her attic")
	within(desk, second, held)
	far.kill()
	assign(second)
	third := callFor("A car is in the creek")
	startFar()
	afterKill := within(desk, third, held) + within(caller, second, assigned)
	if t.Logf("the call took %v, its assignment %v, and both after the kill %v", out, back, afterKill); max(out, back) > time.Minute {
		t.Error("that is over a minute")
	}
	history := u.run("history", "--api", desk.api)
	if strings.Count(history, "at the eaves") != 1 || strings.Contains(history, "Chatter on "+caller.api) || !strings.Contains(history, "Chatter on "+desk.api) {
		t.Errorf("the desk has the first call %d times, or the wrong status", strings.Count(history, "at the eaves"))
	}
}
