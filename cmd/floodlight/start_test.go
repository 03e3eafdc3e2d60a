package main

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"
)

func TestAMapThatHasGoneBadStopsNoStart(t *testing.T) {
	u := newUser(t)
	whole, err := os.ReadFile("../../internal/web/basemap/testdata/valley.pmtiles")
	check(t, err)
	args := []string{"--data", "data", "--map", u.write("county.pmtiles", string(whole[:500]))}
	u.fails(exitFailed, "--map", append([]string{"node", "--radio", "none"}, args...)...)
	node, _ := u.startNode("--data", "data")
	node.kill()

	u.startNode(args...)
	u.run("send", "roof")
	u.shows("roof", "history")
}

func TestRootDoesNotRunTheNodeOfAnotherUser(t *testing.T) {
	u := newUser(t)
	node, _ := u.startNode("--data", "data")
	node.stop(os.Interrupt)
	data := filepath.Join(u.home, "data")
	if os.Chown(data, 4321, 4321) == nil { // as root alone can
		node, _ = u.startNode("--data", "data") // on a volume that is another's, with files of its own
		node.stop(os.Interrupt)
		check(t, filepath.WalkDir(data, func(path string, _ fs.DirEntry, _ error) error { return os.Lchown(path, 4321, 4321) }))
		u.fails(exitFailed, "sudo -u", "node", "--radio", "none", "--data", "data")
	}
}

func TestARestoreDoesNotChangeWhetherRootMayRunTheNode(t *testing.T) {
	u := newUser(t)
	node, _ := u.startNode("--data", "data")
	node.stop(os.Interrupt)
	u.run("backup", "--data", "data", "desk.zip")
	data, volume := filepath.Join(u.home, "data"), filepath.Join(u.home, "volume")
	check(t, os.Mkdir(volume, 0o700))
	if os.Chown(volume, 4321, 4321) == nil { // as root alone can
		u.run("restore", "--data", "volume", "desk.zip")
		node, _ = u.startNode("--data", "volume")
		node.stop(os.Interrupt)

		check(t, filepath.WalkDir(data, func(path string, _ fs.DirEntry, _ error) error { return os.Lchown(path, 4321, 4321) }))
		u.run("restore", "--data", "data", "desk.zip")
		u.fails(exitFailed, "sudo -u", "node", "--radio", "none", "--data", "data")
	}
}
