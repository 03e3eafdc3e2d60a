package main

import (
	"os"
	"strings"
	"testing"
	"time"
)

func TestAKeyThatOnlyAnotherNodesBackupLackedComesBackWithTheFoldersOwn(t *testing.T) {
	u := newUser(t)
	list := u.trustingDesk("desk")
	u.run("trust", "add", "--data", "desk", stolenKey, "Stolen")
	u.run("trust", "add", "--data", "desk", strings.Repeat("5e", 32), "Sheriff")
	check(t, os.Chtimes(list, time.Time{}, time.Now().Add(-time.Hour)))
	u.run("backup", "--data", "desk", "desk.zip")
	u.run("trust", "remove", "--data", "desk", stolenKey)
	u.trustingDesk("shelter")
	u.run("backup", "--data", "shelter", "shelter.zip")
	u.run("restore", "--data", "desk", "--other-node", "shelter.zip")
	for range 2 {
		u.run("restore", "--data", "desk", "--other-node", "desk.zip")
		if list := u.run("trust", "list", "--data", "desk"); !strings.Contains(list, "Sheriff") || strings.Contains(list, "Stolen") {
			t.Fatalf("the desk trusts %q", list)
		}
	}
}
