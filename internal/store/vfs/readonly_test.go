package vfs

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestFileOnADiskThatHasGoneReadOnlyCanBeRead(t *testing.T) {
	path := filepath.Join(t.TempDir(), "log")
	if err := os.WriteFile(path, []byte("SOS"), 0o600); err != nil {
		t.Fatal(err)
	}
	readOnly := true
	f, err := openWith(func(flag int) (*os.File, error) {
		if readOnly && flag != os.O_RDONLY {
			return nil, &os.PathError{Op: "open", Path: path, Err: syscall.EROFS}
		}
		return os.OpenFile(path, flag, 0)
	})
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	b := make([]byte, 3)
	if _, err := f.ReadAt(b, 0); err != nil || string(b) != "SOS" {
		t.Errorf("it reads %q, with %v", b, err)
	}
	if _, err := f.WriteAt(b, 0); !errors.Is(err, syscall.EROFS) {
		t.Errorf("a write gives %v", err)
	}
	readOnly = false
	_, err = f.WriteAt([]byte("OK"), 0)
	if err = errors.Join(err, f.Truncate(2), f.Sync()); err != nil {
		t.Errorf("once the disk is writable, a write gives %v", err)
	}
	if n, _ := f.ReadAt(b, 0); string(b[:n]) != "OK" {
		t.Errorf("then it reads %q", b[:n])
	}
}
