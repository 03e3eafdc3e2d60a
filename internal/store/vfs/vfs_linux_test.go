package vfs

import (
	"errors"
	"os"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestFreeSpaceIsCountedInFragments(t *testing.T) {
	for system, stat := range map[string]unix.Statfs_t{
		"ext4": {Bavail: 10_000, Bsize: 4096, Frsize: 4096}, "virtiofs": {Bavail: 10_000, Bsize: 1 << 20, Frsize: 4096},
		"one that gives no fragment size": {Bavail: 10_000, Bsize: 4096},
	} {
		if got := freeBytes(&stat); got != 40_960_000 {
			t.Errorf("%s has %d bytes free", system, got)
		}
	}
}

func TestFolderThatCannotBeSyncedIsNoError(t *testing.T) {
	const dir = "/proc/self" // whose file system has no sync for folders
	f, err := os.Open(dir)
	if err != nil {
		t.Skip(err)
	}
	defer f.Close()
	if err := f.Sync(); !errors.Is(err, syscall.EINVAL) {
		t.Skipf("a sync of %s gives %v", dir, err)
	}
	if err := SyncDir(dir); err != nil {
		t.Error(err)
	}
	if err := SyncDir(t.TempDir() + "/absent"); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("an absent folder gives %v", err)
	}
}

// Go polls a pipe as it does a file of FUSE.
func TestCloseDoesNotWaitForACallThatHangs(t *testing.T) {
	path := t.TempDir() + "/pipe"
	if err := syscall.Mkfifo(path, 0o600); err != nil {
		t.Skip(err)
	}
	f, err := opened(os.OpenFile(path, os.O_RDWR, 0))
	if err != nil {
		t.Fatal(err)
	}
	raw, err := f.(osFile).SyscallConn()
	if err != nil {
		t.Fatal(err)
	}
	closed := make(chan error, 1)
	_ = raw.Control(func(uintptr) {
		go func() { closed <- f.Close() }()
		select {
		case err := <-closed:
			if err != nil {
				t.Error(err)
			}
		case <-time.After(30 * time.Second):
			t.Error("it waits")
		}
	})
}
