package store

import (
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"floodlight.example/floodlight/internal/mesh/inbox"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/segment"
	"floodlight.example/floodlight/internal/store/vfs"
	"floodlight.example/floodlight/internal/store/vfs/memfs"
)

// failReads has each read of some files fail, from one offset up to another, for as long as on is true.
func failReads(folder *memfs.Folder, prefix string, from, to int64, on func() bool) {
	folder.Fault = func(op memfs.Op, name string, lo, hi int64) error {
		if op == memfs.Read && strings.HasPrefix(name, prefix) && max(lo, from) < min(hi, to) && on() {
			return syscall.EIO
		}
		return nil
	}
}

func always() bool { return true }

// stored returns a phone that has some messages, which it has not handed over, only on its disk.
func stored(t *testing.T, all []*message.Message) (*phone, *memfs.Folder) {
	folder := flooded()
	p := newPhone(t, mustOpen(t, folder))
	p.receiveUnread(all)
	must(t, p.store.Close())
	p.start(mustOpen(t, folder))
	return p, folder
}

const badSector = 5 * segment.SectorBytes

func TestNoReaderPassesOverAFailedReadOrTakesItForDamage(t *testing.T) {
	all := someMessages(500)
	for name, read := range readers {
		for prefix, rounds := range map[string]int{"log": deadRounds - 1, "": 5 * deadRounds} {
			p, folder := stored(t, all)
			failReads(folder, prefix, 0, math.MaxInt64, always)
			for range rounds {
				if err := p.store.Try(func() { read(p.store, all) }); !errors.Is(err, inbox.ErrUnreadable) {
					t.Fatalf("%s gave %v", name, err)
				}
				p.drain()
				upkeep(p.store, 1)
			}
			if len(p.handed) > 0 || p.givenUp > 0 || p.store.JustUnreadable() || !p.save(ownSOS(0, 1)[0]) {
				t.Fatalf("%s: %d were handed over and %d missed, and a send gave %v", name, len(p.handed), p.givenUp, p.failed)
			}
			folder.Fault = nil
			upkeep(p.store, 2)
			if checkHistory(t, p.store, append(all[:500:500], p.saved...)); p.store.Stats().Damaged > 0 || !p.store.JustUnreadable() {
				t.Errorf("%s: %+v", name, p.store.Stats())
			}
		}
	}
}

func TestDeadSectorIsWrittenOffOnceAndItsMessagesComeBack(t *testing.T) {
	all := someMessages(500)
	for name, read := range readers {
		for _, recovers := range []bool{true, false} {
			p, folder := stored(t, all)
			p.drain()
			failReads(folder, filesOn(folder, format.Log)[0], badSector, badSector+1, always)
			rounds := 0
			for ; p.store.Try(func() { read(p.store, all) }) != nil && rounds < 100; rounds++ {
				upkeep(p.store, 1)
			}
			if stats := p.store.Stats(); rounds < deadRounds || rounds > deadRounds+3 || stats.Damaged != 1 || stats.Messages < len(all)-20 {
				t.Fatalf("%s was held up for %d rounds, with %+v", name, rounds, stats)
			}
			if recovers {
				folder.Fault = nil
				upkeep(p.store, 2*calmRounds)
				checkHolds(t, p.store, all)
			}
			p.catchUp(all)
			if history, _ := p.store.History(0, 1000); len(history) != len(all) || p.store.Stats().Damaged != 1 || p.resumes+p.givenUp > 0 {
				t.Errorf("%s: history has %d, with %+v", name, len(history), p.store.Stats())
			}
		}
	}
}

func TestFlakyReadsAreNoDamageAndRepeatNothing(t *testing.T) {
	all, random := someMessages(1000), rand.New(rand.NewPCG(1, 1))
	p, folder := stored(t, all)
	failReads(folder, "", 0, math.MaxInt64, func() bool { return random.IntN(3) == 0 })
	for range 3 * deadRounds {
		readers["history"](p.store, all)
		p.start(p.store) // whose keeper tries again at once
		p.endure(all[random.IntN(900):][:100], 100)
		upkeep(p.store, 1)
	}
	folder.Fault = nil
	upkeep(p.store, 2)
	p.start(p.store)
	if p.catchUp(all); p.store.Stats().Damaged > 0 || p.resumes > 0 {
		t.Errorf("after %d resumes: %+v", p.resumes, p.store.Stats())
	}
}

func TestMessageThatCannotBeReadIsKeptButNotOffered(t *testing.T) {
	all := someMessages(500)
	p, folder := stored(t, all)
	failReads(folder, "l", 0, math.MaxInt64, always)
	s, key := p.store, all[100].Key
	if s.Get(key) != nil || !s.Serves(key) || s.Get(all[101].Key) == nil {
		t.Fatal("it is read, or denied at once, or an SOS is not read from its copy")
	}
	if upkeep(s, briefRounds); !s.Holds(key) || s.Serves(key) {
		t.Fatal("it is dropped, or still offered")
	}
	folder.Fault = nil
	if upkeep(s, 1); !s.Serves(key) || s.Get(key) == nil {
		t.Fatal("it has not come back")
	}
}

func TestUnreadableFilesStopNeitherDeletionNorAnSOS(t *testing.T) {
	t.Parallel()
	const limit = 500 << 10
	all := flood(20_000, 200, 200)
	for _, shelf := range []format.Shelf{format.Log, format.SOS, format.Own, format.Sent, format.Keys} {
		folder := flooded()
		p := newPhone(t, openLimited(t, folder, limit))
		p.endure(all[:2000], 20)
		failReads(folder, filesOn(folder, shelf)[0], 0, math.MaxInt64, always)
		for i, some := range slices.Collect(slices.Chunk(all[2000:19_000], 200)) {
			if p.relay(some); !p.save(ownSOS(i, 1)[0]) {
				t.Fatalf("%v: %v", shelf, p.failed)
			}
		}
		if p.start(p.store); p.relay(all[19_000:]) > 0 || folder.Peak > limit || !p.handed[all[len(all)-1].ID] {
			t.Errorf("%v: with a peak of %d bytes, %+v", shelf, folder.Peak, p.store.Stats())
		}
	}
}

// onSluggishDisk runs a test on a store that works as it does in a node. delay says how long each call takes.
func onSluggishDisk(t *testing.T, all []*message.Message, delay func(op memfs.Op, name string, from, to int64) time.Duration, test func(*testing.T, *Store)) {
	_, folder := stored(t, all)
	folder = folder.Copy()
	synctest.Test(t, func(t *testing.T) {
		var slow atomic.Bool
		folder.Fault = func(op memfs.Op, name string, from, to int64) error {
			if slow.Load() {
				time.Sleep(delay(op, name, from, to))
			}
			return nil
		}
		s, err := OpenFolder(folder, Options{Wake: func() {}})
		must(t, err)
		slow.Store(true)
		test(t, s)
		slow.Store(false)
		time.Sleep(2 * time.Hour)
		upkeep(s, 2*lateRounds)
		s.settle()
		if checkHolds(t, s, all); s.Stats().Damaged > 0 {
			t.Errorf("it counts as damage: %+v", s.Stats())
		}
		must(t, s.Close())
	})
}

func promptly(t *testing.T, what string, call func()) {
	t.Helper()
	began := time.Now()
	if call(); time.Since(began) > time.Second {
		t.Errorf("%s takes %v", what, time.Since(began))
	}
}

func TestHungOrSlowReadsOfMessagesHoldNoCallUp(t *testing.T) {
	all := someMessages(2000)
	for _, each := range []time.Duration{time.Hour, 200 * time.Millisecond} {
		onSluggishDisk(t, all, func(op memfs.Op, name string, _, _ int64) time.Duration {
			if op == memfs.Read && !strings.HasPrefix(name, "keys") {
				return each
			}
			return 0
		}, func(t *testing.T, s *Store) {
			for range 2 * deadRounds {
				for name, read := range readers {
					promptly(t, name, func() { read(s, all[:100]) })
				}
				promptly(t, "upkeep", s.Maintain)
				time.Sleep(time.Second)
			}
		})
	}
}

func TestReaderThatComesBackToASlowDiskGetsAll(t *testing.T) {
	all := someMessages(600)
	for _, each := range []time.Duration{2 * time.Second, 200 * time.Millisecond} {
		onSluggishDisk(t, all, func(memfs.Op, string, int64, int64) time.Duration { return each }, func(t *testing.T, s *Store) {
			got, at := 0, inbox.Cursor(0)
			for tries := 0; got < len(all); tries++ {
				var page []Entry
				var next inbox.Cursor
				if s.Try(func() { page, next = s.History(at, 64) }) == nil {
					got, at = got+len(page), next
				} else if tries > 3000 {
					t.Fatalf("it has got %d", got)
				}
				if time.Sleep(inbox.ReadPause); tries%10 == 0 {
					s.Maintain()
				}
			}
		})
	}
}

func TestHungPlaceLeavesTheRestReadable(t *testing.T) {
	all := slices.DeleteFunc(flood(2000, 200, 200), func(m *message.Message) bool { return m.Kind() == message.SOS })
	onSluggishDisk(t, all, func(op memfs.Op, name string, from, to int64) time.Duration {
		if op == memfs.Read && strings.HasPrefix(name, "log") && strings.HasSuffix(name, "00") && from <= badSector && badSector < to {
			return time.Hour
		}
		return 0
	}, func(t *testing.T, s *Store) {
		readers["get"](s, all)
		s.Maintain()
		if slices.ContainsFunc(all[400:], func(m *message.Message) bool { return s.Get(m.Key) == nil }) {
			t.Error("a message of another file cannot be read")
		}
	})
}

func TestSoundMessagesNearAHungSectorAreRead(t *testing.T) {
	const mostInASector = 32
	all, waiting := flood(2000, 200, 200), 0
	onSluggishDisk(t, all, func(op memfs.Op, name string, from, to int64) time.Duration {
		if op == memfs.Read && strings.HasPrefix(name, "log") && strings.HasSuffix(name, "00") && from <= badSector && badSector < to {
			return time.Hour
		}
		return 0
	}, func(_ *testing.T, s *Store) {
		waiting = len(slices.DeleteFunc(slices.Clone(all), func(m *message.Message) bool { return s.Get(m.Key) != nil }))
	})
	if waiting == 0 || waiting > mostInASector {
		t.Errorf("%d messages cannot be read", waiting)
	}
}

// hang makes one kind of call on some files take an hour.
func hang(hangs memfs.Op, prefix string) func(memfs.Op, string, int64, int64) time.Duration {
	return func(op memfs.Op, name string, _, _ int64) time.Duration {
		if op == hangs && strings.HasPrefix(name, prefix) {
			return time.Hour
		}
		return 0
	}
}

func TestHungLedgerOrOpenHoldsNoCallUpAndRepeatsNothing(t *testing.T) {
	all := someMessages(2000)
	for op, prefix := range map[memfs.Op]string{memfs.Read: "keys", memfs.Open: "log"} {
		onSluggishDisk(t, all, hang(op, prefix), func(t *testing.T, s *Store) {
			for _, sos := range ownSOS(0, 2*deadRounds) {
				promptly(t, "a round", func() {
					for _, read := range readers {
						read(s, all[:20])
					}
					for _, m := range all[:20] {
						if !s.Has(m.Key) {
							_ = s.Append(m) // a repeat shows at the end
						}
					}
					if must(t, s.Append(sos)); op == memfs.Read { // or else its own log would hang
						must(t, s.syncNow())
					}
				})
				promptly(t, "upkeep", s.Maintain)
				time.Sleep(time.Second)
			}
		})
	}
}

func TestNewKeyOnAHungDiskHoldsNoCallUp(t *testing.T) {
	onSluggishDisk(t, someMessages(1), hang(memfs.Write, "identity"), func(t *testing.T, s *Store) {
		old, changes := s.Identity(), 0
		for range 2 {
			promptly(t, "a new key", func() { s.NewIdentity(func(err error) { must(t, err); changes++ }) })
		}
		if s.Tidy(); !s.Identity().Equal(old) {
			t.Error("it signs with a key that is not on the disk")
		}
		time.Sleep(5 * time.Hour)
		if s.Tidy(); changes != 1 || s.Identity().Equal(old) || !s.SignsAs(ownOrigin) {
			t.Errorf("after %d changes it has the old key, or has dropped that", changes)
		}
	})
}

func TestHungWritesHoldNoCallUp(t *testing.T) {
	all := course(1, 6000)
	onSluggishDisk(t, all[:1], func(op memfs.Op, _ string, _, _ int64) time.Duration {
		if op > memfs.Read {
			return time.Minute
		}
		return 0
	}, func(t *testing.T, s *Store) {
		synced := make(chan error)
		promptly(t, "relaying", func() {
			must(t, s.Append(all[1]))
			sync := s.BeginSync()
			go func() { synced <- sync() }()
			for i, m := range all[2:] {
				if must(t, s.Append(m)); i%100 == 0 {
					s.Maintain()
				}
			}
			must(t, s.SetHome([]byte("first")))
			must(t, s.SetHome([]byte("later")))
		})
		s.EndSync(<-synced)
		if must(t, s.syncNow()); string(s.Home(5)) != "later" {
			t.Errorf("after a sync its home is %q", s.Home(5))
		}
		checkHolds(t, s, all)
	})
}

func TestFolderWithMoreFilesThanMayBeOpen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { // in real time, a slow close is not waited for
		all := flood(6000, 200, 200)
		folder := goOn(t, flooded(), 3<<20, all)
		s := openLimited(t, folder, 3<<20)
		if checkHistory(t, s, all); len(folder.Names()) < 2*mostOpenFiles || folder.OpenFiles() > mostOpenFiles {
			t.Errorf("%d of %d files are open", folder.OpenFiles(), len(folder.Names()))
		}
		if must(t, s.Close()); folder.OpenFiles() != 0 {
			t.Errorf("%d are left open", folder.OpenFiles())
		}
	})
}

func TestDamagedMessagesAreCountedOnceThoughTheyAreGivenUp(t *testing.T) {
	all, folder := flood(4000, 200, 200), flooded()
	p := newPhone(t, openLimited(t, folder, 1<<20))
	p.receiveUnread(all[:1000])
	s := p.store
	failReads(folder, filesOn(folder, format.Log)[0], 0, 1, always)
	upkeep(s, 2*deadRounds)
	followed, next := s.History(0, len(all))
	folder.Fault = nil
	p.endure(all, 20)
	upkeep(s, 2*calmRounds)
	later, _ := s.History(next, len(all))
	told := len(followed)
	for _, e := range later {
		told += 1 + e.GivenUp
	}
	if stats := s.Stats(); told != len(all) || stats.Damaged == 0 || s.GivenUp(0, s.End()) != stats.GivenUp {
		t.Errorf("a follower is given or told of %d, with %+v", told, stats)
	}
}

func TestHungMergeStopsNoDeletion(t *testing.T) {
	const limit = 2 << 20
	folder := flooded()
	p := newPhone(t, openLimited(t, folder, limit))
	p.store.busy[merging]++ // which never ends
	if refused := p.relay(flood(12_000, 200, 200)); refused > 0 || folder.Peak > limit || p.store.Stats().GivenUp == 0 {
		t.Errorf("%d were refused, with a peak of %d bytes", refused, folder.Peak)
	}
}

// remote is a folder on a network's disk, where the calls that move no data can hang too.
type remote struct {
	*memfs.Folder
	hung *atomic.Bool
}

type remoteFile struct {
	vfs.File
	disk remote
}

func (d remote) wait() {
	if d.hung.Load() {
		time.Sleep(time.Hour)
	}
}

func (d remote) Free() (int64, bool)     { d.wait(); return d.Folder.Free() }
func (d remote) Shared(name string) bool { d.wait(); return d.Folder.Shared(name) }
func (f remoteFile) Close() error        { f.disk.wait(); return f.File.Close() }

func (d remote) Open(name string) (vfs.File, error) {
	f, err := d.Folder.Open(name)
	return remoteFile{f, d}, err
}

func (d remote) Read(name string) (vfs.File, error) {
	f, err := d.Folder.Read(name)
	if err != nil {
		return nil, err
	}
	return remoteFile{f, d}, nil
}

func TestHungCloseOrStatfsHoldsNoCallUp(t *testing.T) {
	const limit = 8 << 20 // so that no send waits for a deletion
	all := flood(9000, 200, 200)
	folder := remote{goOn(t, flooded(), 3<<20, all[:6000]), new(atomic.Bool)}
	folder.Capacity = limit * 4
	synctest.Test(t, func(t *testing.T) {
		s, err := OpenFolder(folder, Options{MaxBytes: limit, Wake: func() {}})
		must(t, err)
		folder.hung.Store(true)
		for i, sos := range ownSOS(0, 300) {
			promptly(t, "a round", func() {
				s.History(0, 10_000) // which opens more files than may stay so
				for _, m := range all[6000+10*i:][:10] {
					_ = s.Append(m) // the node relays from memory what is refused
				}
				must(t, errors.Join(s.Append(sos), s.syncNow()))
			})
			promptly(t, "upkeep", s.Maintain)
			time.Sleep(time.Second)
		}
		if stats := s.Stats(); stats.Limit != limit || stats.Damaged > 0 {
			t.Errorf("meanwhile it says %+v", stats)
		}
		folder.hung.Store(false)
		time.Sleep(2 * time.Hour)
		upkeep(s, 2*lateRounds)
		s.settle()
		checkHolds(t, s, ownSOS(0, 300))
		must(t, s.Close())
	})
}

func TestDiskThatStopsAnsweringDuringAStartIsNoDamage(t *testing.T) {
	all := append(ownSOS(0, 3), someMessages(400)...)
	folder := goOn(t, flooded(), 0, all[:300])
	newPhone(t, mustOpen(t, folder)).receiveUnread(all[300:])
	for _, first := range []string{"keys.", "log.", "own."} {
		synctest.Test(t, func(t *testing.T) {
			var from time.Time
			killed := folder.Killed()
			killed.Fault = func(op memfs.Op, name string, _, _ int64) error {
				if op == memfs.Read && from.IsZero() && strings.HasPrefix(name, first) {
					from = time.Now()
				}
				if op == memfs.Read && time.Since(from) < 30*time.Second {
					return syscall.EIO
				}
				return nil
			}
			s := mustOpen(t, killed)
			if checkHolds(t, s, all); s.Stats().Damaged > 0 || s.Mark().Forgotten() || int(s.End()) != len(all)+1 {
				t.Errorf("from the first read of %s*: history ends at %d, with %+v", first, s.End(), s.Stats())
			}
		})
	}
}
