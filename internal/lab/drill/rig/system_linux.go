package rig

import (
	"fmt"
	"os"
	"strings"
	"syscall"
)

// orphanProof has the kernel kill a node when the drill dies. A group of its own keeps the terminal's Ctrl-C from it.
func orphanProof() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

// peakResidentBytes does not use rusage, whose peak includes the drill's own memory from before the exec.
func peakResidentBytes(pid int) int64 {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid)) // a process that has ended counts as zero
	_, line, _ := strings.Cut(string(status), "VmHWM:")
	var kibibytes int64
	_, _ = fmt.Sscan(line, &kibibytes)
	return kibibytes << 10
}
