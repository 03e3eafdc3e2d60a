package store

import (
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"floodlight.example/floodlight/internal/mesh/inbox"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/segment"
	"floodlight.example/floodlight/internal/store/storetest"
	"floodlight.example/floodlight/internal/store/vfs/memfs"
)

func TestDeadSectorUnderOneHeadStopsNoStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		all := course(1, 200)
		whole := goOn(t, flooded(), 0, all)
		for _, name := range []string{format.HeadName, format.SpareHeadName, filesOn(whole, format.Log)[0]} {
			folder := whole.Copy()
			failReads(folder, name, 0, 1, always)
			for range 2 {
				s := mustOpen(t, folder)
				for i, m := range slices.Concat(ownOf(all[:20]), all[20:]) {
					for round := 0; s.Get(m.Key) == nil; round++ {
						if upkeep(s, 1); round > 2*deadRounds {
							t.Fatalf("%s: message %d is lost: %+v", name, i, s.Stats())
						}
					}
				}
				must(t, s.Close())
			}
		}
	})
}

func TestNoUnreadableFileStopsAStartOrCostsASavedMessage(t *testing.T) {
	const limit = 400 << 10
	all, full := course(1, 1200), flooded()
	before := newPhone(t, openLimited(t, full, limit))
	before.endure(all, 7)
	must(t, before.store.Close())
	for _, shelf := range []format.Shelf{format.Own, format.Late, format.Log, format.Keys} {
		names := filesOn(full, shelf)
		for _, name := range []string{names[0], names[len(names)-1]} {
			synctest.Test(t, func(t *testing.T) {
				folder := full.Copy()
				failReads(folder, name, 0, math.MaxInt64, always)
				must(t, openLimited(t, folder, limit).Close())
				folder.Fault = nil
				p := before.twin(openLimited(t, folder, limit))
				p.t = t
				checkHolds(t, p.store, ownOf(all))
				p.endure(all, 7)
			})
		}
	}
}

func TestOrderThatCannotBeReadAtAStartStaysAnOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		folder, order := flooded(), deskOrder(1)
		start := func() *Store {
			s, err := OpenFolder(folder, Options{Orders: bySize(orderBytes)})
			must(t, err)
			return s
		}
		p := newPhone(t, start())
		p.endure(slices.Concat(course(1, 100), []*message.Message{order}, course(2, 300)), 5)
		must(t, p.store.Close())
		failReads(folder, "order", 0, math.MaxInt64, always)
		s := start()
		folder.Fault = nil
		upkeep(s, 2*calmRounds)
		if keys, _, _ := s.Orders(0); !slices.Contains(keys, order.Key) {
			t.Errorf("its orders are %v, and %+v", keys, s.Stats())
		}
	})
}

func TestSectorThatIsSlowToFailHoldsAStartUpOnlyBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const dead = 20 * segment.SectorBytes
		folder := goOn(t, flooded(), 0, course(1, 400))
		folder.Fault = func(op memfs.Op, name string, from, to int64) error {
			if op != memfs.Read || !strings.HasPrefix(name, "log") || from > dead || to <= dead {
				return nil
			}
			time.Sleep(2 * time.Second)
			return syscall.EIO
		}
		began := time.Now()
		s := mustOpen(t, folder)
		if time.Since(began) > 30*time.Second {
			t.Errorf("the start takes %v", time.Since(began))
		}
		time.Sleep(time.Minute)
		must(t, s.Close())
	})
}

// twinsOf gives messages with the same ids as the first of a course, and other keys.
func twinsOf(course int, first []*message.Message) (twins []*message.Message) {
	for i, m := range first {
		if !isOwn(m) {
			twins = append(twins, storetest.Unsigned(uint64(course<<20+i), m.Kind(), floodStart+1e4, len(m.Body())))
		}
	}
	return twins
}

func TestFailedReadsOfTheLedgerKeepNoSOSOutAndLoseNothing(t *testing.T) {
	const limit = 400 << 10
	all, later := course(1, 1500), slices.DeleteFunc(course(2, 300), isOwn)
	for _, prefix := range []string{"keys", ""} {
		synctest.Test(t, func(t *testing.T) {
			folder := flooded()
			p := newPhone(t, openLimited(t, folder, limit))
			for some := range slices.Chunk(all, 7) {
				p.insist(some)
			}
			p.drain()
			must(t, p.store.Close())
			s, resumes := openLimited(t, folder, limit), p.resumes
			p.start(s)
			failReads(folder, prefix, 0, math.MaxInt64, always)
			own, began := ownSOS(0, deadRounds-2), time.Now()
			for _, m := range own {
				if !p.save(m) {
					t.Fatal(p.failed)
				}
				s.Miss(keysOf(all))
				p.receive(slices.DeleteFunc(slices.Concat(all, twinsOf(1, all[:100]), later), isOwn)...)
				p.drain()
				upkeep(s, 1)
			}
			if time.Since(began) > 5*time.Second {
				t.Errorf("the calls took %v", time.Since(began))
			}
			folder.Fault = nil
			upkeep(s, 2)
			p.start(s) // the keeper's clock stands still, so it would never read again
			for some := range slices.Chunk(later, 7) {
				p.insist(some)
			}
			if p.drain(); p.resumes > resumes || s.Stats().Damaged > 0 || len(p.handed)+p.givenUp != len(all)+len(later)+len(own) {
				t.Errorf("%d resumes, %d handed over, %d missed, and %+v", p.resumes-resumes, len(p.handed), p.givenUp, s.Stats())
			}
			checkKnown(t, s, keysOf(slices.Concat(all, later, own)))
		})
	}
}

func TestStalledSyncCostsBoundedMemory(t *testing.T) {
	s := mustOpen(t, memfs.New())
	sync := s.BeginSync()
	count := uint64(0)
	for s.Append(storetest.Unsigned(count, message.Status, 0, 2000)) == nil {
		if count++; count*2000 > 8<<20 {
			t.Fatal("there is no bound")
		}
	}
	must(t, s.Append(storetest.Unsigned(count, message.SOS, 0, 2000)))
	s.EndSync(sync())
	must(t, s.syncNow())
	if s.Maintain(); s.Stats().Full || s.Losses() != 1 {
		t.Fatalf("%d losses, and %+v", s.Losses(), s.Stats())
	}
}

func TestFullDiskThatShowsAsAFailedSyncIsSaid(t *testing.T) {
	folder := flooded()
	s := mustOpen(t, folder)
	must(t, s.Append(ownMessage(1, message.SOS, floodStart, 20)))
	folder.Fault = func(op memfs.Op, _ string, _, _ int64) error {
		if op == memfs.Sync {
			return inbox.ErrDiskFull
		}
		return nil
	}
	s.EndSync(s.BeginSync()())
	if upkeep(s, 3); !s.Stats().Refusing || !s.Stats().Full {
		t.Errorf("after a failed sync: %+v", s.Stats())
	}
	folder.Fault = nil
	if upkeep(s, 1); s.Stats().Refusing {
		t.Errorf("after a good sync: %+v", s.Stats())
	}
}

// The files of keys are a full node's only memory of what it gave up.
func TestFullNodeThatLosesItsKeysRepeatsNothingAndCountsWhatIsMissed(t *testing.T) {
	t.Parallel()
	const limit = 400 << 10
	all := slices.DeleteFunc(course(1, 2500), isOwn)
	for _, handed := range []int{300, len(all)} {
		folder := flooded()
		p := newPhone(t, openLimited(t, folder, limit))
		p.endure(all[:handed], 7)
		p.drain()
		p.receiveUnread(all[handed:])
		must(t, p.store.Close())
		for _, name := range filesOn(folder, format.Keys) {
			folder.Delete(name)
		}
		fresh := newPhone(t, openLimited(t, folder.Copy(), limit))
		fresh.receipt = inbox.Receipt{1}
		for name, q := range map[string]*phone{"the same": p.twin(openLimited(t, folder, limit)), "a new": fresh} {
			if since := q.store.Stats().Since; slices.ContainsFunc(since[:], time.Time.IsZero) {
				t.Errorf("it has all since %v", since)
			}
			if q.drain(); len(q.handed)+q.givenUp < len(all) {
				t.Errorf("%s application lacks %d, and is told of %d", name, len(all)-len(q.handed), q.givenUp)
			}
			q.endure(all, 7)
		}
	}
}

func TestTwinsAreKnownWhateverBecomesOfTheKeys(t *testing.T) {
	t.Parallel()
	all, whole := course(1, 400), flooded()
	p := newPhone(t, mustOpen(t, whole))
	p.endure(all, 7)
	must(t, p.store.Close())
	for seed := range uint64(12) {
		folder := whole.Copy()
		fileFaults[seed%3](folder, filesOn(folder, format.Keys)[0], rand.New(rand.NewPCG(seed, 0)))
		q := p.twin(mustOpen(t, folder))
		q.insist(twinsOf(1, all))
		q.drain()
		if history, _ := q.store.History(0, 1000); len(history) != len(all) || q.store.Stats().Messages != len(all) {
			t.Errorf("seed %d: history has %d messages, and the store %+v", seed, len(history), q.store.Stats())
		}
	}
}

func TestDamageHidesNoCountOfWhatWasGivenUp(t *testing.T) {
	t.Parallel()
	const limit = 500 << 10
	all := flood(3000, 200, 300)
	full := goOn(t, flooded(), limit, all)
	for _, name := range slices.Concat(filesOn(full, format.SOS), filesOn(full, format.Lot), filesOn(full, format.Keys)) {
		folder := full.Copy()
		at := len(folder.Bytes(name)) / 2
		flip(folder, name, at, at+1)
		s := openLimited(t, folder, limit)
		var entries []Entry
		for tries := 0; s.Try(func() { entries, _ = s.History(0, len(all)) }) != nil && tries < 3; tries++ {
			s.Tidy()
		}
		count := len(entries)
		for _, e := range entries {
			count += e.GivenUp
		}
		if count < len(all)-1 || count > len(all) || count != len(entries)+s.GivenUp(0, s.End()) {
			t.Fatalf("with a byte of %s changed, history accounts for %d of %d messages", name, count, len(all))
		}
	}
}

func TestSlowApplicationIsToldOnlyOfWhatItMisses(t *testing.T) {
	t.Parallel()
	all := flood(6000, 200, 200)
	for _, atOnce := range []int{20, 45} {
		s := openLimited(t, flooded(), 500<<10)
		p := newPhone(t, s)
		for some := range slices.Chunk(all, atOnce) {
			p.receive(some[:len(some)/2]...)
			p.take(1, func() { p.receive(some...) })
		}
		stats := s.Stats()
		if p.drain(); p.givenUp == 0 || len(p.handed)+p.givenUp != stats.Messages+stats.GivenUp {
			t.Errorf("%d are handed over, and %d are said to be missed, of %+v", len(p.handed), p.givenUp, stats)
		}
	}
}

func TestKeysThatAreMadeAgainCountADamagedMessageOnce(t *testing.T) {
	t.Parallel()
	all, folder := someMessages(300), flooded()
	p := newPhone(t, mustOpen(t, folder))
	p.endure(all, 10)
	must(t, p.store.Close())
	flip(folder, filesOn(folder, format.Log)[0], 2000, 3000)
	for round := range 4 {
		p.start(mustOpen(t, folder))
		p.scrubAll()
		p.catchUp(all)
		if stats := p.store.Stats(); stats.Messages != len(all) || stats.GivenUp > 0 || stats.Damaged != 1 {
			t.Errorf("at start %d: %+v", round, stats)
		}
		if must(t, p.store.Close()); round%2 == 0 {
			for _, name := range filesOn(folder, format.Keys) {
				folder.Delete(name)
			}
		}
	}
}

func TestKeysThatAreMadeAgainCountAnyDamagedPlaceOnce(t *testing.T) {
	t.Parallel()
	whole := goOn(t, flooded(), 0, someMessages(40))
	log := filesOn(whole, format.Log)[0]
	for at := 0; at < 3000; at += 150 {
		folder := whole.Copy()
		flip(folder, log, at, at+1)
		for round := range 3 {
			p := newPhone(t, mustOpen(t, folder))
			if p.scrubAll(); p.store.Stats().Damaged != 1 {
				t.Fatalf("byte %d, at start %d: %+v", at, round, p.store.Stats())
			}
			must(t, p.store.Close())
			for _, name := range filesOn(folder, format.Keys) {
				folder.Delete(name)
			}
		}
	}
}
