//go:build full

package main

import (
	"strings"
	"testing"
	"time"
)

func TestEndWithdrawsAnExerciseThatHasRunOutOnlyByTheDesksClock(t *testing.T) {
	u := newUser(t)
	_, address := u.startNode("--api", "127.0.0.1:0")
	u.run("trust", "add", "--file", u.write("county.txt", u.run("trust", "key", "County EOC", "--api", address)))
	u.run("exercise", "start", "--for", "10s", "--api", address)
	time.Sleep(11 * time.Second)
	for _, step := range []struct {
		flag      string
		withdrawn int
	}{{"--dry-run", 0}, {"--yes", 1}, {"--yes", 1}} {
		u.run("exercise", "end", step.flag, "--api", address)
		if said := u.run("history", "--api", address); strings.Count(said, "The exercise has ended.") != step.withdrawn {
			t.Errorf("after an end with %s, the node has said:\n%s", step.flag, said)
		}
	}
}
