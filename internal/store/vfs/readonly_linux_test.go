//go:build full

package vfs

import (
	"errors"
	"os"
	"os/exec"
	"syscall"
	"testing"
)

func TestFolderOnAReadOnlyDiskIsLockedAndRead(t *testing.T) {
	const inside = "FLOODLIGHT_READ_ONLY_DIR"
	dir := os.Getenv(inside)
	if dir == "" {
		cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		cmd.Env = append(os.Environ(), inside+"="+t.TempDir())
		cmd.SysProcAttr = &syscall.SysProcAttr{
			Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNS,
			UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
			GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
		}
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
		return
	}
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	must(syscall.Mount("small", dir, "tmpfs", 0, ""))
	for _, lockIsLost := range []bool{false, true} {
		folder, err := Lock(dir)
		must(err)
		must(Replace(folder, "log", Bytes([]byte("SOS"))))
		if lockIsLost {
			must(folder.Remove(lockName))
		}
		must(folder.Close())
		must(syscall.Mount("", dir, "", syscall.MS_REMOUNT|syscall.MS_RDONLY, ""))
		folder, err = Lock(dir)
		must(err)
		if _, err := Lock(dir); !errors.Is(err, ErrLocked) {
			t.Errorf("a second lock gives %v", err)
		}
		log, err := folder.Read("log")
		must(err)
		b := make([]byte, 3)
		if _, err := log.ReadAt(b, 0); err != nil || string(b) != "SOS" {
			t.Errorf("it reads %q, with %v", b, err)
		}
		if err := Cut(folder, "log", 2); !IsRefusal(err) {
			t.Errorf("a change gives %v", err)
		}
		must(syscall.Mount("", dir, "", syscall.MS_REMOUNT, ""))
		must(Cut(folder, "log", 2))
		if n, _ := log.ReadAt(b, 0); string(b[:n]) != "SO" {
			t.Errorf("once the disk is writable and it is cut, it reads %q", b[:n])
		}
		must(errors.Join(log.Close(), folder.Close()))
	}
}
