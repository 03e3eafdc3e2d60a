package store

import (
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"

	"floodlight.example/floodlight/internal/mesh/inbox"
	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/vfs"
	"floodlight.example/floodlight/internal/store/vfs/memfs"
)

func TestApplicationFromElsewhereIsToldOfAllThatItLacksOnceTheKeysAreLost(t *testing.T) {
	t.Parallel()
	all, elsewhere := slices.DeleteFunc(course(1, 2500), isOwn), course(3, 3000)
	folder := goOn(t, flooded(), 400<<10, all)
	for _, name := range filesOn(folder, format.Keys) {
		folder.Delete(name)
	}
	p := newPhone(t, mustOpen(t, folder))
	for _, m := range elsewhere {
		p.handed[m.ID] = true
	}
	p.receipt = inbox.Receipt{1}
	p.drain()
	if lacks := len(all) + len(elsewhere) - len(p.handed); p.givenUp < lacks {
		t.Errorf("it lacks %d, and is told of %d", lacks, p.givenUp)
	}
}

func TestOldDamageLeavesTheInboxOpenOnceTheKeysAreLost(t *testing.T) {
	t.Parallel()
	all := someMessages(100)
	p, folder := stored(t, all)
	p.drain()
	flip(folder, filesOn(folder, format.Log)[0], 2000, 3000)
	p.scrubAll()
	p.catchUp(all)
	must(t, p.store.Close())
	for _, name := range filesOn(folder, format.Keys) {
		folder.Delete(name)
	}
	if mustOpen(t, folder).Mark().Forgotten() {
		t.Error("the application must say what it has")
	}
}

func TestApplicationThatHasAllIsToldOfNoLossOnceTheKeysAreLost(t *testing.T) {
	t.Parallel()
	folder := flooded()
	p := newPhone(t, openLimited(t, folder, 400<<10))
	p.endure(slices.DeleteFunc(course(1, 2500), isOwn), 7)
	must(t, p.store.Close())
	for _, name := range filesOn(folder, format.Keys) {
		folder.Delete(name)
	}
	p.start(mustOpen(t, folder))
	if p.drain(); p.resumes != 1 || p.givenUp > 0 {
		t.Errorf("after %d resumes it is told of %d", p.resumes, p.givenUp)
	}
}

func TestDamageThatAReplayFindsCostsOnlyOneResume(t *testing.T) {
	all := someMessages(100)
	p, folder := stored(t, all)
	p.drain()
	flip(folder, filesOn(folder, format.Log)[0], 2000, 3000)
	for range 3 {
		must(t, p.store.Close())
		for _, name := range filesOn(folder, format.Keys) {
			folder.Delete(name)
		}
		p.start(mustOpen(t, folder))
		if p.catchUp(all); p.resumes != 1 {
			t.Fatalf("%d resumes", p.resumes)
		}
	}
}

// Only the next file of keys is left to say where the log had ended.
func TestLogThatIsCutShortRepeatsNothingThoughTheNextIsGone(t *testing.T) {
	all, folder := someMessages(40), flooded()
	p := newPhone(t, mustOpen(t, folder))
	p.receiveUnread(all[:20])
	p.store.spendAll()
	copied := folder.Copy()
	p.receiveUnread(all[20:])
	p.store.closeSegment()
	p.drain()
	must(t, p.store.Close())
	next := p.store.runs[1]
	keys, err := openRun(vfs.NewPool(folder, 1), next.File)
	must(t, err)
	_, err = p.store.writeRun(p.store.folder, []*run{keys})(nil, nil) // as a merge does once the segment has no files
	must(t, err)
	for _, name := range []string{filesOn(folder, format.Log)[1], filesOn(folder, format.Keys)[0]} {
		folder.Delete(name)
	}
	p.start(mustOpen(t, folder.Unpack(copied)))
	p.catchUp(all)
}

func TestFailedReadInAReplayBringsNoMissedKeyBack(t *testing.T) {
	all, folder := someMessages(100), flooded()
	s := mustOpen(t, folder)
	s.Miss(keysOf(all))
	must(t, errors.Join(s.syncNow(), s.Close()))
	newPhone(t, mustOpen(t, folder)).receiveUnread(all)
	killed := folder.Killed()
	failReads(killed, "keys", 0, 1, always)
	s = mustOpen(t, killed)
	killed.Fault = nil
	upkeep(s, 3)
	checkKnown(t, s, keysOf(all))
}

func failSyncs(folder *memfs.Folder, prefix string, times int) {
	folder.Fault = func(op memfs.Op, name string, _, _ int64) error {
		if op != memfs.Sync || !strings.HasPrefix(name, prefix) || times == 0 {
			return nil
		}
		times--
		return syscall.EIO
	}
}

func TestRetryOfASavedMessageOutlastsAFailedSync(t *testing.T) {
	folder, sos := flooded(), ownSOS(0, 2)
	p := newPhone(t, mustOpen(t, folder))
	p.save(sos[0])
	failSyncs(folder, "", math.MaxInt)
	p.send(sos[1])
	p.keeper.Await(0, sos[0])
	if p.flush(); !slices.Equal(keysOf(p.saved), keysOf(append(sos[:1:1], sos[0]))) {
		t.Errorf("%d sends are answered as saved", len(p.saved))
	}
}

func TestNothingIsBuiltOnWhatAStartCouldNotSync(t *testing.T) {
	folder, sos := flooded(), ownSOS(0, 2)
	var killed *memfs.Folder
	p := newPhone(t, mustOpen(t, folder))
	folder.Fault = func(op memfs.Op, name string, _, _ int64) error {
		if op == memfs.Sync && strings.HasPrefix(name, "log") {
			killed = folder.Killed()
		}
		return nil
	}
	all := append(someMessages(10), sos...)
	p.receive(all[:10]...)
	p.save(sos[0])

	failing := killed.Killed()
	failSyncs(failing, "", math.MaxInt)
	p = newPhone(t, mustOpen(t, failing))
	p.keeper.Await(0, sos[0])
	if p.flush(); p.failed == nil {
		t.Error("a retry is answered as saved, though no sync has worked")
	}

	failSyncs(killed, "", 1)
	if p = newPhone(t, mustOpen(t, killed)); !p.save(sos[1]) {
		t.Fatal(p.failed)
	}
	s := mustOpen(t, killed.AfterCut(rand.New(rand.NewPCG(0, 0)), 0))
	checkHistory(t, s, all)
}

func TestCrashWhileKeysAreMadeAgainCostsNoOwnMessage(t *testing.T) {
	t.Parallel()
	const limit = 400 << 10
	all := course(1, 1500)
	folder := goOn(t, flooded(), limit, all)
	s := openLimited(t, folder, limit)
	flip(folder, filesOn(folder, format.Keys)[0], 25, 26)
	var moments []*memfs.Folder
	folder.Fault = func(op memfs.Op, name string, _, _ int64) error {
		if op == memfs.Rename && strings.HasPrefix(name, "keys") && len(moments) < 5 {
			moments = append(moments, folder.Copy())
		}
		return nil
	}
	if upkeep(s, 5); len(moments) < 2 {
		t.Fatal("the keys are not made again in steps")
	}
	for _, killed := range moments {
		checkHolds(t, openLimited(t, killed, limit), ownOf(all))
	}
}
