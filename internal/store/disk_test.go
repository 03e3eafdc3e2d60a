package store

import (
	"slices"
	"testing"
	"testing/synctest"

	"floodlight.example/floodlight/internal/mesh/inbox"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/store/vfs/memfs"
)

// onDisk returns a phone with no limit but its disk's, which has been given three times that.
func onDisk(t *testing.T, capacity int64) (*phone, *memfs.Folder, []*message.Message) {
	folder, all := flooded(), flood(int(capacity/100), 200, 500)
	folder.Capacity = capacity
	p := newPhone(t, mustOpen(t, folder))
	if refused := p.relay(all[:len(all)/2]); refused > 0 || p.store.Stats().GivenUp == 0 || folder.Peak > capacity/2+capacity/100 {
		t.Fatalf("%d were refused, with a peak of %d bytes and %+v", refused, folder.Peak, p.store.Stats())
	}
	return p, folder, all[len(all)/2:]
}

// relay is endure with upkeep, and counts what a failed sync has dropped too.
func (p *phone) relay(all []*message.Message) (refused int) {
	for second := range slices.Chunk(all, 200) {
		p.endure(second, 20)
		upkeep(p.store, 1)
		refused += len(slices.DeleteFunc(slices.Clone(second), func(m *message.Message) bool { return p.store.Has(m.Key) }))
	}
	return refused
}

func (p *phone) savesAll(all []*message.Message) {
	p.t.Helper()
	for i, m := range all {
		if !p.save(m) {
			p.t.Fatalf("SOS %d: %v, with %+v", i, p.failed, p.store.Stats())
		}
	}
	p.take(1) // which a node repeats, if it has to wait for room
	if p.drain(); !p.handed[all[len(all)-1].ID] {
		p.t.Fatal("the last SOS was not handed over")
	}
}

func TestSnapshotOrCloneLeavesAFullNodeItsHistory(t *testing.T) {
	t.Parallel()
	for _, hardLinks := range []bool{true, false} {
		p, folder, later := onDisk(t, 4<<20)
		held := p.store.Stats().Messages
		folder.Snapshot(hardLinks)
		if refused := p.relay(later); refused > 0 || p.store.Stats().Messages < held/2 {
			t.Errorf("%d were refused, and of %d messages it has come to %+v", refused, held, p.store.Stats())
		}
	}
}

func TestSnapshotsThatFillTheDiskKeepNoSOSOut(t *testing.T) {
	t.Parallel()
	p, folder, later := onDisk(t, 4<<20)
	limit := p.store.Stats().Limit
	for some := range slices.Chunk(later[:16_000], 2000) {
		folder.Snapshot(true)
		p.relay(some)
	}
	p.savesAll(ownSOS(0, 50))
	folder.DropSnapshots()
	upkeep(p.store, quotaRounds)
	if refused := p.relay(later[16_000:]); refused > 0 || p.store.Stats().Limit < limit {
		t.Errorf("with room again, %d were refused: %+v", refused, p.store.Stats())
	}
}

func TestDiskThatAnotherProgramFillsKeepsNoSOSOut(t *testing.T) {
	t.Parallel()
	first, whole, later := onDisk(t, 4<<20)
	for name, fill := range map[string]func(*memfs.Folder){
		"once":           func(*memfs.Folder) {},
		"behind a quota": func(folder *memfs.Folder) { folder.Quota = true },
		"for a while":    func(folder *memfs.Folder) { folder.Greedy = true },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { // a quota is forgotten after a minute
				folder := whole.Copy()
				folder.Capacity = 4 << 20
				p := first.twin(mustOpen(t, folder))
				p.t, folder.Capacity = t, folder.Used()
				fill(folder)
				p.savesAll(ownSOS(0, 20))
				upkeep(p.store, 3)
				folder.Greedy = false
				p.savesAll(ownSOS(20, 600))
				upkeep(p.store, 3)
				if p.relay(later[:3000]); p.relay(later[3000:4000]) > 0 || p.store.Stats().Refusing {
					t.Errorf("it has not made room for others' messages: %+v", p.store.Stats())
				}
				checkHolds(t, mustOpen(t, folder.Copy()), p.saved)
			})
		})
	}
}

func TestLowerLimitKeepsTheLatest(t *testing.T) {
	t.Parallel()
	const limit = 1 << 20
	all := flood(20_000, 200, 100)
	folder := flooded()
	p := newPhone(t, mustOpen(t, folder))
	p.endure(all, 200)
	must(t, p.store.Close())
	p.start(openLimited(t, folder, limit))
	upkeep(p.store, 1)
	if checkHistory(t, p.store, all); folder.Used() > limit || p.store.Stats().Messages < 1000 {
		t.Errorf("the folder has %d bytes: %+v", folder.Used(), p.store.Stats())
	}
	p.savesAll(ownSOS(0, 20))
}

func TestListOfIDsThatOutgrowsALoweredLimitMakesWay(t *testing.T) {
	t.Parallel()
	const limit = 500 << 10
	folder, old := flooded(), slices.DeleteFunc(course(1, 2000), isOwn)
	p := newPhone(t, openLimited(t, folder, 20<<20))
	p.endure(old, 20)
	must(t, p.resumeAmid(longList(old, 30_000), func() {}))
	must(t, p.store.Close())
	p.start(openLimited(t, folder, limit))
	upkeep(p.store, 3)
	p.receipt = inbox.Receipt{} // which must not open the inbox either
	all := slices.DeleteFunc(course(2, 600), isOwn)
	p.endure(all, 5)
	p.drain()
	if checkHolds(t, p.store, all[300:]); p.store.ledgerBytes > limit/4 || p.resumes != 1 || !p.handed[all[0].ID] {
		t.Errorf("after %d more resumes, the ledger has %d bytes: %+v", p.resumes, p.store.ledgerBytes, p.store.Stats())
	}
}

func TestRoomThatIsClaimedCountsTowardsTheLimit(t *testing.T) {
	const limit = 1 << 20
	folder := flooded()
	s := openLimited(t, folder, limit)
	if s.ClaimRoom(limit*2/3) || !s.ClaimRoom(limit/4) {
		t.Fatalf("the wrong claim was granted: %+v", s.Stats())
	}
	newPhone(t, s).endure(flood(3000, 200, 300), 7)
	held := s.Stats().Messages
	must(t, s.Close())
	s = openLimited(t, folder, limit)
	if !s.ClaimRoom(limit/4) || s.ClaimRoom(limit/3) || folder.Peak > limit*3/4 || s.Stats().Messages != held {
		t.Errorf("the store has had %d bytes and %d messages: %+v", folder.Peak, held, s.Stats())
	}
	if again := openLimited(t, folder.Copy(), limit).Stretches(); !slices.Equal(again, s.Stretches()) {
		t.Errorf("a restart has changed %v to %v", s.Stretches(), again)
	}
}

// A reader goes over a stretch again whenever its version has changed.
func TestStretchesThatHaveLostNothingHaveNoVersion(t *testing.T) {
	p := newPhone(t, openLimited(t, flooded(), 4<<20))
	for some := range slices.Chunk(flood(2000, 200, 300), 50) {
		if all := p.store.Stretches(); slices.ContainsFunc(all, func(s Stretch) bool { return s.Version != 0 }) {
			t.Fatalf("they are %v", all)
		}
		p.endure(some, len(some))
	}
	if len(p.store.Stretches()) < 3 {
		t.Errorf("there are only %v", p.store.Stretches())
	}
}
