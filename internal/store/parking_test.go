package store

import (
	"io/fs"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/ownlog"
	"floodlight.example/floodlight/internal/store/vfs/memfs"
)

// crowdOut has another program take all room, on a disk that like XFS needs some to make or rename a file.
func crowdOut(folder *memfs.Folder) {
	folder.Inodes = 1
	folder.Resize(folder.Used())
	folder.Fault = func(op memfs.Op, _ string, _, _ int64) error {
		if op == memfs.Write || op == memfs.Sync {
			folder.Resize(folder.Used())
		}
		if op == memfs.Rename {
			return syscall.ENOSPC
		}
		return nil
	}
}

func crowdedOut(t *testing.T) (*phone, *memfs.Folder) {
	p, folder := withRival(t)
	crowdOut(folder)
	p.receiveUnread(othersOf(course(1, 2))) // after which the store needs a new head, and new files
	return p, folder
}

// checkOpensWhole starts a copy with room, whose application must be handed nothing twice.
func checkOpensWhole(t *testing.T, before *phone, folder *memfs.Folder) {
	t.Helper()
	p := before.twin(mustOpen(t, folder))
	upkeep(p.store, briefRounds)
	checkHolds(t, p.store, p.saved)
	if p.drain(); p.resumes > 0 || p.store.Stats().Damaged > 0 {
		t.Fatalf("%d resumes, with %+v", p.resumes, p.store.Stats())
	}
}

func TestRivalKeepsNoSOSOutWhereANewFileNeedsRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, folder := crowdedOut(t)
		later := othersOf(course(2, 400))
		for i, m := range ownSOS(1, 3*crowdedRounds) {
			p.savesAll(append(later[:0:0], m))
			p.receiveUnread(later[i:][:1])
			p.take(10)
			upkeep(p.store, 1)
		}
		checkHolds(t, p.store, p.saved)
		checkOpensWhole(t, p, folder.Copy())
		if p.store.unsealed > 2 {
			t.Errorf("%d segments wait for their seals", p.store.unsealed)
		}

		folder.Fault, folder.Inodes = nil, 0
		folder.Resize(500e6)
		upkeep(p.store, 2)

		p.insist(later)
		checkOpensWhole(t, p, folder.Killed())
		upkeep(p.store, copyRounds+2)
		must(t, p.store.Close())
		checkOpensWhole(t, p, folder)
	})
}

func TestHandOversBesideARivalLeaveTheReserveForSOS(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, folder := withRival(t)
		folder.Fault, folder.Capacity = nil, 500e6
		p.receiveUnread(othersOf(course(1, 40)))
		crowdOut(folder)
		for range 20 {
			if !p.take(1) {
				t.Fatal("a hand-over has failed")
			}
		}
		p.savesAll(ownSOS(0, 100))
	})
}

func TestNodeThatStartsBesideARivalSavesSOS(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, folder := crowdedOut(t)
		for life := range 4 {
			p.savesAll(ownSOS(10*life, 10))
			p.take(10)
			if life%2 == 0 {
				must(t, p.store.Close())
			}
			folder = folder.Killed()
			crowdOut(folder)
			p.start(mustOpen(t, folder))
			upkeep(p.store, 2)
			checkHolds(t, p.store, p.saved)
		}
		checkOpensWhole(t, p, folder.Copy())
	})
}

func TestPowerCutWhileSOSAreInTheReserveLosesNone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sound := goOn(t, flooded(), 0, course(1, 40))
		for step, cut := 1, true; cut; step++ {
			folder := sound.Copy()
			p := newPhone(t, mustOpen(t, folder))
			if step%2 == 0 { // so that the files are there, and the head is not due
				p.savesAll(ownSOS(0, 1))
			}
			crowdOut(folder)
			folder.CutAt = folder.Steps + step/2 + 1
			for _, m := range ownSOS(1, 3) {
				if !p.save(m) && folder.Steps < folder.CutAt {
					t.Fatal(p.failed)
				}
			}
			folder.Fault, folder.Inodes = nil, 0
			folder.Resize(0)
			upkeep(p.store, 1)
			p.save(ownSOS(9, 1)[0])
			upkeep(p.store, 1)
			cut = folder.Steps >= folder.CutAt
			s := mustOpen(t, folder.AfterCut(rand.New(rand.NewPCG(uint64(step), 0)), 0.5))
			if checkHolds(t, s, p.saved); s.Stats().Damaged > 0 || s.Mark().Forgotten() {
				t.Fatalf("step %d: %+v, with %+v", step, s.Mark(), s.Stats())
			}
		}
	})
}

func TestSOSThatTheReserveFailedToSyncNeverAppears(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, folder := crowdedOut(t)
		p.savesAll(ownSOS(0, 1))
		refused, rival, syncs := ownSOS(1, 1)[0], folder.Fault, 0
		folder.Fault = func(op memfs.Op, name string, from, to int64) error {
			if op == memfs.Sync && ownlog.IsName(name) {
				if syncs++; syncs != 2 { // which undoes the write
					return syscall.EIO
				}
			}
			return rival(op, name, from, to)
		}
		must(t, p.append(refused))
		p.keeper.Await(0, refused)
		if p.flush(); p.failed == nil || mustOpen(t, folder.Killed()).Has(refused.Key) {
			t.Errorf("it was answered with %v", p.failed)
		}
	})
}

func TestLogThatWasInTheReserveStaysGivenUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, folder := crowdedOut(t)
		p.savesAll(ownSOS(0, 1))
		log := p.store.open().part(format.Log).String()
		folder.Fault, folder.Inodes = nil, 0
		folder.Resize(500e6)
		upkeep(p.store, 1)
		p.store.closeDue, p.store.maxBytes = true, 200<<10
		p.relay(othersOf(course(2, 2000)))
		if sizes, _ := mustOpen(t, folder.Killed()).folder.List(); sizes[log] > 0 {
			t.Errorf("%s is back", log)
		}
	})
}

// No write may go to a reserve that a snapshot has too.
func TestRivalKeepsNoSOSOutBesideASnapshot(t *testing.T) {
	t.Parallel()
	p, folder := withRival(t)
	folder.Snapshot(true)
	p.savesAll(ownSOS(0, 50))
}

func TestStartWaitsForAReserveThatCannotBeReadForAMoment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, folder := crowdedOut(t)
		p.savesAll(ownSOS(0, 3))
		for _, away := range []string{"mine.", format.HeadName} {
			for fails, err := range map[memfs.Op]error{memfs.Open: fs.ErrNotExist, memfs.Read: syscall.EIO} {
				killed, began := folder.Killed(), time.Now()
				killed.Fault = func(op memfs.Op, name string, _, _ int64) error {
					if op == fails && name == away && time.Since(began) < 3*time.Second {
						return err
					}
					return nil
				}
				checkOpensWhole(t, p, killed)
			}
		}
	})
}

// On btrfs, each waits for a commit.
func TestSOSWaitsForNoWriteThatMustFailOnceOthersAreInTheReserve(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, folder := crowdedOut(t)
		p.savesAll(ownSOS(0, 1))
		rival := folder.Fault
		folder.Fault = func(op memfs.Op, name string, from, to int64) error {
			if (op == memfs.Open || op == memfs.Write) && !ownlog.IsName(name) {
				t.Errorf("it has tried %s", name)
			}
			return rival(op, name, from, to)
		}
		if !p.save(ownSOS(1, 1)[0]) {
			t.Fatal(p.failed)
		}
	})
}

func TestHeadThatGoesToTheReserveWhileTheOldOneCannotBeReadStillCounts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, folder := crowdedOut(t)
		rival := folder.Fault
		folder.Fault = func(op memfs.Op, name string, from, to int64) error {
			if op == memfs.Read && name == format.HeadName {
				return syscall.EIO
			}
			return rival(op, name, from, to)
		}
		p.savesAll(ownSOS(0, 3))
		checkOpensWhole(t, p, folder.Copy())
	})
}

// journal/bugs/reserve-dropped-while-files-away.md
func TestSOSInTheReserveOutlivesAStartWithItsFilesAway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, folder := crowdedOut(t)
		fault, inodes := folder.Fault, folder.Inodes
		folder.Fault, folder.Inodes = nil, 0
		folder.Resize(500e6)
		p.savesAll(ownSOS(0, 1))
		folder.Fault, folder.Inodes = fault, inodes
		folder.Resize(folder.Used())
		p.savesAll(ownSOS(1, 1))
		folder = folder.Killed()
		folder.Fault, folder.Inodes = nil, 0
		folder.Resize(500e6)
		checkHolds(t, mustOpen(t, folder.Copy()), p.saved)

		undo := overlooks["away"](folder, slices.Concat(filesOn(folder, format.Log), filesOn(folder, format.Own)))
		s := mustOpen(t, folder)
		upkeep(s, 2*copyRounds)
		undo()
		upkeep(s, 2*mostRelistRounds)
		checkHolds(t, mustOpen(t, folder.Killed()), p.saved)
	})
}
