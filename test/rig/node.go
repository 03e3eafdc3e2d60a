//go:build unix

package rig

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"floodlight.example/floodlight/test/record"
)

// A node is a data folder, the process that runs on it from time to time, and its clients' memory.
type node struct {
	mesh     *mesh
	index    int
	dir      string
	flags    []string
	maxLinks int
	quota    int  // --max-bytes, or 0
	disk     int  // counts the times that the folder was tampered with
	earlier  bool // it runs the earlier release
	oldData  bool // its folder was of an earlier format

	running atomic.Pointer[process]
	forget  atomic.Bool // asks for a new application
	dozing  atomic.Bool // the application and the feed's follower ask for nothing
	blind   atomic.Bool // the viewer does not come back once its stream ends
	crowded atomic.Bool // so an idle connection may be closed at any moment
	feed    follower
	// Every request holds calls until it is recorded, so that no answer of a process that has
	// ended is recorded after what was then done to its folder.
	calls sync.RWMutex

	mu       sync.Mutex
	streamed map[string]bool // by the viewer, from this disk
	have     map[string]bool // by the application, ever
	keyed    []draft         // the latest sends with a key
	called   []string        // the ids of the latest SOS sent here
	own      []ownSOS        // that the viewer has been shown, on this disk
	state    record.State
}

// A process is one life of a node.
type process struct {
	cmd    *exec.Cmd
	api    string
	door   string // the address for residents
	passed int    // how many of own it has shown as passed
	radio  netip.AddrPort
	origin string
	disk   int
	signal atomic.Int32 // that was sent to end it
	ended  chan struct{}
}

func (n *node) note(op record.Op) { n.mesh.note(record.Event{Op: op, Node: n.index}) }

// start runs the node, and reads its whole history before anything else can be done to it.
func (n *node) start() {
	if n.mesh.ctx.Err() != nil {
		return
	}
	n.noteStart()
	n.trustOffice()
	p, err := n.launch()
	if err != nil {
		n.mesh.fail(fmt.Errorf("node %d did not start: %w", n.index, err))
		return
	}
	n.running.Store(p)
	n.readHistory(p)
}

func (n *node) noteStart() {
	n.mesh.note(record.Event{Op: record.Start, Node: n.index, MaxLinks: n.maxLinks, Quota: n.quota, Earlier: n.earlier})
}

func (n *node) program() string {
	if n.earlier {
		return n.mesh.earlier
	}
	return n.mesh.binary
}

// launch runs a process until it answers.
func (n *node) launch() (*process, error) {
	p, output, err := n.spawn()
	if err != nil {
		return nil, err
	}
	err = p.readAddresses(output, slices.Contains(n.flags, "--https"))
	go func() { _, _ = io.Copy(io.Discard, output) }() // the log has it
	if err != nil {
		return nil, fmt.Errorf("%w: see %s.log", err, n.dir)
	}
	state, err := n.readStatus(p)
	p.origin = short(state.Identity)
	return p, err
}

// spawn begins a process, whose output the caller must read to its end.
func (n *node) spawn() (*process, io.Reader, error) {
	args := append([]string{
		"node", "--data", n.dir, "--api", "127.0.0.1:0", "--listen", "127.0.0.1:0", "--no-discovery",
		"--max-links", strconv.Itoa(n.maxLinks),
	}, n.flags...)
	if n.quota != 0 {
		args = append(args, "--max-bytes", strconv.Itoa(n.quota))
	}
	log, err := os.OpenFile(n.dir+".log", os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err != nil {
		return nil, nil, err
	}
	output, input := io.Pipe()
	p := &process{cmd: exec.CommandContext(n.mesh.ctx, n.program(), args...), disk: n.disk, ended: make(chan struct{})}
	p.cmd.Env = []string{"GOTRACEBACK=all"} // and none of the user's FLOODLIGHT_ settings
	p.cmd.Stdout = io.MultiWriter(log, input)
	p.cmd.Stderr = p.cmd.Stdout
	if err := p.cmd.Start(); err != nil {
		return nil, nil, errors.Join(err, log.Close())
	}
	n.mesh.tasks.Go(func() {
		n.noteExit(p, p.cmd.Wait())
		input.Close()
		log.Close()
		close(p.ended)
	})
	return p, output, nil
}

func (p *process) readAddresses(output io.Reader, shelter bool) (err error) {
	for lines := bufio.NewScanner(output); lines.Scan(); {
		if api, ok := strings.CutPrefix(lines.Text(), "listening on "); ok {
			p.api = api
		}
		if radio, ok := strings.CutPrefix(lines.Text(), "its radio is on "); ok {
			p.radio, err = netip.ParseAddrPort(radio)
		}
		if door, ok := strings.CutPrefix(lines.Text(), "residents' page is at "); ok {
			p.door = strings.TrimSuffix(door, "/")
		}
		if err != nil || p.radio.IsValid() && (p.door != "" || !shelter) {
			return err
		}
	}
	return errors.New("it ended before it printed its addresses")
}

func (n *node) noteExit(p *process, err error) {
	e := record.Event{Op: record.Exit, Node: n.index}
	switch signal := syscall.Signal(p.signal.Load()); {
	case n.mesh.ctx.Err() != nil:
		return
	case signal == 0:
		e.Err = fmt.Sprintf("ended by itself: %v", err)
	case signal == syscall.SIGTERM && err != nil:
		e.Err = fmt.Sprintf("after SIGTERM: %v", err)
	}
	e.FolderBytes, e.Exposed = n.inspect()
	n.mesh.note(e)
}

// inspect measures a stopped node's folder, and lists the files that are open to others than their owner.
func (n *node) inspect() (size int, exposed []string) {
	err := filepath.WalkDir(n.dir, func(_ string, file fs.DirEntry, err error) error {
		if err != nil || file.IsDir() {
			return err
		}
		if info, statErr := file.Info(); statErr == nil { // or a node that was being paused has just removed it
			if size += int(info.Size()); info.Mode()&0o077 != 0 {
				exposed = append(exposed, file.Name())
			}
		}
		return nil
	})
	if err != nil {
		n.mesh.fail(err)
	}
	return size, exposed
}

// stop ends the process, and waits until its last answers are recorded.
func (n *node) stop(signal syscall.Signal) {
	if p := n.running.Load(); p != nil {
		n.end(p, signal)
	}
}

func (n *node) end(p *process, signal syscall.Signal) {
	n.mesh.note(record.Event{Op: record.Kill, Node: n.index, Gently: signal == syscall.SIGTERM})
	p.signal.Store(int32(signal))
	_ = p.cmd.Process.Signal(signal) // if it has ended already, the record says so
	n.running.Store(nil)
	select {
	case <-p.ended:
	case <-time.After(patience):
		n.mesh.fail(fmt.Errorf("node %d ignored %v", n.index, signal))
	}
	n.calls.Lock()
	defer n.calls.Unlock()
	n.mu.Lock()
	defer n.mu.Unlock()
	n.state = record.State{CatchingUp: true}
}

// call runs one exchange with the node, or waits a moment if it is down.
func (n *node) call(exchange func(*process)) {
	n.calls.RLock()
	p := n.running.Load()
	if p != nil {
		exchange(p)
	}
	n.calls.RUnlock()
	if p == nil {
		sleep(n.mesh.ctx, 10*time.Millisecond)
	}
}
