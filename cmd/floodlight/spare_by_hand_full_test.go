//go:build full

package main

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/support/knownbug"
)

func TestKnownBugASpareTrustsAgainAKeyThatWasAddedAndRemovedByHand(t *testing.T) {
	u := newUser(t)
	node, address := u.startNode("--api", "127.0.0.1:0", "--data", "desk")
	u.run("trust", "add", "--data", "desk", "--file", u.write("county.txt", u.run("trust", "key", "County", "--api", address)))
	node.kill()
	list := func(folder string) string { return filepath.Join(u.home, folder, "trust", "keys.txt") }
	county, err := os.ReadFile(list("desk"))
	check(t, err)
	node, address = u.startNode("--api", "127.0.0.1:0", "--data", "thief")
	stolen := u.run("trust", "key", "Stolen", "--api", address)
	node.kill()
	check(t, os.WriteFile(list("desk"), []byte(string(county)+stolen+"\n"), 0o600))
	u.run("backup", "--data", "desk", "copy.zip")
	u.run("restore", "--data", "spare", "copy.zip")
	check(t, os.WriteFile(list("spare"), county, 0o600))
	check(t, os.Chtimes(list("spare"), time.Time{}, time.Now().Add(time.Minute)))
	u.run("restore", "--data", "spare", "copy.zip")
	var symptom error
	if strings.Contains(u.run("trust", "list", "--data", "spare"), "Stolen") {
		symptom = errors.New("the removed key is trusted again")
	}
	knownbug.Shows(t, symptom)
}
