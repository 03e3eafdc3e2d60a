//go:build full

package main

import (
	"errors"
	"strings"
	"testing"

	"floodlight.example/floodlight/internal/support/knownbug"
)

func TestKnownBugTwoNodesThatAFollowerSawShareALedger(t *testing.T) {
	u := newUser(t)
	var follower *process
	for _, folder := range []string{"a", "b"} {
		node, _ := u.startNode("--data", folder)
		if follower == nil {
			follower = u.start("inbox", "--follow")
		}
		u.run("send", "--sos", "from "+folder)
		if follower.expect("from " + folder); folder == "a" {
			node.kill()
		}
	}
	u.startNode("--data", "a", "--api", "unix:a.sock")
	var symptom error
	if said, _ := u.command("inbox", "--api", "unix:a.sock").CombinedOutput(); strings.Contains(string(said), "is reading this inbox") {
		symptom = errors.New("the follower of one node keeps the other's inbox from being read")
	}
	knownbug.Shows(t, symptom)
}
