//go:build unix

package main

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/dispatch/trust"
)

// stoppedDesk returns the folder of a node that trusts two keys, and the second of them.
func (u *user) stoppedDesk() (dir, stolen string) {
	node, _ := u.startNode()
	node.stop(syscall.SIGTERM)
	stolen = strings.Repeat("bb", 32)
	u.run("trust", "add", strings.Repeat("aa", 32), "County")
	u.run("trust", "add", stolen, "Thief")
	return filepath.Join(u.home, "floodlight/node"), stolen
}

func dateAhead(t *testing.T, path string, by time.Duration) {
	check(t, os.Chtimes(path, time.Time{}, time.Now().Add(by)))
}

func (u *user) distrustsTheThief() {
	u.t.Helper()
	if list := u.run("trust", "list"); strings.Contains(list, "Thief") || !strings.Contains(list, "County") {
		u.t.Errorf("it trusts %q", list)
	}
}

func TestARestoreDoesNotBringBackADeletedToken(t *testing.T) {
	u := newUser(t)
	dir, _ := u.stoppedDesk()
	token := filepath.Join(dir, "https/desk.token")
	check(t, os.MkdirAll(filepath.Dir(token), 0o700))
	check(t, os.WriteFile(token, []byte("stolen-from-the-desk"), 0o600))
	u.run("backup", "desk.zip")
	check(t, os.Remove(token))
	dateAhead(t, filepath.Dir(token), time.Minute)
	_, said := u.exits(0, "restore", "desk.zip")
	if _, err := os.Stat(token); !errors.Is(err, fs.ErrNotExist) || !strings.Contains(said, "desk.token") {
		t.Errorf("the token's file gives %v, and the command said %q", err, said)
	}

	check(t, os.Mkdir(filepath.Join(dir, "https/restore.new"), 0o700)) // as a restore leaves it that is cut short
	dateAhead(t, filepath.Dir(token), time.Minute)
	u.run("restore", "desk.zip")
	_, err := os.Stat(token)
	check(t, err)
}

func TestAnEditorsLockStopsNoBackupAndRevivesNoKey(t *testing.T) {
	u := newUser(t)
	dir, stolen := u.stoppedDesk()
	check(t, os.Symlink("root@desk.123", filepath.Join(dir, "trust/.#keys.txt")))
	u.run("backup", "desk.zip")
	check(t, os.Symlink("/a disk that is away", filepath.Join(dir, "trust/away")))
	u.fails(exitFailed, "trust/away is a link to nothing", "backup", "desk.zip")
	u.run("trust", "remove", stolen)
	dateAhead(t, filepath.Join(dir, "trust/keys.txt"), time.Minute)
	u.run("restore", "desk.zip")
	u.distrustsTheThief()
}

func TestRestoresInAnyOrderReviveNoKey(t *testing.T) {
	u := newUser(t)
	dir, stolen := u.stoppedDesk()
	u.run("backup", "monday.zip")
	u.run("trust", "add", strings.Repeat("cc", 32), "Fire")
	u.run("backup", "tuesday.zip")
	u.run("trust", "remove", stolen)
	dateAhead(t, filepath.Join(dir, "trust/keys.txt"), time.Minute)
	for _, day := range []string{"monday", "tuesday", "monday", "tuesday"} {
		u.run("restore", day+".zip")
		u.distrustsTheThief()
	}
}

func TestAClockThatIsSetBackHidesNoRemovalFromARestore(t *testing.T) {
	u := newUser(t)
	dir, stolen := u.stoppedDesk()
	dateAhead(t, filepath.Join(dir, "trust/keys.txt"), time.Hour)
	u.run("backup", "desk.zip")
	dateBackup(t, filepath.Join(u.home, "desk.zip"), time.Now().Add(2*time.Hour))
	u.run("trust", "remove", stolen)
	u.run("restore", "desk.zip")
	u.distrustsTheThief()
}

// dateBackup changes the time in the archive's comment, which no check covers.
func dateBackup(t *testing.T, path string, made time.Time) {
	data, err := os.ReadFile(path)
	check(t, err)
	const mark = "Floodlight backup, "
	copy(data[bytes.LastIndex(data, []byte(mark))+len(mark):], made.UTC().Format(time.RFC3339))
	check(t, os.WriteFile(path, data, 0o600))
}

func TestASpareTakesAKeyThatItHasNeverHad(t *testing.T) {
	u := newUser(t)
	county, thief, later := strings.Repeat("aa", 32), strings.Repeat("bb", 32), strings.Repeat("cc", 32)
	node, _ := u.startNode()
	node.stop(syscall.SIGTERM)
	u.run("trust", "add", county, "County")
	u.run("trust", "add", thief, "Thief")
	u.run("backup", "monday.zip")
	u.run("restore", "--data", "spare", "monday.zip")
	u.run("trust", "add", later, "Later")
	u.run("backup", "tuesday.zip")
	u.run("trust", "remove", "--data", "spare", thief)
	check(t, os.Chtimes(filepath.Join(u.home, "spare/trust/keys.txt"), time.Time{}, time.Now().Add(time.Minute)))
	for range 2 {
		u.run("restore", "--data", "spare", "tuesday.zip")
		if list := u.run("trust", "list", "--data", "spare"); !strings.Contains(list, "Later") || strings.Contains(list, "Thief") {
			t.Errorf("it trusts %q", list)
		}
	}
}

func TestALineThatStillBeginsWithItsKeyIsNoRemoval(t *testing.T) {
	county, slip, thief := strings.Repeat("aa", 32), strings.Repeat("bb", 32), strings.Repeat("cc", 32)
	had := revoker(func(trust.Key) bool { return true })
	backedUp := county + " County\n" + slip + " Slip\n" + thief + " Thief\n"
	kept, revoked := had.revoke("trust/keys.txt", []byte(backedUp), []byte(county+" County\n"+slip+"i Slip\n# "+thief+" Thief\n"))
	if len(revoked) != 1 || string(kept) != county+" County\n"+slip+" Slip\n" {
		t.Errorf("it keeps %q", kept)
	}
}
