//go:build linux

// Package meter starts the processes of a benchmark, and reads their costs from the kernel, so that
// every contender is counted in the same way and none counts itself.
package meter

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Process is a running program.
type Process struct {
	cmd   *exec.Cmd
	lines *bufio.Scanner
}

// Start starts a process that dies with the benchmark. By default its errors go to the benchmark's.
func Start(cmd *exec.Cmd) (*Process, error) {
	out, err := cmd.StdoutPipe()
	if err != nil {
		return nil, err
	}
	cmd.Stderr, cmd.SysProcAttr = cmp.Or[io.Writer](cmd.Stderr, os.Stderr), &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return &Process{cmd, bufio.NewScanner(out)}, cmd.Start()
}

// Await reads the output up to a line with this prefix, and returns the rest of that line.
func (p *Process) Await(prefix string) (string, error) {
	for p.lines.Scan() {
		if rest, ok := strings.CutPrefix(p.lines.Text(), prefix); ok {
			return rest, nil
		}
	}
	return "", fmt.Errorf("%s ended before it printed %q", p.cmd, prefix)
}

// Kill ends the process with no warning.
func (p *Process) Kill() {
	_ = p.cmd.Process.Kill() // it may have ended already
	_ = p.cmd.Wait()         // which says only that it was killed
}

// Usage is a process's totals since its start, and its memory now.
type Usage struct {
	CPU                time.Duration
	Switches, WakeUps  int64 // off a core: all, and those to sleep
	ResidentMB, PeakMB float64
}

// Usage reads the process's costs.
func (p *Process) Usage() (Usage, error) { return usageOf(p.cmd.Process.Pid) }

// Children reads the costs of each of the process's children, by process id.
func (p *Process) Children() map[int]Usage {
	children := map[int]Usage{}
	stats, _ := filepath.Glob("/proc/[0-9]*/stat") // the pattern is well formed
	for _, path := range stats {
		stat, _ := os.ReadFile(path) // a process that has just ended is nobody's child
		var pid, parent int
		var state string
		_, _ = fmt.Sscan(string(stat), &pid)
		_, _ = fmt.Sscan(string(stat[bytes.LastIndexByte(stat, ')')+1:]), &state, &parent)
		if parent != p.cmd.Process.Pid {
			continue
		}
		if usage, err := usageOf(pid); err == nil {
			children[pid] = usage
		}
	}
	return children
}

// Wait waits for the process to end by itself.
func (p *Process) Wait() error {
	for p.lines.Scan() {
	}
	return p.cmd.Wait()
}

func usageOf(pid int) (Usage, error) {
	var cpu unix.Timespec
	cpuErr := unix.ClockGettime(int32(^pid<<3|2), &cpu) // the id that clock_getcpuclockid gives
	status, statusErr := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	u := Usage{
		CPU:        time.Duration(cpu.Nano()),
		ResidentMB: float64(field(status, "VmRSS")) * 1024 / 1e6, PeakMB: float64(field(status, "VmHWM")) * 1024 / 1e6,
	}
	threads, threadsErr := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", pid))
	for _, thread := range threads {
		status, _ := os.ReadFile(thread) // a thread that has just ended counts as zero
		slept := field(status, "voluntary_ctxt_switches")
		u.WakeUps += slept
		u.Switches += slept + field(status, "nonvoluntary_ctxt_switches")
	}
	return u, errors.Join(cpuErr, statusErr, threadsErr)
}

// Since is what was used after an earlier reading.
func (u Usage) Since(before Usage) Usage {
	u.CPU -= before.CPU
	u.Switches -= before.Switches
	u.WakeUps -= before.WakeUps
	return u
}

func field(status []byte, name string) (value int64) {
	_, rest, _ := strings.Cut(string(status), "\n"+name+":")
	_, _ = fmt.Sscan(rest, &value) // an absent field is zero
	return value
}

// Build compiles this checkout's floodlight program into a folder, and returns its path.
func Build(dir string) (string, error) {
	program := filepath.Join(dir, "floodlight")
	build := exec.Command("go", "build", "-o", program, "floodlight.example/floodlight/cmd/floodlight")
	build.Stderr = os.Stderr
	return program, build.Run()
}

// Node is a `floodlight node` process that listens only on loopback.
type Node struct {
	*Process
	API, Radio string
}

// StartNode waits until the node is ready.
func StartNode(binary, folder string, flags ...string) (n Node, err error) {
	args := []string{"node", "--data", folder, "--api", "127.0.0.1:0", "--listen", "127.0.0.1:0", "--no-discovery"}
	if n.Process, err = Start(exec.Command(binary, append(args, flags...)...)); err != nil {
		return n, err
	}
	if n.API, err = n.Await("listening on "); err == nil {
		n.Radio, err = n.Await("its radio is on ")
	}
	return n, err
}
