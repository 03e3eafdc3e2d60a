package store

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"

	"floodlight.example/floodlight/internal/mesh/inbox"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/ownlog"
	"floodlight.example/floodlight/internal/store/segment"
	"floodlight.example/floodlight/internal/store/storetest"
	"floodlight.example/floodlight/internal/store/vfs/memfs"
)

const packedLimit = 1 << 20

func inBlocks(folder *memfs.Folder) *memfs.Folder {
	folder.Block = segment.SectorBytes
	return folder
}

// scatter saves each of some messages in a segment of its own, until one is refused.
func (p *phone) scatter(own []*message.Message) bool {
	for _, m := range own {
		for i := range uint64(10) {
			p.receive(storetest.Unsigned(m.Key.Tag+i, message.SOS, floodStart, 1800))
		}
		if p.flush(); !p.save(m) {
			return false
		}
		upkeep(p.store, 1)
	}
	return true
}

func packsOf(folder *memfs.Folder) []string {
	return slices.DeleteFunc(folder.Names(), func(name string) bool { return !ownlog.IsName(name) })
}

// packed returns a closed folder with some more messages, most of them in packs.
func packed(t *testing.T, from *memfs.Folder, own []*message.Message) *memfs.Folder {
	folder := inBlocks(from.Copy())
	p := newPhone(t, openLimited(t, folder, packedLimit))
	if !p.scatter(own) {
		t.Fatal(p.failed)
	}
	must(t, p.store.Close())
	return folder
}

func TestScatteredOwnMessagesKeepToTheLimitInBlocks(t *testing.T) {
	t.Parallel()
	own := ownSOS(0, 600)
	folder := packed(t, flooded(), own)
	var blocks int64
	for _, size := range folder.Sizes() {
		blocks += (size + folder.Block - 1) / folder.Block
	}
	if blocks*folder.Block > packedLimit+packedLimit/8 {
		t.Errorf("the folder takes %d bytes", blocks*folder.Block)
	}
	if _, version, _ := format.ParseSmall(folder.Bytes(format.SpareHeadName), format.HeadMagic); version <= format.Version {
		t.Error("a release that knows no packs would open it")
	}
	checkHolds(t, openLimited(t, folder, packedLimit), own)
}

func TestDiskWithNoInodesKeepsNoSOSOut(t *testing.T) {
	t.Parallel()
	folder := packed(t, flooded(), ownSOS(0, 1))
	folder.Inodes = len(folder.Names())
	p := newPhone(t, openLimited(t, folder, packedLimit))
	if !p.scatter(ownSOS(1, 200)) {
		t.Errorf("after %d SOS: %v, with %v", len(p.saved), p.failed, folder.Sizes())
	}
	checkHolds(t, p.store, p.saved)
}

func TestPowerCutAtEveryStepOfPacking(t *testing.T) {
	t.Parallel()
	own := ownSOS(0, 26)
	for _, from := range []int{15, 24} { // the next makes a pack, or has a leftover deleted
		before := packed(t, flooded(), own[:from])
		for step, cut := 1, true; cut; step++ {
			folder := inBlocks(before.Copy())
			p := newPhone(t, openLimited(t, folder, packedLimit))
			folder.CutAt = folder.Steps + step
			p.scatter(own[from:][:2])
			if cut = folder.Steps >= folder.CutAt; !cut && (len(packsOf(folder)) == 0 || len(filesOn(folder, format.Own)) > 25) {
				t.Fatalf("nothing was packed: %q", folder.Names())
			}
			after := inBlocks(folder.AfterCut(rand.New(rand.NewPCG(uint64(step), 0)), 0.5))
			for _, name := range slices.Concat(filesOn(before, format.Log), filesOn(before, format.Spare)) {
				after.Delete(name)
			}
			checkHolds(t, openLimited(t, after, packedLimit), own[:from])
		}
	}
}

func TestPacksOfAnotherHistoryAreTakenInOnce(t *testing.T) {
	t.Parallel()
	own := ownSOS(0, 100)
	earlier := packed(t, flooded(), own[:20])
	folder := packed(t, earlier, own[20:]).Unpack(earlier)
	must(t, openLimited(t, folder, packedLimit).Close())
	s := openLimited(t, folder, packedLimit)
	if checkHolds(t, s, own); s.shutFor != 0 {
		t.Error("the second start has found them again")
	}
}

func TestDeadSectorOfAPackCostsOnlyTheMessagesThatItTouches(t *testing.T) {
	t.Parallel()
	folder, own := inBlocks(flooded()), ownSOS(0, 16*5)
	p := newPhone(t, openLimited(t, folder, packedLimit))
	for some := range slices.Chunk(own, 5) {
		p.savesAll(some[1:])
		p.scatter(some[:1])
	}
	p.scatter(ownSOS(100, 100)) // so that the other copies go
	must(t, p.store.Close())
	for _, name := range slices.Concat(filesOn(folder, format.Log), filesOn(folder, format.Spare)) {
		folder.Delete(name)
	}
	name := slices.MaxFunc(packsOf(folder), func(a, b string) int { return len(folder.Bytes(a)) - len(folder.Bytes(b)) })
	for sector := 1; sector <= 3; sector++ {
		damaged, left := inBlocks(folder.Copy()), folder.Bytes(name)
		from := sector * segment.SectorBytes
		failReads(damaged, name, int64(from), int64(from+segment.SectorBytes), always)
		clear(left[from : from+segment.SectorBytes+2*format.HeadBytes])
		synctest.Test(t, func(t *testing.T) {
			s := openLimited(t, damaged, packedLimit)
			upkeep(s, 3*deadRounds)
			checkHolds(t, s, slices.DeleteFunc(slices.Clone(own), func(m *message.Message) bool { return !bytes.Contains(left, m.Raw) }))
		})
	}
}

func TestSOSIsRefusedAndDoesNotWaitForEverWhereNoFileCanBeMade(t *testing.T) {
	t.Parallel()
	folder := packed(t, flooded(), ownSOS(0, 1))
	folder.Snapshot(true)
	folder.Inodes = 1
	if p := newPhone(t, openLimited(t, folder, packedLimit)); p.save(ownSOS(1, 1)[0]) || !errors.Is(p.failed, inbox.ErrDiskFull) {
		t.Errorf("the send gave %v", p.failed)
	}
}

func TestSoundFileThatIsRestoredReplacesADamagedOneInAPack(t *testing.T) {
	t.Parallel()
	own := ownSOS(0, 60)
	earlier := packed(t, flooded(), own[:10])
	name, folder := filesOn(earlier, format.Own)[0], earlier.Copy()
	flip(folder, name, 100, 101)
	for _, name := range slices.Concat(filesOn(folder, format.Log), filesOn(folder, format.Spare)) {
		folder.Delete(name)
	}
	folder = packed(t, folder, own[10:])
	folder.Put(name, earlier.Bytes(name))
	s := openLimited(t, folder, packedLimit)
	upkeep(s, 10)
	checkHolds(t, s, own)
}
