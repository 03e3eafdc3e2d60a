package store

import (
	"errors"
	"slices"
	"syscall"
	"testing"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/store/vfs/memfs"
)

// onLargerDisk returns a full phone whose disk is large enough for it to leave room to other programs.
func onLargerDisk(t *testing.T, capacity, maxBytes int64) (*phone, *memfs.Folder, []*message.Message) {
	folder, all := flooded(), flood(36_000, 200, 1000)
	folder.Capacity = capacity
	p := newPhone(t, openLimited(t, folder, maxBytes))
	for ; p.store.Stats().GivenUp == 0; all = all[1000:] {
		p.relay(all[:1000])
	}
	return p, folder, all
}

func TestSnapshotsOfHardLinksKeepNothingOutWhileTheDiskHasRoom(t *testing.T) {
	t.Parallel()
	p, folder, later := onLargerDisk(t, 70e6, 0)
	for turn := range 3 {
		folder.Snapshot(true)
		some := later[turn*3000:][:3000]
		p.relay(some)
		checkHolds(t, p.store, some)
	}
}

func TestAClaimLeavesRoomForMessagesWhenTheDiskRunsShort(t *testing.T) {
	t.Parallel()
	const capacity, claim = 40 << 20, 10 << 20
	folder, all := flooded(), flood(6000, 200, 500)
	folder.Capacity = capacity
	p := newPhone(t, mustOpen(t, folder))
	if p.relay(all[:3000]); !p.store.ClaimRoom(claim) {
		t.Fatalf("the claim was refused: %+v", p.store.Stats())
	}
	folder.Resize(folder.Used() + 100<<10)
	upkeep(p.store, 2)
	if refused := p.relay(all[3000:]); refused > 0 || p.store.Stats().Messages < 1500 {
		t.Errorf("%d were refused: %+v", refused, p.store.Stats())
	}
	folder.Resize(capacity - claim)
	if upkeep(p.store, 2); p.store.Stats().Bytes < claim {
		t.Errorf("with room again, the claim does not count: %+v", p.store.Stats())
	}
}

// Of so many small steps, some end just under the size at which the folder deletes.
func TestRestartCostsAFullFolderNoMessage(t *testing.T) {
	t.Parallel()
	const limit = 300 << 10
	folder, all := flooded(), flood(2100, 10, 200)
	p := newPhone(t, openLimited(t, folder, limit))
	p.live(all[:2000])
	for i := 2000; i < len(all); i++ {
		p.insist(all[i : i+1])
		had := p.store.Stats()
		must(t, p.store.Close())
		if p.start(openLimited(t, folder, limit)); p.store.Stats().Messages != had.Messages || had.GivenUp == 0 {
			t.Fatalf("before a restart it said %+v, and now %+v", had, p.store.Stats())
		}
	}
}

// Chores wait for the head, and nothing but its sync may come to wake them.
func TestLogsAreSealedOnceAReadOnlyDiskTakesWrites(t *testing.T) {
	folder := flooded()
	newPhone(t, mustOpen(t, folder)).endure(flood(20, 200, 300), 20)
	folder = folder.Killed()
	folder.Fault = func(op memfs.Op, _ string, _, _ int64) error {
		return map[memfs.Op]error{memfs.Write: syscall.EROFS}[op]
	}
	s := mustOpen(t, folder)
	folder.Fault, s.reserve = nil, s.wantedReserve()
	if upkeep(s, 1); s.unsealed > 0 {
		t.Errorf("%d are not sealed", s.unsealed)
	}
}

func TestOnlyLogOfADiskThatFillsMakesWayForSOS(t *testing.T) {
	folder := flooded()
	folder.Capacity = 4 << 20
	p := newPhone(t, mustOpen(t, folder))
	p.relay(slices.DeleteFunc(flood(25, 200, 1000), isOwn))
	reserve := p.store.reserve
	folder.Resize(folder.Used())
	p.relay(flood(5, 200, 300))
	if upkeep(p.store, 3); p.store.Stats().GivenUp == 0 {
		t.Errorf("nothing could go: %q", folder.Names())
	}
	for i := 0; p.store.ownBytes < reserve/2; i++ {
		p.savesAll(ownSOS(i, 1))
		upkeep(p.store, 1)
	}
}

// Until its next look at the disk, the store spares every file as the snapshot's.
func TestSOSIsRefusedForASnapshotOnlyWhileThatLasts(t *testing.T) {
	for _, gone := range []bool{true, false} {
		folder := goOn(t, flooded(), 256<<10, flood(1000, 200, 200))
		folder.Snapshot(true)
		folder.Capacity = folder.Used() + 1000
		s, sos := openLimited(t, folder, 16<<20), ownSOS(0, 1)[0]
		held := s.Stats().Messages
		if gone {
			folder.DropSnapshots()
		}
		folder.Capacity, folder.Quota = folder.Used(), true
		must(t, s.Append(sos))
		err := s.BeginSync()()
		s.EndSync(err)
		if _, waits := errors.AsType[Shortage](err); waits != gone {
			t.Fatalf("the snapshot has gone: %v, but the SOS is to wait: %v (%v)", gone, waits, err)
		}
		if saved := newPhone(t, s).save(sos); saved != gone || !gone && s.Stats().Messages < held {
			t.Errorf("the snapshot has gone: %v, saved: %v, and of %d messages it holds %d", gone, saved, held, s.Stats().Messages)
		}
	}
}
