package store

import (
	"syscall"
	"testing"
	"testing/synctest"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/vfs/memfs"
)

// limitFiles is RLIMIT_NOFILE for a store that does all its work within its calls. It counts the refusals.
func limitFiles(folder *memfs.Folder, most int) (refused *int) {
	refused = new(int)
	folder.Fault = func(op memfs.Op, _ string, _, _ int64) error {
		if op != memfs.Open || folder.OpenFiles() < most {
			return nil
		}
		*refused++
		return syscall.EMFILE
	}
	return refused
}

// workingFiles are open beside those that are kept for reading: two to append to, and those of one chore.
const workingFiles = 8

func TestManyShortStartsLeaveFewFilesOfKeys(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { // in real time, a slow close is not waited for
		for _, killed := range []bool{false, true} {
			folder, all := flooded(), ownSOS(0, 150)
			for i, m := range all {
				refused := limitFiles(folder, mostOpenFiles+workingFiles)
				p := newPhone(t, mustOpen(t, folder))
				if !p.save(m) || *refused > 0 {
					t.Fatalf("start %d had %d files refused, and its SOS: %v", i, *refused, p.failed)
				}
				if killed {
					folder = folder.Killed()
				} else {
					must(t, p.store.Close())
				}
			}
			s := mustOpen(t, folder)
			if checkHolds(t, s, all); len(s.runs) > 16 || len(filesOn(folder, format.Keys)) > 32 {
				t.Errorf("a look-up reads %d of %d files of keys", len(s.runs), len(filesOn(folder, format.Keys)))
			}
		}
	})
}

func TestShortStartsOfAFullFolderMergeItsKeysWithinItsLimit(t *testing.T) {
	t.Parallel()
	const limit = 300_000
	folder := goOn(t, flooded(), limit, flood(1500, 200, 200))
	for i, m := range ownSOS(0, 80) {
		p := newPhone(t, openLimited(t, folder, limit))
		if len(p.store.runs) > 24 {
			t.Fatalf("start %d has left %d files of keys", i, len(p.store.runs))
		}
		p.store.resting[merging] = true // as if it were killed before any merge had ended
		if !p.save(m) || folder.Peak > limit {
			t.Fatalf("start %d has taken %d bytes, and its SOS: %v", i, folder.Peak, p.failed)
		}
		folder = folder.Killed()
	}
}

// unmerged returns a folder with a file of keys for each of some messages.
func unmerged(t *testing.T, all []*message.Message) *memfs.Folder {
	folder := flooded()
	p := newPhone(t, mustOpen(t, folder))
	p.store.resting[merging] = true
	for _, m := range all {
		p.save(m)
		p.store.closeSegment()
	}
	if must(t, p.store.Close()); len(filesOn(folder, format.Keys)) < len(all) {
		t.Fatalf("the folder has only %d files of keys", len(filesOn(folder, format.Keys)))
	}
	return folder
}

func TestFolderWithMoreFilesOfKeysThanMayBeOpen(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { // in real time, a slow close is not waited for
		all := ownSOS(0, 3*mostOpenFiles)
		made := unmerged(t, all)
		for _, full := range []bool{false, true} { // a full disk has no room for a merge
			folder, peak := made.Copy(), 0
			if full {
				folder.Capacity, folder.Greedy = folder.Used(), true
			}
			folder.Fault = func(memfs.Op, string, int64, int64) error { peak = max(peak, folder.OpenFiles()); return nil }
			p := newPhone(t, mustOpen(t, folder))
			checkKnown(t, p.store, keysOf(all))
			checkHistory(t, p.store, all)
			p.savesAll(ownSOS(len(all), 1))
			if must(t, p.store.Close()); peak > mostOpenFiles+workingFiles || folder.OpenFiles() != 0 {
				t.Errorf("%d files were open at once, and %d are left so", peak, folder.OpenFiles())
			}
		}
	})
}

func TestFilesThatAreKeptOpenMakeWayForAnSOS(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { // in real time, a slow close is not waited for
		all := course(1, 600)
		folder := goOn(t, flooded(), 0, all)
		p := newPhone(t, mustOpen(t, folder))
		checkHistory(t, p.store, all)
		limitFiles(folder, folder.OpenFiles()) // sockets have taken the rest
		if !p.save(ownSOS(0, 1)[0]) {
			t.Error(p.failed)
		}
		checkHolds(t, p.store, all)
	})
}
