package main

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"
)

func TestASparesOwnListShowsNothingThatTheDeskHasRemoved(t *testing.T) {
	u := newUser(t)
	trust := func(dir, digits, name string, in time.Duration) {
		u.run("trust", "add", "--data", dir, strings.Repeat(digits, 32), name)
		check(t, os.Chtimes(filepath.Join(dir, "trust/keys.txt"), time.Time{}, time.Now().Add(in)))
	}
	dir := filepath.Join(u.home, "floodlight/node")
	anew := func() {
		check(t, os.RemoveAll(dir))
		node, _ := u.startNode()
		node.stop(syscall.SIGTERM)
	}
	anew()
	u.run("backup", "bare.zip")
	trust(dir, "aa", "County", -time.Hour)
	u.run("backup", "monday.zip")
	trust(dir, "bb", "Sheriff", -time.Minute)
	u.run("backup", "tuesday.zip")
	trust(dir, "cc", "Fire", time.Hour)
	u.run("backup", "wednesday.zip")

	for _, backups := range [][]string{{"bare.zip", "monday.zip"}, {"wednesday.zip", "tuesday.zip", "monday.zip"}} {
		anew()
		trust(dir, "dd", "Trial", time.Hour)
		for _, name := range backups {
			u.run("restore", name)
		}
		if list := u.run("trust", "list"); !strings.Contains(list, "County") {
			t.Errorf("after %v, it trusts %q", backups, list)
		}
	}
}
