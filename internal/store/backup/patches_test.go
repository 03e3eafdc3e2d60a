package backup_test

import (
	"archive/zip"
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/store"
	"floodlight.example/floodlight/internal/store/backup"
	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/vfs"
)

// crowded is a folder in which, once it is full, only the files that are written in place can be opened for writing.
type crowded struct {
	vfs.Folder
	full *atomic.Bool
}

func (c crowded) Open(name string) (vfs.File, error) {
	if c.full.Load() && name != format.ReserveName && name != format.SpareHeadName {
		return nil, syscall.ENOSPC
	}
	return c.Folder.Open(name)
}

func (c crowded) Free() (int64, bool) {
	if c.full.Load() {
		return 0, true
	}
	return 1e9, true
}

// park starts the node on a full disk, where it saves an SOS.
func (n *node) park() *message.Message {
	full := new(atomic.Bool)
	full.Store(true)
	n.Store = must(store.OpenFolder(crowded{must(vfs.Lock(n.dir)), full}, store.Options{MaxBytes: n.limit}))
	m := must(message.Sign(n.Identity(), message.Draft{Kind: message.SOS, Body: []byte("help")}))
	must(0, n.Append(m))
	err := n.BeginSync()()
	n.EndSync(must(err, err))
	return m
}

func TestRestoreSeesThatAFolderHasSentAnSOSThatIsOnlyInTheReserve(t *testing.T) {
	n := newNode(t)
	n.limit = 50e6
	n.start().Maintain()
	n.stop().park()
	if _, err := n.stop().tryRestore(newNode(t).start().stop().backUp(), false); !errors.Is(err, backup.ErrOtherNode) {
		t.Errorf("another node's backup gave %v", err)
	}
}

func TestBackupHasTheSOSThatAreOnlyInTheReserve(t *testing.T) {
	n := newNode(t)
	n.limit = 50e6
	m := n.start().work(2).stop().park()
	defer n.stop()

	var archive bytes.Buffer
	must(backup.Write(t.Context(), &archive, n.dir))
	copied := newNode(t)
	for _, f := range must(zip.NewReader(bytes.NewReader(archive.Bytes()), int64(archive.Len()))).File {
		must(0, os.WriteFile(filepath.Join(copied.dir, f.Name), must(io.ReadAll(must(f.Open()))), 0o600))
	}
	if _, version, _ := format.ParseSmall(must(os.ReadFile(filepath.Join(copied.dir, format.SpareHeadName))), format.HeadMagic); version != format.Version {
		t.Errorf("the backup has version %d", version)
	}
	copied.start()
	defer copied.stop()
	if !copied.Holds(m.Key) || copied.Mark().Forgotten() || copied.End() != n.End() {
		t.Errorf("the backup has %+v, with %+v", copied.Stats(), copied.Mark())
	}
}
