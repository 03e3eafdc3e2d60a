package main

import (
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

func TestStopOnADiskThatTakesNoWritesSucceeds(t *testing.T) {
	u := newUser(t)
	node, _ := u.startNode()
	u.run("send", "before")
	check(t, unix.Prlimit(node.cmd.Process.Pid, unix.RLIMIT_FSIZE, &unix.Rlimit{}, nil))
	u.exits(exitFailed, "send", "--sos", "refused")
	node.stop(syscall.SIGTERM)
	u.startNode()
	u.shows("before", "history")
}
