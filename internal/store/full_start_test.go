package store

import (
	"bytes"
	"log/slog"
	"slices"
	"strings"
	"testing"
)

// startOnAFullDisk starts a store on a disk whose writes fail, or whose syncs do, and gives it room after some upkeep. It returns
// the store beside one that has had room from the start.
func startOnAFullDisk(t *testing.T, from *memFolder, check func(s, sound *Store, folder *memFolder)) {
	for _, writesFail := range []bool{false, true} {
		folder := from.copied()
		if folder.capacity, folder.copiesOnWrite = folder.used(), writesFail; !writesFail {
			folder.failSyncs = 1000
		}
		var log bytes.Buffer
		s, err := open(folder, Options{Logger: slog.New(slog.NewTextHandler(&log, nil))}, inline())
		must(t, err)
		for range 5 {
			if s.Maintain(); !s.WantsSync() || s.syncNow() == nil {
				t.Fatal("it takes its disk to be sound")
			}
		}
		if count := strings.Count(log.String(), "level=ERROR"); count > 4 {
			t.Errorf("it has logged %d errors", count)
		}
		folder.capacity, folder.copiesOnWrite, folder.failSyncs = 0, false, 0
		upkeep(t, s, 2)
		check(s, mustOpen(t, from.copied(), inline()), folder)
	}
}

func TestNodeWithADamagedRecordStartsThoughItCannotNoteThat(t *testing.T) {
	all := course(1, 50)
	folder := goOn(t, flooded(), 0, all)
	folder.names[logName].data[logStart+500] ^= 1
	startOnAFullDisk(t, folder, func(s, sound *Store, folder *memFolder) {
		for _, s := range []*Store{s, mustOpen(t, folder.copied(), inline())} {
			if got, want := s.Stats(), sound.Stats(); got.Damaged != 1 || got.Messages != want.Messages || s.Mark() != sound.Mark() {
				t.Errorf("got %+v, want %+v", got, want)
			}
		}
	})
}

func TestTornLogStartsThoughThatCannotBeNoted(t *testing.T) {
	all, folder := slices.DeleteFunc(course(1, 20), isOwn), flooded()
	p := newPhone(t, mustOpen(t, folder, inline()))
	p.receive(all...)
	must(t, p.store.syncNow())
	spoil(p.store, folder, all[3])
	spoil(p.store, folder, all[len(all)-1])
	startOnAFullDisk(t, folder, func(s, sound *Store, folder *memFolder) {
		must(t, s.Append(ownSOS(0, 1)[0]))
		must(t, s.Close())
		if got := mustOpen(t, folder, inline()).Stats(); got.Damaged != 0 || got.Messages != sound.Stats().Messages+1 {
			t.Errorf("got %+v, want one message more than %+v", got, sound.Stats())
		}
	})
}

func TestRestoreThatCannotBeNotedStillAsksTheApplication(t *testing.T) {
	const limit = 1 << 20
	backup := flooded()
	p := newPhone(t, openLimited(t, backup, limit, inline()))
	p.live(course(1, 100))
	must(t, p.store.Close())
	startOnAFullDisk(t, unpack(backup, goOn(t, backup, limit, course(2, 300))), func(s, sound *Store, folder *memFolder) {
		again := mustOpen(t, folder.copied(), inline())
		if !sound.Mark().Forgotten() || !s.Mark().Forgotten() || !again.Mark().Forgotten() {
			t.Error("it would hand messages over without asking")
		}
		checkHolds(t, s, course(1, 100))
		checkHolds(t, again, heldIn(t, sound.folder.Folder.(*memFolder)))
	})
}

func TestUpgradeThatCannotBeNotedWritesNothingBeforeItsHeaders(t *testing.T) {
	startOnAFullDisk(t, loadFolder(t, "testdata/released-04a729d"), func(s, sound *Store, folder *memFolder) {
		must(t, s.Append(ownSOS(0, 1)[0]))
		must(t, s.Close())
		for _, name := range []string{logName, formatName} {
			if !beginsWith(folder, name, s.log.salt.header(Version)) {
				t.Errorf("%s has its old header", name)
			}
		}
		if got := mustOpen(t, folder, inline()).Stats(); got.Damaged != 0 || got.Messages != sound.Stats().Messages+1 {
			t.Errorf("got %+v, want one message more than %+v", got, sound.Stats())
		}
	})
}
