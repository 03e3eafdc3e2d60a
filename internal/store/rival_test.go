package store

import (
	"slices"
	"testing"

	"floodlight.example/floodlight/internal/store/vfs/memfs"
)

// withRival returns a phone on a disk that another program has filled. That takes what is freed before any write can.
func withRival(t *testing.T) (*phone, *memfs.Folder) {
	folder := flooded()
	folder.Capacity = 500e6
	p := newPhone(t, mustOpen(t, folder))
	p.relay(slices.DeleteFunc(flood(2000, 200, 300), isOwn))
	must(t, p.store.own.Provide(1<<20))
	p.store.countOwnLogs()
	p.store.reserve, p.store.resting[reserving] = 1<<20, true
	folder.Capacity = folder.Used()
	folder.Fault = func(op memfs.Op, _ string, _, _ int64) error {
		if op == memfs.Write || op == memfs.Sync {
			folder.Resize(folder.Used())
		}
		return nil
	}
	return p, folder
}

func TestProgramThatGoesOnFillingTheDiskCostsNoSOSAndNoHistory(t *testing.T) {
	t.Parallel()
	for _, afterAFailure := range []bool{false, true} {
		p, folder := withRival(t)
		later := slices.DeleteFunc(course(1, 400), isOwn)
		if afterAFailure { // so that the head must be written
			p.receiveUnread(later[:1])
		}
		for i, m := range ownSOS(0, 100) {
			if !p.save(m) {
				t.Fatalf("SOS %d: %v", i, p.failed)
			}
			p.receiveUnread(later[i:][:2])
		}
		folder.Fault = nil
		folder.Resize(500e6)
		upkeep(p.store, 2)
		p.insist(later)
		must(t, p.store.Close())
		if stats := p.store.Stats(); stats.GivenUp > 0 {
			t.Errorf("it says %+v", stats)
		}
		var sizes int64
		for _, size := range folder.Sizes() {
			sizes += size
		}
		if checkHolds(t, mustOpen(t, folder.Copy()), p.saved); folder.Used() > sizes {
			t.Errorf("%d bytes are still set aside", folder.Used()-sizes)
		}
	}
}
