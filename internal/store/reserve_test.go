package store

import (
	"archive/zip"
	"errors"
	"io/fs"
	"testing"
	"testing/synctest"

	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/refuge"
	"floodlight.example/floodlight/internal/store/segment"
	"floodlight.example/floodlight/internal/store/vfs/memfs"
)

func TestBadByteOrSectorInTheReserveLosesNoSOS(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, folder := crowdedOut(t)
		p.savesAll(ownSOS(1, 12))
		taken, _ := p.store.refuge.State()
		for _, at := range []int{0, 5, 300, 1500, 4095, 4096, 4101, 6000, 8192, 9000, int(taken) - 1} {
			damaged := folder.Copy()
			flip(damaged, reserveName, at, at+1)
			checkOpensWhole(t, p, damaged)
		}
		for at := int64(0); at < taken; at += segment.SectorBytes {
			dead := folder.Copy()
			failReads(dead, reserveName, at, at+segment.SectorBytes, always)
			checkOpensWhole(t, p, dead)
		}
	})
}

// earlierReleasesRefuse reports whether a copy of the head has a version that none of them reads.
func earlierReleasesRefuse(folder *memfs.Folder) bool {
	_, version, _ := format.ParseSmall(folder.Bytes(format.SpareHeadName), format.HeadMagic)
	return version > format.PackedVersion
}

func TestEarlierReleasesRefuseAFolderJustWhileSOSAreOnlyInItsReserve(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, folder := withRival(t)
		crowdOut(folder)
		for life := range 3 {
			if p.savesAll(ownSOS(life, 1)); !earlierReleasesRefuse(folder) {
				t.Fatalf("life %d: they would start, and cut the reserve", life)
			}
			folder = folder.Killed()
			crowdOut(folder)
			p.start(mustOpen(t, folder))
		}
		folder.Fault, folder.Inodes = nil, 0
		folder.Resize(500e6)
		if upkeep(p.store, 2); earlierReleasesRefuse(folder) {
			t.Error("they are refused though the files have it all")
		}
		folder = folder.Killed()
		folder.Put(reserveName, nil)
		checkOpensWhole(t, p, folder)
	})
}

func TestNewHeadLetsNoEarlierReleaseInWhileAFileLacksItsSOS(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, folder := crowdedOut(t)
		p.savesAll(ownSOS(0, 1))
		own := p.store.open().part(format.Own).String()
		folder.Inodes = 0
		folder.Resize(500e6)
		folder.Fault = func(op memfs.Op, name string, _, _ int64) error {
			if op == memfs.Write && name == own {
				return errors.ErrUnsupported
			}
			return nil
		}
		if upkeep(p.store, 2); !earlierReleasesRefuse(folder) {
			t.Error("the head that was in the reserve lets them in")
		}
		if must(t, p.store.found.writeHead(p.store.head)); !earlierReleasesRefuse(folder) {
			t.Error("a later head lets them in")
		}
	})
}

// The sample is what crowdedOut left at that release, after twelve SOS.
func TestReserveOfReleaseD15e774eOpensWholeAndTakesMore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sample, err := zip.OpenReader("testdata/parked-d15e774e.zip")
		must(t, err)
		defer sample.Close()
		folder := memfs.New()
		for _, f := range sample.File {
			data, err := fs.ReadFile(sample, f.Name)
			must(t, err)
			folder.Put(f.Name, data)
		}
		roomy := mustOpen(t, folder.Copy())
		if checkHolds(t, roomy, ownSOS(1, 12)); roomy.Stats().Damaged > 0 {
			t.Errorf("it has %+v", roomy.Stats())
		}
		crowdOut(folder)
		p := newPhone(t, mustOpen(t, folder))
		p.savesAll(ownSOS(13, 3))
		checkHolds(t, mustOpen(t, folder.Copy()), ownSOS(1, 15))
	})
}

func TestLogsThatFilledTheReserveStayGivenUp(t *testing.T) {
	for size := 3000; size < 20000; size += 1700 {
		disk := memfs.New()
		disk.Put(reserveName, make([]byte, size))
		folder, logs := refuge.Over(disk), []string{}
		for {
			log := format.Name{Shelf: format.Log, Start: 1, Segment: uint64(len(logs))}.String()
			if folder.Save(format.Patches{{Name: log, Data: []byte("its beginning")}}, 0) != nil {
				break
			}
			logs = append(logs, log)
		}
		must(t, folder.Drain())
		for _, log := range logs {
			must(t, folder.Remove(log))
		}
		next := refuge.Over(disk.Killed())
		must(t, next.Load())
		if sizes, _ := next.List(); len(sizes) > 1 || len(logs) == 0 {
			t.Errorf("a reserve of %d bytes took %d logs, and %d are back", size, len(logs), len(sizes)-1)
		}
	}
}

// The start sees the beginning of the file, which the reserve still has.
func TestOwnFileThatWasAwayComesBackThoughTheReserveHadItsBeginning(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, folder := crowdedOut(t)
		p.savesAll(ownSOS(0, 1))
		folder.Fault, folder.Inodes = nil, 0
		folder.Resize(500e6)
		p.savesAll(ownSOS(1, 1))
		segment := p.store.open().Segment
		must(t, p.store.Close())
		away := map[string][]byte{}
		for _, text := range folder.Names() {
			if name, ok := format.ParseName(text); ok && name.Segment == segment && name.Shelf <= format.Log {
				if name.Shelf == format.Own {
					away[text] = folder.Bytes(text)
				}
				folder.Delete(text)
			}
		}
		s := mustOpen(t, folder)
		upkeep(s, briefRounds)
		for text, data := range away {
			folder.Put(text, data)
		}
		upkeep(s, mostRelistRounds)
		checkHolds(t, s, p.saved)
	})
}
