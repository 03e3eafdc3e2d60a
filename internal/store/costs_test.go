package store

import (
	"strings"
	"testing"
	"testing/synctest"

	"floodlight.example/floodlight/internal/store/vfs/memfs"
)

// These measure what a log of own messages costs. They also run on a store that has none.

func TestCostOfUnpackingARunningCopyOverAFullFolder(t *testing.T) {
	const limit = 1 << 20
	own, folder := ownSOS(0, 600), inBlocks(flooded())
	p := newPhone(t, openLimited(t, folder, limit))
	p.scatter(own[:10])
	copied := folder.Copy()
	p.scatter(own[10:])
	must(t, p.store.Close())
	s := openLimited(t, folder.Unpack(copied), limit)
	upkeep(s, 10)
	t.Logf("%d of %d saved messages are lost", len(p.saved)-len(heldBy(s, p.saved)), len(p.saved))
}

func TestCostOfOneMessageInEachRun(t *testing.T) {
	const limit = 1 << 20
	folder := inBlocks(flooded())
	for i := range 400 {
		p := newPhone(t, openLimited(t, folder, limit))
		upkeep(p.store, 1)
		p.scatter(ownSOS(i, 1))
		must(t, p.store.Close())
	}
	var blocks int64
	for _, size := range folder.Sizes() {
		blocks += (size + folder.Block - 1) / folder.Block
	}
	t.Logf("%d files take %d KB, with %+v", len(folder.Names()), blocks*4, openLimited(t, folder, limit).Stats())
}

func bytesThatStay(folder *memfs.Folder) (total int64) {
	for name, size := range folder.Sizes() {
		if kind, _, _ := strings.Cut(name, "."); kind == "own" || kind == "pack" || kind == "mine" || kind == "reserve" {
			total += size
		}
	}
	return total
}

func TestCostOfHandOversOnAFullDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		folder := flooded()
		folder.Capacity = 500e6
		p := newPhone(t, mustOpen(t, folder))
		for spell := range 20 {
			p.receiveUnread(othersOf(course(spell, 100)))
			crowdOut(folder)
			for range 60 {
				p.take(1)
			}
			folder.Fault, folder.Inodes = nil, 0
			folder.Resize(500e6)
			upkeep(p.store, 2*copyRounds)
		}
		t.Logf("with no own message, and %d handed over, %d bytes can never go", len(p.handed), bytesThatStay(folder))
	})
}
