package store

import (
	"bytes"
	"slices"
	"strings"
	"syscall"
	"testing"

	"floodlight.example/floodlight/internal/mesh/inbox"
	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/ledger"
	"floodlight.example/floodlight/internal/store/vfs"
	"floodlight.example/floodlight/internal/store/vfs/memfs"
)

// A caller whose look-up has met a failed read offers what the store has.
func TestTwinWhoseIDIsForgottenIsNotWrittenAgain(t *testing.T) {
	p, all := newPhone(t, mustOpen(t, flooded())), someMessages(10)
	s, twin := p.store, twinsOf(1, all[:1])[0]
	p.receiveUnread(append(all, twin))
	s.change(ledger.Remove(ledger.IDs, ledger.Word(twin.Key.Tag)), ledger.Remove(ledger.Keys, all[0].Key))
	must(t, p.keeper.Append(twin))
	p.flush()
	checkKnown(t, s, keysOf(append(all[1:], twin)))
}

func TestMessageOfALostFirstBatchIsHandedOverThoughDamageTookIt(t *testing.T) {
	folder, all := flooded(), someMessages(40)
	p := newPhone(t, mustOpen(t, folder))
	p.receiveUnread(all)
	p.twin(p.store).take(inbox.MaxBatch)
	must(t, p.store.Close())
	log := filesOn(folder, format.Log)[0]
	at := bytes.Index(folder.Bytes(log), all[12].Raw)
	flip(folder, log, at, at+1)
	p.start(mustOpen(t, folder))
	p.store.History(0, len(all))
	upkeep(p.store, briefRounds)
	p.drain()
	p.catchUp(all)
}

// The start has more segments to replay than it keeps in memory, so it merges their keys as it goes.
func TestStartDeletesNothingBeforeItHasSeenWhatMustStay(t *testing.T) {
	const limit = 400 << 10
	folder := goOn(t, flooded(), 2*limit, flood(6000, 200, 200))
	for _, name := range filesOn(folder, format.Keys) {
		folder.Delete(name)
	}
	had, headWritten := folder.Sizes(), 0
	folder.Fault = func(op memfs.Op, text string, _, _ int64) error {
		if op == memfs.Rename && text == format.HeadName+vfs.DraftSuffix { // before its replay, and once it knows its state
			headWritten++
		}
		if _, was := had[text]; op == memfs.Remove && was && headWritten < 2 {
			t.Errorf("%s is deleted", text)
		}
		return nil
	}
	must(t, openLimited(t, folder, limit).Close())
}

func TestKeysFromACopyThatWentOnLongerHideNoMessage(t *testing.T) {
	folder, others, own := flooded(), someMessages(30), ownSOS(0, 1)
	p := newPhone(t, mustOpen(t, folder))
	p.receiveUnread(others[:10])
	parted := goOn(t, folder, 0, others[10:])
	for _, name := range filesOn(parted, format.Keys) {
		parted.Delete(name)
	}
	p.savesAll(own)
	p.store.closeDue = true
	p.store.settle()
	must(t, p.store.Close())
	for _, name := range parted.Names() {
		if len(parted.Bytes(name)) > len(folder.Bytes(name)) {
			folder.Put(name, parted.Bytes(name))
		}
	}
	s := mustOpen(t, folder)
	upkeep(s, briefRounds)
	checkHolds(t, s, append(others, own...))
}

func TestOwnFileThatAFailedSyncHasLeftShutsNoInbox(t *testing.T) {
	folder := goOn(t, flooded(), 0, someMessages(20))
	mark := mustOpen(t, folder.Copy()).Mark()
	failed := goOn(t, folder, 0, ownSOS(0, 1))
	folder = goOn(t, folder, 0, nil)
	name, _ := format.ParseName(filesOn(failed, format.Own)[0])
	folder.Put(name.String(), failed.Bytes(name.String()))
	name.Shelf = format.Log
	folder.Put(name.String(), nil)
	if got := mustOpen(t, folder).Mark(); got != mark {
		t.Errorf("the mark was %v, and is %v", mark, got)
	}
}

func TestKeptSinceOutlivesAMergeAndAPowerCut(t *testing.T) {
	folder := goOn(t, flooded(), 400<<10, slices.DeleteFunc(flood(400, 20, 200), isOwn))
	s := openLimited(t, folder, 400<<10)
	for _, g := range slices.Clone(s.segments[:len(s.segments)/2]) {
		s.giveUp(g.parts...)
	}
	for _, l := range s.litter {
		folder.Delete(l.name)
	}
	last := s.runs[len(s.runs)-1]
	_, err := s.writeRun(folder, s.runs)(nil, s.summariesOf(0, last.Extra))
	must(t, err)
	if got, want := openLimited(t, folder.Copy(), 400<<10).Stats().Since, s.Stats().Since; got != want || want[0].IsZero() {
		t.Errorf("it has all since %v, and says %v", want, got)
	}
}

func TestSealsThatFailLeaveNoDraftsBehind(t *testing.T) {
	folder := flooded()
	p := newPhone(t, mustOpen(t, folder))
	p.receiveUnread(someMessages(20))
	folder.Fault = func(op memfs.Op, name string, _, _ int64) error {
		if op == memfs.Read && strings.HasPrefix(name, "keys.") {
			return syscall.EIO
		}
		return nil
	}
	p.store.closeDue = true
	upkeep(p.store, 20)
	drafts := slices.DeleteFunc(folder.Names(), func(name string) bool { return !strings.HasPrefix(name, "keys.") })
	if p.store.unsealed == 0 || len(drafts) > 0 {
		t.Errorf("%d segments are unsealed, and the folder has %v", p.store.unsealed, drafts)
	}
}

// A sync with no records writes its seal over the last, which is not yet durable.
func TestShorterSealSpoilsNoMessageBeforeIt(t *testing.T) {
	folder, all := flooded(), someMessages(6)
	p := newPhone(t, mustOpen(t, folder))
	s := p.store
	s.state.Vanished = 1 << 60
	p.receiveUnread(all[:3])
	s.state.Vanished = 0
	s.EndSync(s.BeginSync()())
	p.receiveUnread(all[3:])
	checkHolds(t, mustOpen(t, folder.Killed()), all)
}
