//go:build unix

package rig

import (
	"fmt"
	"os"
	"path/filepath"
	"time"
)

// Threads is the time that the threads of some nodes have had a core, and have waited for one. Only Linux tells.
type Threads struct{ Computing, Ready time.Duration }

// Threads sums those of every node that the rig has started. One that has ended counts as it was last seen.
// Only one goroutine may call it.
func (r *Rig) Threads() (sum Threads) {
	r.started.Range(func(key, _ any) bool {
		n, _ := key.(*Node)
		select {
		case <-n.exited:
		default:
			now := readThreads(n.cmd.Process.Pid)
			n.threads = Threads{max(n.threads.Computing, now.Computing), max(n.threads.Ready, now.Ready)}
		}
		sum.Computing, sum.Ready = sum.Computing+n.threads.Computing, sum.Ready+n.threads.Ready
		return true
	})
	return sum
}

func readThreads(pid int) (sum Threads) {
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", pid)) // the pattern is sound
	for _, path := range paths {
		var thread Threads
		text, _ := os.ReadFile(path) // one that has just ended counts as zero
		_, _ = fmt.Sscan(string(text), &thread.Computing, &thread.Ready)
		sum.Computing, sum.Ready = sum.Computing+thread.Computing, sum.Ready+thread.Ready
	}
	return sum
}
