package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

var deskKey, stolenKey = strings.Repeat("c0", 32), strings.Repeat("57", 32)

// trustingDesk makes a node's folder, and returns the path of its list, which has the county's key.
func (u *user) trustingDesk(folder string) (list string) {
	node, _ := u.startNode("--api", "127.0.0.1:0", "--data", folder)
	node.kill()
	u.run("trust", "add", "--data", folder, deskKey, "County")
	return filepath.Join(u.home, folder, "trust", "keys.txt")
}

func putList(t *testing.T, list, text string, date time.Time) {
	check(t, os.WriteFile(list, []byte(text), 0o600))
	check(t, os.Chtimes(list, time.Time{}, date))
}

// restoreKeepsStolenOut does that twice, as after a power cut.
func (u *user) restoreKeepsStolenOut(t *testing.T, args ...string) {
	t.Helper()
	for range 2 {
		u.run(append([]string{"restore", "--data", "spare", "copy.zip"}, args...)...)
		if list := u.run("trust", "list", "--data", "spare"); strings.Contains(list, "Stolen") || !strings.Contains(list, "County") {
			t.Fatalf("the spare trusts %q", list)
		}
	}
}

func TestASpareKeepsOutAKeyThatWasAddedAndRemovedByHand(t *testing.T) {
	t.Run("at the desk", func(t *testing.T) { addAndRemoveByHand(t, false) })
	t.Run("at both", func(t *testing.T) { addAndRemoveByHand(t, true) })
}

func addAndRemoveByHand(t *testing.T, addedAtBoth bool) {
	county, both := deskKey+" County\n", deskKey+" County\n"+stolenKey+" Stolen\n"
	u := newUser(t)
	list, spares := u.trustingDesk("desk"), filepath.Join(u.home, "spare", "trust", "keys.txt")
	if addedAtBoth {
		u.run("backup", "--data", "desk", "copy.zip")
		u.run("restore", "--data", "spare", "copy.zip")
		putList(t, spares, both, time.Now())
		node, _ := u.startNode("--api", "127.0.0.1:0", "--data", "spare")
		node.kill()
	}
	putList(t, list, both, time.Now())
	if u.run("backup", "--data", "desk", "copy.zip"); !addedAtBoth {
		u.run("restore", "--data", "spare", "copy.zip")
	}
	putList(t, spares, county, time.Now().Add(time.Minute))
	u.restoreKeepsStolenOut(t)
}

func TestAnotherNodesBackupBringsBackNoKeyThatTheFolderHasRemoved(t *testing.T) {
	u := newUser(t)
	u.trustingDesk("desk")
	spares := u.trustingDesk("spare")
	u.run("trust", "add", "--data", "desk", stolenKey, "Stolen")
	u.run("trust", "add", "--data", "desk", strings.Repeat("5e", 32), "Sheriff")
	u.run("trust", "add", "--data", "spare", stolenKey, "Stolen")
	u.run("backup", "--data", "desk", "copy.zip")
	u.run("trust", "remove", "--data", "spare", stolenKey)
	check(t, os.Chtimes(spares, time.Time{}, time.Now().Add(time.Minute)))
	if u.restoreKeepsStolenOut(t, "--other-node"); !strings.Contains(u.run("trust", "list", "--data", "spare"), "Sheriff") {
		t.Error("a key that the spare never had stays out")
	}
}

func TestAnOlderListThatIsPutBackWithItsDateRevokesNothing(t *testing.T) {
	u := newUser(t)
	list, older := u.trustingDesk("desk"), time.Now().Add(-24*time.Hour).Truncate(time.Second).Add(time.Second/2)
	putList(t, list, deskKey+" County\n", older)
	u.run("trust", "add", "--data", "desk", strings.Repeat("5e", 32), "Sheriff")
	u.run("backup", "--data", "desk", "copy.zip")
	putList(t, list, deskKey+" County\n", older)
	if u.run("restore", "--data", "desk", "copy.zip"); !strings.Contains(u.run("trust", "list", "--data", "desk"), "Sheriff") {
		t.Error("the backup's later key stays out")
	}
}
