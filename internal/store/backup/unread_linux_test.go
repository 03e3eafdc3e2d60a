package backup_test

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"floodlight.example/floodlight/internal/store/backup"
)

// hide makes some files fail at each read, though they can be opened, and returns what ends that.
func (n *node) hide(pattern string) (mend func()) {
	away := n.t.TempDir()
	n.each(pattern, func(path string) error {
		must(0, os.Rename(path, filepath.Join(away, filepath.Base(path))))
		return os.Symlink("/proc/self/mem", path) // whose first page is never mapped
	})
	return func() {
		n.each(pattern, func(path string) error {
			if _, err := os.Readlink(path); err != nil {
				return nil //nolint:nilerr // it has been written over
			}
			return os.Rename(filepath.Join(away, filepath.Base(path)), path)
		})
	}
}

func TestAKeyThatCannotBeReadIsNotTakenForLost(t *testing.T) {
	n, other := newNode(t).start().work(2).stop(), newNode(t).start().stop().backUp()
	key, mends := n.Identity(), []func(){n.hide("identity*"), n.hide("head"), n.hide("format")}
	_, err := n.tryRestore(other, false)
	for _, mend := range mends {
		mend()
	}
	if kept := n.start().stop().Identity().Equal(key); err == nil || !kept {
		t.Errorf("another node's backup gave %v, and the key is kept: %v", err, kept)
	}
}

func TestAListThatCannotBeReadIsSetAsideAndRevokesNothing(t *testing.T) {
	n := newNode(t).start().stop()
	n.put("trust/keys.txt", "county")
	archive := opened(n.backUp())
	n.hide("trust/keys.txt")
	done := must(archive.Restore(t.Context(), n.dir, backup.Options{Revoke: func(_ string, _, later []byte) ([]byte, []string) {
		return later, []string{"all"}
	}}))
	list, _ := os.ReadFile(filepath.Join(n.dir, "trust/keys.txt"))
	if _, err := os.Readlink(filepath.Join(n.dir, done.SetAside["trust/keys.txt"])); err != nil || string(list) != "county" || len(done.Revoked) > 0 {
		t.Errorf("the list is %q, and the result %+v", list, done)
	}
}

// failingStick stops giving a backup's bytes when it is told to.
type failingStick struct {
	*bytes.Reader
	fails bool
}

func (s *failingStick) ReadAt(b []byte, at int64) (int, error) {
	if s.fails {
		return 0, &fs.PathError{Op: "read", Path: "stick", Err: syscall.EIO}
	}
	return s.Reader.ReadAt(b, at)
}

func TestABackupThatCannotBeReadIsNotReplaced(t *testing.T) {
	n := newNode(t).start().stop()
	worse := opened(n.backUp())
	stick := &failingStick{Reader: bytes.NewReader(n.start().work(2).stop().backUp())}
	better := must(backup.Open(stick, stick.Size()))
	stick.fails = true
	if err := worse.MayReplace(better); err == nil || !strings.Contains(err.Error(), "cannot be read") {
		t.Errorf("it gives %v", err)
	}
}

func TestARestoreKeepsTheNamesThatARetryMayHave(t *testing.T) {
	n := newNode(t).start().stop()
	data := n.backUp()
	n.put("station/names.json", `["Church"]`)
	if n.restore(data).files()["station/names.json"] != `["Church"]` {
		t.Error("they are gone")
	}
}

func TestAFileWithABadInodeCostsABackupOnlyItself(t *testing.T) {
	n := newNode(t).start().work(2).stop()
	n.each("log.*", func(path string) error {
		must(0, os.Remove(path))
		return os.Symlink(path, path) // which fails at stat
	})
	var data bytes.Buffer
	made, err := backup.Write(t.Context(), &data, n.dir)
	if err != nil || len(made.Unread) == 0 {
		t.Fatalf("it gives %+v and %v", made, err)
	}
	newNode(t).restore(data.Bytes()).start().hasOnce(n.own).stop()
}
