//go:build full && linux

package backup_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestRootLeavesEveryFileToTheFoldersOwnerAfterARestoreThatWasCutShort(t *testing.T) {
	const service = 64123
	desk := newNode(t).start().work(1).stop()
	desk.put("trust/keys.txt", "county\n")
	spare := newNode(t).restore(desk.backUp()) // all of it root's, as when the owners were still to be changed
	must(0, os.Chown(spare.dir, service, service))
	desk.put("station/setting.json", "{}")
	spare.restore(desk.start().work(1).stop().backUp())
	must(0, filepath.Walk(spare.dir, func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Sys().(*syscall.Stat_t).Uid != service {
			t.Errorf("%s is root's", path)
		}
		return err
	}))
}

func TestARestoreFollowsALinkToAnotherDisk(t *testing.T) {
	other := must(os.MkdirTemp("/dev/shm", "floodlight-")) //nolint:usetesting // it must be on another file system
	defer os.RemoveAll(other)
	n := newNode(t).start().stop()
	must(0, os.Symlink(other, filepath.Join(n.dir, "trust")))
	n.put("trust/keys.txt", "county\n")
	data := n.backUp()
	n.put("trust/keys.txt", "county\nstranger\n")
	if _, err := n.tryRestore(data, false); err != nil || string(must(os.ReadFile(filepath.Join(other, "keys.txt")))) != "county\n" {
		t.Errorf("the list is not the backup's: %v", err)
	}
}
