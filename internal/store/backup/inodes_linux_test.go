package backup_test

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"floodlight.example/floodlight/internal/store/backup"
	"floodlight.example/floodlight/internal/store/vfs"
)

// withBadInodes cannot look at some of its files.
type withBadInodes struct {
	vfs.Folder
	bad vfs.Unlisted
}

func (f withBadInodes) List() (map[string]int64, error) {
	sizes, _ := f.Folder.List()
	maps.DeleteFunc(sizes, func(name string, _ int64) bool { return f.bad[name] != nil })
	return sizes, f.bad
}

// restoreBeside puts a folder in the place of each of some files, so that it can be neither read nor replaced.
func (n *node) restoreBeside(data []byte, patterns ...string) error {
	bad := vfs.Unlisted{}
	for _, pattern := range patterns {
		n.each(pattern, func(path string) error {
			bad[filepath.Base(path)] = syscall.EUCLEAN
			return errors.Join(os.Remove(path), os.MkdirAll(filepath.Join(path, "in the way"), 0o700))
		})
	}
	folder := must(vfs.Lock(n.dir))
	_, err := backup.RestoreIn(opened(data), n.t.Context(), withBadInodes{folder, bad}, n.dir, backup.Options{})
	for name := range bad { // as a check of the disk does
		must(0, os.RemoveAll(filepath.Join(n.dir, name)))
	}
	return errors.Join(err, folder.Close())
}

func TestARestoreWorksAroundBadInodes(t *testing.T) {
	n := newNode(t).start().work(3).stop()
	all, key := n.start().history(), n.Identity()
	must(0, n.restoreBeside(n.stop().backUp(), "log.*", "own.*", "spare.*", "sos.*", "keys.*", "head", "identity.spare", "senders"))
	if !n.start().hasOnce(all).stop().Identity().Equal(key) {
		t.Error("the node has another key")
	}
}

func TestARestoreThatNeedsANameWithABadInodeIsRefused(t *testing.T) {
	n := newNode(t).start().work(3).stop()
	if err := n.restoreBeside(n.backUp(), "identity*"); !errors.Is(err, backup.ErrUnread) {
		t.Errorf("it gives %v", err)
	}
}
