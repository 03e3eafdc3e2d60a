package store

import (
	"bytes"
	"testing"
	"testing/synctest"

	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/vfs/memfs"
)

// saysFull has no room that it tells of, as ext4 has for root.
type saysFull struct{ *memfs.Folder }

func (saysFull) Free() (int64, bool) { return 0, true }

func TestSOSLeaveTheReserveOnADiskThatTakesWritesThoughItSaysItIsFull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, folder := crowdedOut(t)
		p.savesAll(ownSOS(0, 1))
		folder = folder.Copy()
		folder.Resize(0)
		s, err := OpenFolder(saysFull{folder}, Options{})
		must(t, err)
		upkeep(s, fullRounds+1)
		if _, waiting := s.refuge.State(); waiting {
			t.Errorf("they still wait, with %+v", s.Stats())
		}
	})
}

func TestCutThatFreesNothingHoldsUpNoSOSOfOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, folder := withRival(t)
		p.store.keepsCutRoom = true
		crowdOut(folder)
		if p.savesAll(ownSOS(0, 1)); !p.store.crowdedOut {
			t.Fatal("it has not gone to the reserve")
		}
		folder.Fault, folder.Inodes = nil, 0 // and the disk stays full
		later := othersOf(course(1, 2))[:1]
		for range 3 * fullRounds {
			upkeep(p.store, 1)
			p.receiveUnread(later)
		}
		if !p.store.Holds(later[0].Key) {
			t.Errorf("it is still refused, with %+v", p.store.Stats())
		}
	})
}

func TestFileThatGoesStaysInTheReserveOfASnapshot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, folder := crowdedOut(t)
		p.savesAll(ownSOS(0, 1))
		log, reserve := p.store.open().part(format.Log).String(), folder.Bytes(reserveName)
		folder.Snapshot(true)
		folder.Fault, folder.Inodes = nil, 0
		folder.Resize(500e6)
		upkeep(p.store, 1)
		must(t, p.store.refuge.Remove(log))
		if !bytes.Equal(folder.Bytes(reserveName), reserve) {
			t.Error("the snapshot's reserve has been written to")
		}
		checkOpensWhole(t, p, folder.Copy())
	})
}
