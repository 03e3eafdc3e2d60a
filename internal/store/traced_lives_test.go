package store

import (
	"slices"
	"strings"
	"syscall"
	"testing"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/retention"
	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/vfs/memfs"
)

// missedInATinyFolder lists a folder of 100 KB just before it packs own messages, and copies it after something has happened.
func missedInATinyFolder(t *testing.T, meanwhile func(*phone)) (missed int, p *phone, folder *memfs.Folder) {
	t.Helper()
	const limit = 100 << 10
	folder, own := inBlocks(flooded()), ownSOS(0, 400)
	p = newPhone(t, openLimited(t, folder, limit))
	var names []string
	var had int
	for len(packsOf(folder)) == 0 && had < 300 {
		names, had = folder.Names(), len(p.saved)
		count := 1
		if p.store.couldFit(format.MaxRecordBytes, retention.OthersStatus) { // first they crowd it, in files too large to pack
			count = 12
		}
		p.savesAll(own[had:][:count])
		p.store.closeDue = true
		upkeep(p.store, 1)
	}
	if len(packsOf(folder)) == 0 {
		t.Fatal("nothing is packed")
	}
	own = slices.Clone(p.saved[:had])
	meanwhile(p)
	copied := memfs.New()
	for _, name := range names {
		if there, _ := folder.Exists(name); there {
			copied.Put(name, folder.Bytes(name))
		}
	}
	return had - len(heldBy(openLimited(t, copied, limit), own)), p, folder
}

func TestCopyOfATinyFolderHasAllOwnMessagesThoughTheyArePacked(t *testing.T) {
	missed, _, _ := missedInATinyFolder(t, func(p *phone) { upkeep(p.store, copyRounds-5) })
	if missed > 0 {
		t.Errorf("the copy lacks %d", missed)
	}
}

func TestLogsThatGoOnADiskWithNoBlanksAreNoDamageAfterAPowerCut(t *testing.T) {
	t.Parallel()
	folder := inBlocks(goOn(t, flooded(), 0, flood(2500, 200, 300)))
	var cut *memfs.Folder
	logs := len(filesOn(folder, format.Log))
	folder.Fault = func(op memfs.Op, name string, _, _ int64) error {
		if cut == nil && len(filesOn(folder, format.Log)) < logs {
			cut = folder.Copy()
		}
		if op == memfs.Open && !slices.Contains(folder.Names(), name) {
			return syscall.ENOSPC
		}
		return nil
	}
	upkeep(openLimited(t, folder, packedLimit), 3)
	s := mustOpen(t, cut)
	if upkeep(s, 30); s.Stats().Damaged > 0 {
		t.Errorf("it says %+v", s.Stats())
	}
	must(t, s.Close())
	upkeep(openLimited(t, cut, packedLimit), 3)
	if a, b := len(folder.Bytes(format.SpentName)), len(cut.Bytes(format.SpentName)); a+b > 0 {
		t.Errorf("the sign takes %d bytes, and %d after the cut", a, b)
	}
}

// The log has only own messages, so that no date says that it was given up.
func TestRestoredBeginningOfAGivenUpLogOfOwnMessagesIsNoDamage(t *testing.T) {
	folder, own := flooded(), ownSOS(0, 6)
	p := newPhone(t, mustOpen(t, folder))
	p.savesAll(own[:3])
	log := filesOn(folder, format.Log)[0]
	beginning := slices.Clone(folder.Bytes(log))
	p.savesAll(own[3:])
	p.store.closeDue = true
	p.store.settle()
	must(t, p.store.Close())
	folder.Put(log, beginning)
	folder.Put(format.SpentName, nil)
	folder.Put(format.RestoredName, nil)
	for range 2 {
		p.start(mustOpen(t, folder))
		upkeep(p.store, 2*briefRounds)
		if checkHolds(t, p.store, own); p.store.Stats().Damaged > 0 {
			t.Errorf("it says %+v", p.store.Stats())
		}
		must(t, p.store.Close())
	}
}

func TestOrderThatIsMendedBeforeTheHeadHasRoomOutlivesAKill(t *testing.T) {
	folder, order := flooded(), deskOrder(2) // which the lot does not draw
	start := func(folder *memfs.Folder) *Store {
		s, err := OpenFolder(folder, Options{Orders: bySize(orderBytes)})
		must(t, err)
		return s
	}
	p := newPhone(t, start(folder))
	p.receiveUnread(append([]*message.Message{order}, someMessages(20)...))
	p.store.closeDue = true
	p.store.settle()
	must(t, p.store.Close())
	flip(folder, filesOn(folder, format.Order)[0], 100, 101)
	folder.Fault = func(op memfs.Op, name string, _, _ int64) error {
		if op == memfs.Write && strings.HasPrefix(name, format.SpareHeadName) {
			return syscall.ENOSPC
		}
		return nil
	}
	upkeep(start(folder), briefRounds)
	killed := folder.Killed()
	killed.Fault = nil
	for _, shelf := range []format.Shelf{format.Log, format.Late} { // as a full folder gives them up
		killed.Delete(filesOn(killed, shelf)[0])
	}
	killed.Put(format.SpentName, nil)
	s := start(killed)
	upkeep(s, briefRounds)
	checkHolds(t, s, []*message.Message{order})
}

// The longer has written a longer seal over the one with which the shorter ends.
func TestRestoredLogThatWentOnInAnotherCopyIsNoDamage(t *testing.T) {
	folder, all := flooded(), someMessages(10)
	p := newPhone(t, mustOpen(t, folder))
	p.receiveUnread(all)
	log := filesOn(folder, format.Log)[0]
	parted := goOn(t, folder, 0, nil)
	p.store.spendAll()
	upkeep(p.store, 1)
	parted.Put(log, folder.Bytes(log))
	parted.Put(format.RestoredName, nil)
	for range 2 {
		p := newPhone(t, mustOpen(t, parted))
		p.scrubAll()
		if checkHolds(t, p.store, all); p.store.Stats().Damaged > 0 {
			t.Errorf("it says %+v", p.store.Stats())
		}
		must(t, p.store.Close())
	}
}
