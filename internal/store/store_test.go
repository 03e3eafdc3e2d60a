package store

import (
	"errors"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"
	"testing/synctest"

	"floodlight.example/floodlight/internal/mesh/inbox"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/identity"
	"floodlight.example/floodlight/internal/store/storetest"
	"floodlight.example/floodlight/internal/store/vfs/memfs"
)

func TestFolderIsLockedAndPrivate(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "new", "data")
	s, err := Open(dir, Options{})
	must(t, err)
	if _, err := Open(dir, Options{}); !errors.Is(err, ErrLocked) {
		t.Fatalf("a second Open returned %v", err)
	}
	must(t, s.Close())
	must(t, os.Chmod(filepath.Join(dir, identity.Name), 0o644))
	again, err := Open(dir, Options{})
	must(t, err)
	must(t, again.Close())
	if !again.Identity().Equal(s.Identity()) {
		t.Fatal("the identity changed")
	}
	info, err := os.Stat(filepath.Join(dir, identity.Name))
	if must(t, err); runtime.GOOS != "windows" && info.Mode().Perm() != 0o600 {
		t.Fatalf("the key's mode is %v", info.Mode())
	}
}

func TestHistoryPages(t *testing.T) {
	all, folder := someMessages(500), memfs.New()
	p := newPhone(t, mustOpen(t, folder))
	p.live(all)
	p.receive(storetest.Unsigned(0, message.Status, 999, 8)) // a twin
	p.flush()
	p.receive(storetest.Unsigned(999, message.SOS, 0, 8)) // not synced
	whole, end := p.store.History(0, 1000)
	if !slices.EqualFunc(whole, all, func(e Entry, m *message.Message) bool { return e.Message.ID == m.ID }) || end != p.store.End() {
		t.Fatalf("history has %d messages up to %d, want %d in order up to %d", len(whole), end, len(all), p.store.End())
	}
	s := mustOpen(t, folder.Copy()) // cursors outlive a restart
	for _, most := range []int{1, 7, 200, 1000} {
		var forwards, backwards, page []Entry
		for at := inbox.Cursor(0); at < end; forwards = append(forwards, page...) {
			page, at = s.History(at, most)
		}
		for at := inbox.Cursor(math.MaxUint64); at > 0; backwards = append(backwards, page...) {
			page, at = s.HistoryBefore(at, most)
		}
		if slices.Reverse(backwards); !slices.Equal(ids(forwards), ids(whole)) || !slices.Equal(ids(backwards), ids(whole)) {
			t.Fatalf("pages of %d gave %d forwards and %d backwards", most, len(forwards), len(backwards))
		}
	}
	for at := inbox.Cursor(0); at < end+5; at += 3 { // any number is a cursor
		split, _ := slices.BinarySearchFunc(whole, at, func(e Entry, c inbox.Cursor) int { return int(e.At) - int(c) })
		after, _ := s.History(at, 1000)
		before, _ := s.HistoryBefore(at, 1000)
		if slices.Reverse(before); !slices.Equal(ids(after), ids(whole[split:])) || !slices.Equal(ids(before), ids(whole[:split])) {
			t.Fatalf("cursor %d has %d before and %d after it, want %d before", at, len(before), len(after), split)
		}
	}
	if s.Stats().Damaged != 0 {
		t.Fatal("a cursor inside a record was taken for damage")
	}
}

// The sync and the checkpoint run beside other calls. This is for the race detector above all.
func TestSyncRunsBesideOtherCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { // or a busy machine would pass for a hung disk
		dir, all := t.TempDir(), someMessages(3000)
		s, err := Open(dir, Options{Wake: func() {}})
		must(t, err)
		for group := range slices.Chunk(all, 100) {
			sync, done := s.BeginSync(), make(chan error)
			go func() { done <- sync() }()
			for _, m := range group {
				must(t, s.Append(m))
				s.Maintain()
			}
			s.EndSync(<-done)
		}
		must(t, s.Close())
		s, err = Open(dir, Options{})
		must(t, err)
		storetest.CheckSet(t, s, all)
		must(t, s.Close())
	})
}

func TestConformance(t *testing.T) {
	for name, limit := range map[string]int64{"short segments": 2 << 20, "no limit": 0} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			storetest.Run(t, func(t *testing.T) storetest.Disk {
				folder := memfs.New()
				s := openLimited(t, folder, limit)
				return storetest.Disk{
					Store: s,
					Sync:  func() { must(t, s.syncNow()); s.Maintain() },
					FailSync: func() {
						if folder.FailSyncs = 1; s.syncNow() == nil {
							t.Fatal("a failed sync was reported as good")
						}
					},
					Crash: func() inbox.Store {
						if s.Stats().Damaged > 0 {
							t.Fatal("a sound disk was taken for damaged")
						}
						folder = folder.AfterCut(rand.New(rand.NewPCG(1, 1)), 0)
						s = openLimited(t, folder, limit)
						return s
					},
				}
			})
		})
	}
}

func TestNewerFoldersAndOtherProgramsAreRefusedUntouched(t *testing.T) {
	refused := func(folder *memfs.Folder, name string, data []byte, want error) {
		t.Helper()
		folder.Put(name, data)
		if _, err := OpenFolder(folder, Options{}); !errors.Is(err, want) || folder.Steps > 0 {
			t.Errorf("with that %s, Open returned %v after %d writes, want %v", name, err, folder.Steps, want)
		}
	}
	for _, name := range []string{format.HeadName, format.SpareHeadName, format.SendersName, identity.Name, homeName} {
		refused(memfs.New(), name, []byte("Monday: the river is rising."), ErrDamaged)
	}
	used := goOn(t, flooded(), 0, someMessages(20))
	for _, name := range []string{format.HeadName, format.SpareHeadName, identity.Name} {
		refused(used.Copy(), name, format.Small(string(used.Bytes(name)[:16]), format.NewestVersion+1, nil), ErrNewerFormat)
	}
}

func TestLosingHeadsCostsNoMessage(t *testing.T) {
	all := flood(900, 200, 200)
	whole := goOn(t, goOn(t, flooded(), 0, all[:500]), 0, all[500:])
	for _, lost := range [][]string{{format.HeadName}, {format.SpareHeadName}, {format.HeadName, format.SpareHeadName}} {
		folder := whole.Copy()
		for _, name := range lost {
			flip(folder, name, 0, 40)
		}
		s := mustOpen(t, folder)
		storetest.CheckSet(t, s, all)
		if checkHistory(t, s, all); s.Mark() != mustOpen(t, whole.Copy()).Mark() {
			t.Errorf("without %v the mark is %v", lost, s.Mark())
		}
	}
}

func TestRelayingCostsTwoWritesAndTwoSyncsAGroup(t *testing.T) {
	folder, all := memfs.New(), someMessages(80)
	p := newPhone(t, mustOpen(t, folder))
	p.live(all[:20])
	steps, syncs, reads := folder.Steps, folder.Syncs, folder.Reads
	p.endure(all[20:], 3)
	if folder.Steps-steps > 4*20 || folder.Syncs-syncs > 2*20 || folder.Reads != reads {
		t.Fatalf("20 groups took %d steps, of which %d were syncs, and %d reads", folder.Steps-steps, folder.Syncs-syncs, folder.Reads-reads)
	}
}
