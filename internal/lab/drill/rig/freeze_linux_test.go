package rig

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
)

func TestFrozenProcessHasStopped(t *testing.T) {
	n := &Node{cmd: exec.CommandContext(t.Context(), "sh", "-c", "while :; do :; done")}
	if err := n.cmd.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = n.cmd.Wait() })
	for try := range 200 {
		n.freeze(true)
		if status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", n.cmd.Process.Pid)); !strings.Contains(strings.ToUpper(string(status)), "STATE:\tT") {
			t.Fatalf("at try %d it still runs: %v\n%.80s", try, err, status)
		}
		n.freeze(false)
	}
}
