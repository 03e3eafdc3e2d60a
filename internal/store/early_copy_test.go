package store

import (
	"slices"
	"strings"
	"syscall"
	"testing"

	"floodlight.example/floodlight/internal/store/vfs/memfs"
)

func TestCopiesOfUnsealedLogsMakeWayForAnSOS(t *testing.T) {
	folder := flooded()
	folder.Fault = func(op memfs.Op, name string, _, _ int64) error {
		if op == memfs.Write && (strings.HasPrefix(name, "keys") || strings.HasPrefix(name, "mine.")) {
			return syscall.EIO
		}
		return nil
	}
	p := newPhone(t, mustOpen(t, folder))
	p.relay(slices.DeleteFunc(flood(600, 200, 300), isOwn))
	folder.Fault, folder.Capacity = nil, folder.Used()
	p.savesAll(ownSOS(0, 3))
}
