//go:build unix

// Package rig runs real node processes on a simulated radio, and does to them what a scenario's faults say.
package rig

import (
	"bufio"
	"context"
	"fmt"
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

	"floodlight.example/floodlight/internal/lab/drill/live"
)

// niceness puts nodes behind the radio and the applications, whose lateness would bend every figure.
const niceness = 10

// Rig is what one machine's nodes have in common.
type Rig struct {
	Air *live.Air
	// Dir holds each phone's data folder, backup and log.
	Dir string
	// Command starts a node, once --data, --api and --radio are added.
	Command []string

	started sync.Map // of *Node
}

// Node is one process, from its start until Kill.
type Node struct {
	air     *live.Air
	phone   int
	cmd     *exec.Cmd
	killed  atomic.Bool
	paused  bool
	threads Threads // see Rig.Threads

	ready  chan struct{}
	addr   string
	exited chan struct{}
}

// Start starts a phone's node and switches its radio on. If the process ends before Kill, died is called.
func (r *Rig) Start(phone int, maxBytes int64, died func(error)) (*Node, error) {
	log, err := os.OpenFile(r.path(phone, ".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	pipes, err := r.Air.Plug(phone)
	if err != nil {
		return nil, err
	}
	for _, pipe := range pipes {
		defer pipe.Close()
	}
	args := slices.Concat(r.Command[1:], []string{"--data", r.Folder(phone), "--api", "127.0.0.1:0", "--radio", "drill"})
	if maxBytes > 0 {
		args = append(args, "--max-bytes", fmt.Sprint(maxBytes))
	}
	cmd := exec.Command(r.Command[0], args...)
	// A scheduler for every core, in each of hundreds of processes, would spend the machine on looking for work.
	// The user's settings, such as a token, are for a node of her own.
	cmd.Env = slices.DeleteFunc(append([]string{"GOMAXPROCS=1"}, os.Environ()...), func(setting string) bool {
		return strings.HasPrefix(setting, "FLOODLIGHT_")
	})
	cmd.Stderr, cmd.ExtraFiles, cmd.SysProcAttr = log, pipes, orphanProof()
	stdout, err := cmd.StdoutPipe()
	if err == nil {
		err = startPacked(cmd)
	}
	if err != nil {
		r.Air.Unplug(phone)
		return nil, fmt.Errorf("starting phone %d: %w", phone, err)
	}
	_ = syscall.Setpriority(syscall.PRIO_PGRP, cmd.Process.Pid, niceness) // without it, the run only reports more lateness
	n := &Node{air: r.Air, phone: phone, cmd: cmd, ready: make(chan struct{}), exited: make(chan struct{})}
	r.started.Store(n, nil)
	go func() {
		n.listen(bufio.NewScanner(stdout))
		_ = cmd.Wait() // ProcessState says how it ended
		if !n.killed.Load() {
			died(fmt.Errorf("the node of phone %d ended by itself (%v): %s", phone, cmd.ProcessState, r.lastWords(phone)))
		}
		close(n.exited)
	}()
	return n, nil
}

// listen reads the node's output to its end, so that no thread has to wait for the process.
func (n *Node) listen(lines *bufio.Scanner) {
	for lines.Scan() {
		if addr, ok := strings.CutPrefix(lines.Text(), "listening on "); ok && n.addr == "" {
			n.addr = addr
			close(n.ready)
		}
	}
}

// Log is all that a phone's nodes have logged.
func (r *Rig) Log(phone int) string {
	log, _ := os.ReadFile(r.path(phone, ".log")) // one that never ran has none
	return string(log)
}

func (r *Rig) lastWords(phone int) string {
	const mostBytes = 2000
	words := r.Log(phone)
	if at := strings.LastIndex(words, "panic: "); at >= 0 {
		words = words[at:min(at+mostBytes, len(words))]
	}
	return strings.TrimSpace(words[max(len(words)-mostBytes, 0):])
}

func (r *Rig) path(phone int, suffix string) string {
	return filepath.Join(r.Dir, strconv.Itoa(phone)+suffix)
}

// Ready waits until the node serves its API, and returns the address.
func (n *Node) Ready(ctx context.Context) (string, error) {
	select {
	case <-n.ready:
		return n.addr, nil
	case <-n.exited:
		return "", fmt.Errorf("the node of phone %d ended before it was ready", n.phone)
	case <-ctx.Done():
		return "", context.Cause(ctx)
	}
}

// SetPaused freezes the process and its radio, or lets them go on.
func (n *Node) SetPaused(paused bool) {
	n.paused = paused
	n.air.SetPaused(n.phone, paused)
	n.freeze(paused)
}

func (n *Node) freeze(frozen bool) {
	signal := syscall.SIGCONT
	if frozen {
		signal = syscall.SIGSTOP
	}
	if n.cmd.Process.Signal(signal) == nil && frozen { // a process that has ended is reported as that
		awaitStop(n.cmd.Process.Pid)
	}
}

// Cost is what a process used.
type Cost struct {
	CPU           time.Duration
	ResidentBytes int64
}

// Kill ends the process with no warning, and switches its radio off.
func (n *Node) Kill() Cost {
	cost := Cost{ResidentBytes: peakResidentBytes(n.cmd.Process.Pid)}
	n.killed.Store(true)
	_ = n.cmd.Process.Kill() // it may have ended already
	n.air.Unplug(n.phone)
	<-n.exited
	cost.CPU = n.cmd.ProcessState.UserTime() + n.cmd.ProcessState.SystemTime()
	return cost
}
