package store

import (
	"bytes"
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"floodlight.example/floodlight/internal/mesh/inbox"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/ledger"
)

func TestOrderWithADeadSectorIsWrittenAgainInTheRoomThatIsBeingFreed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		folder, order := flooded(), deskOrder(2) // which the lot does not draw
		start := func() *Store {
			s, err := OpenFolder(folder, Options{MaxBytes: 4 << 20, Orders: bySize(orderBytes), Clock: func() time.Time { return time.Unix(floodStart, 0) }})
			must(t, err)
			return s
		}
		p := newPhone(t, start())
		p.endure(append([]*message.Message{order}, slices.DeleteFunc(flood(600, 200, 200), isOwn)...), 7)
		must(t, p.store.Close())
		s := start()
		failReads(folder, filesOn(folder, format.Order)[0], 100, 101, always)
		first := s.segments[0]
		for _, g := range s.segments[1:] {
			g.checkedBy = -1 // so that their files go at one stroke
		}

		// Every file must go, and the order has room only once the others have.
		s.limit, s.awaited, s.closeDue = 100<<10, 1, true
		s.settle()
		if first.shelves.Has(format.Log) {
			t.Fatal("the log has not gone")
		}
		upkeep(s, 2*deadRounds)
		checkHolds(t, s, []*message.Message{order})
	})
}

func TestSumsAreRightThoughASyncIsUnderWayWhenKeysAreMadeAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		folder, all := flooded(), someMessages(21)
		p := newPhone(t, mustOpen(t, folder))
		s, late := p.store, all[19]
		p.receiveUnread(all[:19])
		s.Miss([]message.Key{late.Key})
		upkeep(s, 1)
		s.closeDue = true
		s.settle()
		if !s.ledger.Has(ledger.Missed, late.Key) || s.runs[0].file == nil {
			t.Fatal("no file has the missed key")
		}
		p.receiveUnread(all[19:20])

		p.receive(all[20])
		p.flush(func() {
			s.noteBadRun(ledger.ReadError{Run: s.runs[0].layer.(*ledger.Run), Err: ledger.ErrDamaged})
			s.settle()
		})
		upkeep(s, briefRounds)
		checkKnown(t, s, keysOf(all))
	})
}

func TestFilesThatWereSparedForASnapshotMakeWayForAnSOSAtTheGivenLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		folder := goOn(t, flooded(), 256<<10, flood(1000, 200, 200))
		limit := folder.Used() + 4000
		folder.Snapshot(true)
		folder.Capacity = folder.Used() + 1000
		p := newPhone(t, openLimited(t, folder, limit))
		folder.DropSnapshots()
		folder.Capacity = 16 << 20
		if !p.save(ownSOS(0, 1)[0]) || folder.Used() > limit {
			t.Errorf("the send ends in %v, and the folder takes %d of %d bytes", p.failed, folder.Used(), limit)
		}
	})
}

func TestListedMessageThatAReplayLosesIsNotHandedOverAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		folder, all := flooded(), someMessages(40)
		p := newPhone(t, mustOpen(t, folder))
		p.endure(all, 5)
		must(t, p.keeper.Resume(inbox.Receipt{1}, slices.Collect(maps.Keys(p.handed))))
		p.flush()
		folder = folder.Killed()
		log := filesOn(folder, format.Log)[0]
		at := bytes.Index(folder.Bytes(log), all[12].Raw)
		flip(folder, log, at, at+1)
		p.start(mustOpen(t, folder))
		p.catchUp(all)
	})
}
