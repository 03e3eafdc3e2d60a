package modeltest

import (
	"errors"
	"strings"
	"syscall"
	"testing"

	"floodlight.example/floodlight/internal/mesh/inbox"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/store"
	"floodlight.example/floodlight/internal/store/storetest"
	"floodlight.example/floodlight/internal/store/vfs/memfs"
)

func open(t *testing.T, folder *memfs.Folder) *store.Store {
	s, err := store.OpenFolder(folder, store.Options{})
	if err != nil {
		t.Fatal(err)
	}
	return s
}

// After a failed sync, a number is used a second time. A copy may have the first message.
func TestCopyOfAnUndoneWriteRefusesALaterCursor(t *testing.T) {
	var copied *memfs.Folder
	folder := memfs.New()
	folder.Fault = func(op memfs.Op, name string, _, _ int64) error {
		if op != memfs.Sync || !strings.HasPrefix(name, "log.") || copied != nil {
			return nil
		}
		copied = folder.Copy()
		return syscall.EIO
	}
	s := open(t, folder)
	for number := range uint64(2) {
		if err := s.Append(storetest.Unsigned(number, message.SOS, 1, 100)); err != nil {
			t.Fatal(err)
		}
		s.EndSync(s.BeginSync()())
	}
	restored := open(t, copied)
	read, cursor := s.History(0, 1)
	other, _ := restored.History(0, 1)
	given, _ := s.Starts().Before(cursor)
	if check, _ := restored.Starts().Before(cursor); check == given && other[0].Message.ID != read[0].Message.ID {
		t.Error("the restored copy accepts a cursor, and has another message before it")
	}
}

// A running copy cuts short a log that has no file of keys yet. No message is missing to show that.
func TestCopyUnpackedOverAnUnsealedListRepeatsNothing(t *testing.T) {
	folder, m := memfs.New(), storetest.Unsigned(0, message.SOS, 1, 100)
	folder.Fault = func(op memfs.Op, name string, _, _ int64) error {
		if op == memfs.Write && strings.HasPrefix(name, "keys.") {
			return syscall.EIO
		}
		return nil
	}
	s := open(t, folder)
	sync := func(errs ...error) {
		err := errors.Join(append(errs, s.BeginSync()())...)
		if s.EndSync(err); err != nil {
			t.Fatal(err)
		}
	}
	sync(s.Append(m))
	copied, ids := folder.Copy(), []message.ID{m.ID}
	for number := range uint64(4000) { // which fill the segment
		ids = append(ids, storetest.Unsigned(1+number, message.SOS, 1, 8).ID)
	}
	sync(s.Exclude(ids, true))
	sync(s.SetMark(inbox.Mark{Receipt: inbox.Receipt{1}}))
	restored := open(t, folder.Copy().Unpack(copied))
	if again, _ := restored.Unhanded(1, nil); len(again) > 0 && !restored.Mark().Forgotten() {
		t.Error("a message that the application has listed is handed over")
	}
}

// In this life the disk fills while a deletion that once failed is being tried again, slowly.
func TestSOSWaitsForADeletionThatIsTriedAgain(t *testing.T) { runLife(t, 300012) }

// In this one a start under a lower limit has room to seal one segment, and not another.
func TestSOSPassesTheLimitWhileOneOfTwoSealsFails(t *testing.T) { runLife(t, 400586) }

// An older copy is unpacked over a log and its own messages, and the next start has a lower limit and cannot write.
func TestSpareStaysUntilItsMessagesAreBackInHistory(t *testing.T) { runLife(t, 700154) }

// A copy is made from a damaged log. That is given up, and a failed sync then undoes what its audit had found.
func TestScrubFindsACopyThatLacksAMessage(t *testing.T) { runLife(t, 1000014) }

// Own SOS pass their ceiling while seals fail, and the next start has a dozen segments to seal and to merge.
func TestStartMakesRoomBetweenItsSeals(t *testing.T) { runLife(t, 1400320) }

// A backup is unpacked over a later folder, whose files then fill the disk.
func TestForeignFilesMakeWayForAnSOS(t *testing.T) { runLife(t, 1300571) }

// A backup brings back its file of senders, and only files of another history say that there had been a later one.
func TestStaleSendersOfAnUnpackedBackupLetNothingBeHandedOverTwice(t *testing.T) { runLife(t, 5800663) }

// Seals take the last room of a disk whose reserve is spent, and their logs can then go.
func TestSOSWaitsForTheSealsThatHaveTakenItsRoom(t *testing.T) {
	runUpgradedLife(t, 5900968, false)
}

// A pack still has files of another history at a second start, whose higher limit has room for their replies.
func TestFollowersMayStartOverForAnotherHistorysFilesInAPack(t *testing.T) { runLocalLife(t, 81002004) }
