package store

import (
	"io/fs"
	"strings"
	"testing"

	"floodlight.example/floodlight/internal/store/vfs/memfs"
)

// Only the files of keys know of the messages that have been given up.
func TestFilesOfKeysThatAreMissingForAMomentLoseNoKey(t *testing.T) {
	t.Parallel()
	all, folder := flood(12000, 200, 200), flooded()
	p := newPhone(t, openLimited(t, folder, 3<<20))
	p.endure(all, 7)
	p.drain()
	p.store.History(0, 1<<20) // which reads more files than stay open
	folder.Fault = func(op memfs.Op, name string, _, _ int64) error {
		if op == memfs.Open && strings.HasPrefix(name, "keys") {
			return fs.ErrNotExist
		}
		return nil
	}
	p.store.Has(all[0].Key)
	folder.Fault = nil
	p.store.Tidy()
	upkeep(p.store, 10)
	if p.drain(); p.resumes != 0 {
		t.Error("the inbox was shut")
	}
	checkKnown(t, p.store, keysOf(all))
}
