package store

import (
	"slices"
	"testing"
	"testing/synctest"

	"floodlight.example/floodlight/internal/mesh/inbox"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/storetest"
)

func TestLostFirstBatchIsHandedOverThoughItsLogWasAway(t *testing.T) {
	all, folder := course(1, 20), flooded()
	p := newPhone(t, mustOpen(t, folder))
	p.receiveUnread(all)
	p.twin(p.store).take(inbox.MaxBatch) // which the application never gets
	folder = folder.Killed()
	undo := overlooks["away"](folder, filesOn(folder, format.Log))
	p.start(mustOpen(t, folder))
	undo()
	upkeep(p.store, 2*mostRelistRounds)
	p.catchUp(all)
}

func TestOldOwnMessagesOfBothKindsDoNotStopForgetting(t *testing.T) {
	var own, others []*message.Message
	for i := range 220 {
		own = append(own, ownMessage(uint64(i), message.Kind(min(i/100, 1)), floodStart, 130))
	}
	for i := range 800 {
		others = append(others, storetest.Unsigned(uint64(1000+i), message.Kind(min(i%5, 1)), uint32(floodStart+100+i/10), 300))
	}
	s := openLimited(t, goOn(t, flooded(), 0, slices.Concat(own, others)), 100<<10)
	if upkeep(s, deadRounds); s.steady.MemoryUse(s.use()) > 1.25 {
		t.Errorf("the keys take %.1f times their share", s.steady.MemoryUse(s.use()))
	}
}

func TestSecondLogMakesWayForAnSOSWhileTheFirstHasNoRoomForItsKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, folder := withUnsealedLog(t, othersOf(course(1, 60)))
		folder.Resize(0)
		folder.Fault = noRoomForKeys
		p.start(mustOpen(t, folder))
		p.endure(othersOf(course(2, 60)), 7)
		logs := filesOn(folder, format.Log)
		must(t, p.store.own.Provide(0))
		p.store.countOwnLogs()
		p.store.reserve = 0
		for i := 0; slices.ContainsFunc(logs, func(log string) bool { return slices.Contains(folder.Names(), log) }); i++ {
			folder.Resize(folder.Used()) // another program has taken what was left
			p.savesAll(ownSOS(i, 1))
		}
		folder.Fault = nil
		folder.Resize(0)
		if upkeep(p.store, 2); slices.Contains(folder.Names(), mixedName) || mustOpen(t, folder.Killed()).Mark().Forgotten() {
			t.Errorf("the folder has %v", folder.Names())
		}
	})
}

func TestLongerLogKeepsTheMessageThatFollowedAShorterSeal(t *testing.T) {
	folder, all := flooded(), othersOf(course(1, 8))
	p := newPhone(t, mustOpen(t, folder))
	s := p.store
	s.state.Vanished = 1 << 60
	p.receiveUnread(all[:3])
	spare := goOn(t, folder.Killed(), 0, nil)
	s.state.Vanished = 0
	s.EndSync(s.BeginSync()())
	p.receiveUnread(all[3:])
	log := filesOn(folder, format.Log)[0]
	spare.Put(log, folder.Bytes(log))
	checkHolds(t, mustOpen(t, spare), all)
}

func TestEmptyFileOfOwnMessagesIsNotTakenForMissing(t *testing.T) {
	folder := goOn(t, flooded(), 0, slices.DeleteFunc(course(1, 20), func(m *message.Message) bool { return isOwn(m) || m.Kind() == message.SOS }))
	log := filesOn(folder, format.Log)[0]
	own, _ := format.ParseName(log)
	own.Shelf = format.Own
	folder.Put(own.String(), nil)
	flip(folder, log, 100, 101)
	s := mustOpen(t, folder)
	if upkeep(s, calmRounds); s.Stats().Damaged != 1 {
		t.Errorf("one bad byte counts as %d", s.Stats().Damaged)
	}
}

func TestSendersThatAreOlderThanAStartsFoldAreDistrusted(t *testing.T) {
	folder := goOn(t, flooded(), 0, othersOf(flood(3000, 200, 200)))
	older := folder.Bytes(format.SendersName)
	openLimited(t, folder, 200<<10)
	folder = folder.Killed()
	folder.Put(format.SendersName, older)
	if mustOpen(t, folder).senders.Unlisted == 0 {
		t.Error("they are trusted, and the files that had the rest are gone")
	}
}
