package store

import (
	"bytes"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"

	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/vfs/memfs"
)

// unnotedStarts are one on a disk that takes no writes, and the next, on which it does.
func unnotedStarts(t *testing.T, folder *memfs.Folder) [2]*Store {
	folder.Fault = func(op memfs.Op, _ string, _, _ int64) error {
		if op > memfs.Read {
			return syscall.EROFS
		}
		return nil
	}
	first := mustOpen(t, folder)
	upkeep(first, 3)
	return [2]*Store{first, mustOpen(t, folder.Copy())}
}

func TestRestoreThatCannotBeNotedStillAsksTheApplication(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, later := course(1, 100), course(2, 300)
		backup := goOn(t, flooded(), 0, first)
		starts := unnotedStarts(t, goOn(t, backup, 0, later).Unpack(backup))
		for i, s := range starts {
			if checkHolds(t, s, first); !s.Mark().Forgotten() {
				t.Errorf("start %d would hand messages over without asking", i)
			}
		}
		checkHolds(t, starts[1], later)
	})
}

func TestNodeWithADamagedRecordStartsThoughItCannotNoteThat(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		all, folder := slices.DeleteFunc(course(1, 50), isOwn), flooded()
		p := newPhone(t, mustOpen(t, folder))
		p.endure(all, 7)
		folder = folder.Killed()
		log := filesOn(folder, format.Log)[0]
		at := bytes.Index(folder.Bytes(log), all[3].Raw)
		flip(folder, log, at, at+1)
		for i, s := range unnotedStarts(t, folder) {
			if checkHolds(t, s, slices.Concat(all[:3], all[4:])); s.Stats().Damaged != 1 || s.Mark() != p.store.Mark() {
				t.Errorf("start %d has %+v and %+v, not %+v", i, s.Stats(), s.Mark(), p.store.Mark())
			}
		}
	})
}
