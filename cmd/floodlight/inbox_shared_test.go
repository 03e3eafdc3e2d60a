package main

import (
	"strings"
	"testing"
)

func TestTwoNodesThatAFollowerSawCanBeReadAtOnce(t *testing.T) {
	u := newUser(t)
	node, _ := u.startNode("--data", "a")
	follower := u.start("inbox", "--follow")
	u.run("send", "--sos", "first at a")
	follower.expect("first at a")
	node.kill()
	u.startNode("--data", "b")
	u.run("send", "--sos", "first at b")
	follower.expect("first at b")

	u.startNode("--data", "a", "--api", "unix:a.sock")
	for _, text := range []string{"second", "third"} {
		u.run("send", "--api", "unix:a.sock", "--sos", text+" at a")
		if got := u.run("inbox", "--api", "unix:a.sock"); !strings.Contains(got, text+" at a") || strings.Contains(got, "\n") {
			t.Errorf("it printed %q", got)
		}
		u.fails(exitFailed, "is reading this inbox", "inbox", "--api", "unix:./api.sock")
		u.run("send", "--sos", text+" at b")
		follower.expect(text + " at b")
	}
}
