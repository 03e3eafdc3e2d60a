package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"floodlight.example/floodlight/internal/dispatch/call"
)

func TestAFollowerKeepsItsLedgerAcrossAWipe(t *testing.T) {
	u := newUser(t)
	node, _ := u.startNode("--data", "lost")
	follower := u.start("inbox", "--follow")
	u.run("send", "--sos", "before")
	follower.expect("before")
	node.kill()
	u.startNode("--data", "empty")
	u.run("send", "--sos", "after")
	follower.expect("after")
	var ledgers []string
	check(t, filepath.WalkDir(u.home, func(path string, file os.DirEntry, err error) error {
		if err == nil && filepath.Base(filepath.Dir(path)) == "inbox" && !strings.Contains(file.Name(), ".") {
			ledgers = append(ledgers, file.Name())
		}
		return nil
	}))
	if len(ledgers) != 1 {
		t.Errorf("what it has printed is spread over the ledgers %q", ledgers)
	}
}

func TestPracticeAndAReopeningArePrintedAsSuch(t *testing.T) {
	for want, body := range map[string]call.Body{
		"PRACTICE": {Text: "Two on the roof", Exercise: call.NewExerciseID()},
		"reopen:":  {Act: call.Withdraw, Reopen: true, Call: [16]byte{1}, Seq: 1},
	} {
		if got := describeBody(call.Parse(body.Encode())); !strings.Contains(got, want) {
			t.Errorf("it prints %q, without %q", got, want)
		}
	}
}
