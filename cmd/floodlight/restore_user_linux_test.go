//go:build full

package main

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestARestoreWritesOverNoMessagesThatItMayNotRead(t *testing.T) {
	u := newUser(t)
	hers, err := os.MkdirTemp("", "floodlight-") //nolint:usetesting // another user must reach it
	check(t, err)
	defer os.RemoveAll(hers)
	dir, file := filepath.Join(hers, "data"), filepath.Join(hers, "desk.zip")
	node, _ := u.startNode("--data", dir)
	u.run("send", "--sos", "before the backup")
	u.run("backup", "--data", dir, file)
	u.run("send", "--sos", "after it")
	node.kill()
	names, _ := filepath.Glob(filepath.Join(dir, "*"))
	for _, path := range append(names, hers, dir, file) {
		if name := filepath.Base(path); !strings.HasPrefix(name, "log.") && !strings.HasPrefix(name, "own.") {
			err = errors.Join(err, os.Chown(path, 65534, 65534))
		}
	}
	check(t, err)
	said, err := u.asNobody("restore", "--data", dir, file).CombinedOutput()
	u.startNode("--data", dir)
	if history := u.run("history"); !strings.Contains(history, "after it") || err == nil || !strings.Contains(string(said), "sudo") {
		t.Errorf("the restore gave %v and %q, and history is %q", err, said, history)
	}
}
