package store

import (
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"

	"floodlight.example/floodlight/internal/mesh/inbox"
	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/vfs/memfs"
)

// These tests have a fault meet another, or the moment at which it does most harm.

func TestListedMessagesWhoseDeletionAPowerCutUndoesAreNotHandedOver(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const limit = 400 << 10
		all, folder := slices.DeleteFunc(course(1, 2500), isOwn), flooded()
		p := newPhone(t, openLimited(t, folder, limit))
		p.endure(all[:300], 7)
		p.drain()
		before, rest := folder.Copy(), all[300:]
		for ; len(heldBy(p.store, all[:300])) == 300; rest = rest[7:] {
			before = folder.Copy()
			p.receiveUnread(rest[:7])
		}
		p.receipt = inbox.Receipt{1}
		if p.take(1); p.resumes != 1 {
			t.Fatal("it has not resumed")
		}
		after := folder.AfterCut(rand.New(rand.NewPCG(0, 0)), 0)
		for _, name := range before.Names() {
			if _, is := format.ParseName(name); is && !slices.Contains(after.Names(), name) {
				after.Put(name, before.Bytes(name))
			}
		}
		q := p.twin(mustOpen(t, after))
		checkHolds(t, q.store, all[:300])
		if q.drain(); q.resumes != 1 || len(q.handed) == 300 { // the phone fails at a repeat
			t.Errorf("after %d resumes it has %d messages", q.resumes, len(q.handed))
		}
	})
}

func TestOpensThatFailForWantOfFilesAreNoDamage(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		all := flood(6000, 200, 200)
		for _, keysLost := range []bool{false, true} {
			folder := goOn(t, flooded(), 8<<20, all)
			for _, name := range filesOn(folder, format.Keys) {
				if keysLost {
					folder.Delete(name)
				}
			}
			refused := limitFiles(folder, 12)
			s := mustOpen(t, folder)
			upkeep(s, 2*deadRounds)
			if checkHolds(t, s, all); *refused == 0 || s.Stats().Damaged > 0 {
				t.Errorf("after %d refusals: %+v", *refused, s.Stats())
			}
		}
	})
}

func TestSOSIsSavedBesideADeadHead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		whole, sos := goOn(t, flooded(), 0, course(1, 200)), ownSOS(0, 3)
		for _, name := range []string{format.HeadName, format.SpareHeadName} {
			folder := whole.Copy()
			folder.Fault = func(op memfs.Op, file string, _, _ int64) error {
				if file == name && (op == memfs.Read || op == memfs.Write) {
					return syscall.EIO
				}
				return nil
			}
			newPhone(t, mustOpen(t, folder)).savesAll(sos)
			checkHolds(t, mustOpen(t, folder.Killed()), sos)
		}
	})
}

func TestDiskThatFillsAsASegmentClosesKeepsNoSOSOut(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		for _, closed := range []bool{false, true} {
			p, folder, later := onDisk(t, 4<<20)
			for open := p.store.open(); closed && p.store.open() == open; later = later[1:] {
				p.relay(later[:1])
			}
			p.store.closeDue = !closed
			folder.Resize(folder.Used())
			p.savesAll(ownSOS(0, 50))
			checkHolds(t, mustOpen(t, folder.Copy()), p.saved)
		}
	})
}

func TestNodeStartsWithoutWhatItCanMakeAgainOnADiskThatMakesNoFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		all := course(1, 600)
		folder := goOn(t, flooded(), 0, all)
		for _, name := range append(filesOn(folder, format.Keys), format.HeadName) {
			folder.Delete(name)
		}
		there := folder.Names()
		folder.Fault = func(op memfs.Op, name string, _, _ int64) error {
			if op == memfs.Write || op == memfs.Rename || op == memfs.Open && !slices.Contains(there, name) && name != format.HeadName {
				return syscall.EROFS
			}
			return nil
		}
		p := newPhone(t, mustOpen(t, folder))
		checkHistory(t, p.store, all)
		folder.Fault = nil
		upkeep(p.store, 3)
		p.savesAll(ownSOS(0, 1))
	})
}

func TestFlakyReadsBesideADeadSectorCostOnlyItsMessages(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		all := slices.DeleteFunc(course(1, 1000), isOwn)
		damage := func(flaky bool) int {
			random := rand.New(rand.NewPCG(1, 1))
			p, folder := stored(t, all)
			dead := filesOn(folder, format.Log)[1]
			folder.Fault = func(op memfs.Op, name string, from, _ int64) error {
				if op == memfs.Read && (name == dead && from < 4096 || flaky && strings.HasPrefix(name, "log.") && random.IntN(3) == 0) {
					return syscall.EIO
				}
				return nil
			}
			for range 3 * deadRounds {
				p.store.History(0, len(all))
				upkeep(p.store, 1)
			}
			return p.store.Stats().Damaged
		}
		if alone, flaky := damage(false), damage(true); alone == 0 || flaky > alone {
			t.Errorf("the dead sector counts as %d, and with flaky reads as %d", alone, flaky)
		}
	})
}

func TestFullFolderGivesUpSpaceAfterFailedSyncs(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const limit = 400 << 10
		all, folder := slices.DeleteFunc(flood(9000, 200, 200), isOwn), flooded()
		p := newPhone(t, openLimited(t, folder, limit))
		p.relay(all[:3000])
		folder.FailSyncs = math.MaxInt
		p.relay(all[3000:5000])
		folder.FailSyncs = 0
		upkeep(p.store, 5)
		if p.relay(all[5000:8000]); p.relay(all[8000:]) > 0 || p.store.Stats().Refusing || folder.Peak > limit {
			t.Errorf("with a peak of %d bytes, %+v", folder.Peak, p.store.Stats())
		}
	})
}

func TestFullNodeGoesOnBesideASnapshotWithADeadSectorOrAQuota(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*memfs.Folder){
		"a dead sector": func(folder *memfs.Folder) { failReads(folder, filesOn(folder, format.Log)[0], 0, 1, always) },
		"a quota":       func(folder *memfs.Folder) { folder.Quota, folder.Capacity = true, folder.Used()+folder.Used()/2 },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const limit = 500 << 10
				all := slices.DeleteFunc(flood(12_000, 200, 200), isOwn)
				folder := goOn(t, flooded(), 2*limit, all[:4000])
				folder.Snapshot(true)
				fault(folder)
				p := newPhone(t, openLimited(t, folder, limit))
				p.relay(all[4000:11_000])
				if p.savesAll(ownSOS(0, 20)); p.relay(all[11_000:]) > 0 || p.store.Stats().Bytes > limit {
					t.Errorf("%+v", p.store.Stats())
				}
			})
		})
	}
}

func TestFullFolderThatGetsItsOwnBackupKnowsWhatItHadGivenUp(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const limit = 400 << 10
		all, folder := slices.DeleteFunc(course(1, 3000), isOwn), flooded()
		p := newPhone(t, openLimited(t, folder, limit))
		p.endure(all[:2500], 7)
		must(t, p.store.Close())
		backup := folder.Copy()
		p.start(openLimited(t, folder, limit))
		p.endure(all[2500:2600], 7)
		p.drain()
		must(t, p.store.Close())
		q := p.twin(openLimited(t, folder.Unpack(backup), limit))
		if q.drain(); q.resumes != 1 || q.receipt == p.receipt || q.givenUp > 0 || q.store.Stats().Since[0].IsZero() {
			t.Errorf("an application that has all is told of %d losses after %d resumes, with %+v", q.givenUp, q.resumes, q.store.Stats())
		}
	})
}

func TestCursorsAreCheckedRightlyAfterAStartThatTookNoWrites(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		backup := goOn(t, flooded(), 0, course(1, 100))
		folder := backup.Copy()
		lost := newPhone(t, mustOpen(t, folder))
		lost.endure(course(2, 50), 5)
		for name, c := range map[string]struct {
			folder *memfs.Folder
			holds  bool
		}{"killed": {folder.Killed(), true}, "restored": {backup.Copy(), false}} {
			c.folder.Fault = func(op memfs.Op, _ string, _, _ int64) error {
				if op == memfs.Write {
					return syscall.EROFS
				}
				return nil
			}
			p := newPhone(t, mustOpen(t, c.folder))
			c.folder.Fault = nil
			upkeep(p.store, 3)
			p.savesAll(ownSOS(0, 100))
			was, _ := lost.store.Starts().Before(lost.store.End())
			if now, noted := mustOpen(t, c.folder.Killed()).Starts().Before(lost.store.End()); !noted || (now == was) != c.holds {
				t.Errorf("%s: the cursor's check was %v, and is %v", name, was, now)
			}
		}
	})
}

func TestWorkThatHasEndedIsNeverTakenForAStall(t *testing.T) {
	work := begin(func() (bool, error) { return true, nil })
	<-work.done
	for range 10_000 {
		if !work.endsWithin(1) {
			t.Fatal("it has stalled")
		}
	}
}
