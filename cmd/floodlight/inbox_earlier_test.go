package main

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"floodlight.example/floodlight/client"
)

func TestAFolderWithSeveralEarlierKeysGoesOnFromTheLedgerThatWasLastWritten(t *testing.T) {
	for _, earlier := range [][]string{{"01", "02"}, {"02", "01"}} {
		dir := t.TempDir()
		for i, key := range []string{"01", "02"} {
			path, err := usualLedger(dir, "", "", client.Status{Identity: key}, nil)
			check(t, err)
			check(t, os.WriteFile(path, []byte(key), 0o600))
			check(t, os.Chtimes(path, time.Time{}, time.Now().Add(time.Duration(i-2)*time.Hour)))
		}
		now, err := usualLedger(dir, "", "", client.Status{Identity: "03", Earlier: earlier}, nil)
		check(t, err)
		if has, err := os.ReadFile(now); string(has) != "02" {
			t.Errorf("after %v it has the ledger of %q (%v)", earlier, has, err)
		}
	}
}

func TestAStandInThatTakesItsKeyBackRepeatsNothing(t *testing.T) {
	u := newUser(t)
	run := func(folder string, do func()) {
		node, _ := u.startNode("--data", folder)
		do()
		node.stop(os.Interrupt)
	}
	printsOnly := func(text string) func() {
		return func() {
			u.run("send", text)
			if printed := u.run("inbox", "--json"); strings.Count(printed, `"id"`) != 1 || !strings.Contains(printed, text) {
				t.Fatalf("after %q it has printed\n%s", text, printed)
			}
		}
	}
	run("desk", func() {})
	run("spare", printsOnly("as itself"))
	u.run("backup", "--data", "desk", "desk.zip")
	u.run("backup", "--data", "spare", "spare.zip")
	for round := range 2 {
		u.run("restore", "--data", "spare", "--other-node", "desk.zip")
		run("spare", printsOnly(fmt.Sprint("as the desk ", round)))
		u.run("restore", "--data", "spare", "--other-node", "spare.zip")
		run("spare", printsOnly(fmt.Sprint("as itself again ", round)))
	}
}
