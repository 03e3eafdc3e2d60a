//go:build unix

package main

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"
)

func TestABackupNeverReplacesABetterOne(t *testing.T) {
	u := newUser(t)
	dir := filepath.Join(u.home, "floodlight/node")
	node, _ := u.startNode()
	u.run("backup", "early.zip")
	u.run("send", "only here")
	u.run("backup", "desk.zip")
	for _, name := range []string{"identity", "identity.spare"} {
		check(t, os.Truncate(filepath.Join(dir, name), 0))
	}
	u.fails(exitFailed, "it has the node's key", "backup", "--data", dir, "desk.zip")
	u.fails(exitFailed, "only messages and settings", "backup", "--data", dir, "keyless.zip")
	u.fails(exitFailed, "key are damaged", "restore", "--check", "keyless.zip")
	node.kill()

	check(t, os.RemoveAll(dir))
	node, _ = u.startNode()
	u.fails(exitFailed, "another key", "backup", "desk.zip")
	node.kill()

	u.run("restore", "early.zip")
	u.fails(exitFailed, "lacks 1 of them", "backup", "desk.zip")
	u.run("restore", "desk.zip")
	u.run("backup", "desk.zip")
}

func TestSettingsBecomeTheBackupsButForWhatWasRevoked(t *testing.T) {
	u := newUser(t)
	dir := filepath.Join(u.home, "floodlight/node")
	county, thief, later := strings.Repeat("aa", 32), strings.Repeat("bb", 32), strings.Repeat("cc", 32)
	trusts := func(folder, want string) {
		t.Helper()
		list := u.run("trust", "list", "--data", folder)
		for _, name := range []string{"County", "Thief", "Later"} {
			if strings.Contains(list, name) != strings.Contains(want, name) {
				t.Errorf("it should trust %q, and has %q", want, list)
			}
		}
	}
	node, _ := u.startNode()
	node.stop(syscall.SIGTERM)
	u.run("backup", "bare.zip")
	u.run("trust", "add", county, "County")
	u.run("backup", "monday.zip")
	u.run("trust", "add", thief, "Thief")
	token, changed := filepath.Join(dir, "https/desk.token"), "changed-since-the-backup\r\n"
	check(t, os.MkdirAll(filepath.Dir(token), 0o700))
	check(t, os.WriteFile(token, []byte("stolen-from-the-desk"), 0o600))
	u.run("backup", "tuesday.zip")

	u.run("restore", "--data", "spare", "monday.zip")
	u.run("restore", "--data", "spare", "tuesday.zip")
	trusts("spare", "County Thief")

	u.run("trust", "remove", thief)
	u.run("trust", "add", later, "Later")
	check(t, os.WriteFile(token, []byte(changed), 0o600))
	for _, file := range []string{token, filepath.Join(dir, "trust/keys.txt")} {
		check(t, os.Chtimes(file, time.Time{}, time.Now().Add(time.Minute)))
	}
	for range 2 {
		u.run("restore", "tuesday.zip")
		trusts(dir, "County")
		if got, _ := os.ReadFile(token); string(got) != changed {
			t.Errorf("the token is %q", got)
		}
	}
	u.run("restore", "bare.zip")
	trusts(dir, "")
	u.run("restore", "tuesday.zip")
	trusts(dir, "County")

	list := filepath.Join(dir, "trust/keys.txt")
	check(t, os.WriteFile(list, []byte(county+" County\nmistyped\n"), 0o600))
	check(t, os.Chtimes(list, time.Time{}, time.Now().Add(2*time.Minute)))
	check(t, os.Remove(filepath.Join(dir, "identity")))
	node, _ = u.startNode()
	node.stop(syscall.SIGTERM)
	u.run("restore", "tuesday.zip")
	trusts(dir, "County")
}

func TestABackupRemovesTheDraftOfOneThatWasKilled(t *testing.T) {
	u := newUser(t)
	node, _ := u.startNode()
	defer node.kill()
	for _, name := range []string{"desk.zip.123.new", "desk.zip.mine.new"} {
		check(t, os.WriteFile(filepath.Join(u.home, name), []byte("PK"), 0o600))
	}
	u.run("backup", "desk.zip")
	if left, _ := filepath.Glob(filepath.Join(u.home, "desk.zip.*")); len(left) != 1 || !strings.Contains(left[0], "mine") {
		t.Errorf("beside the backup are %v", left)
	}
}
