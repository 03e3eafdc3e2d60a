package store

import (
	"crypto/ed25519"
	"errors"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"floodlight.example/floodlight/internal/mesh/inbox"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/segment"
	"floodlight.example/floodlight/internal/store/storetest"
	"floodlight.example/floodlight/internal/store/vfs/memfs"
)

// lived returns a folder whose last ten messages are not handed over, as a stop or a kill leaves it.
func lived(t *testing.T, all []*message.Message, stops bool) (*phone, *memfs.Folder) {
	folder := memfs.New()
	p := newPhone(t, mustOpen(t, folder))
	p.live(all[:len(all)-10])
	p.drain()
	p.receive(all[len(all)-10:]...)
	if p.flush(); stops {
		must(t, p.store.Close())
	}
	return p, folder.Copy()
}

// surviving lists those of some messages that any file has a sound record of.
func surviving(folder *memfs.Folder, all []*message.Message) []*message.Message {
	sound, reader := map[message.Key]bool{}, segment.Reader{Folder: folder}
	for _, text := range folder.Names() {
		if name, ok := format.ParseName(text); ok && name.Shelf <= format.Order {
			for m := range reader.Messages([]segment.File{{Name: name, Bytes: int64(len(folder.Bytes(text)))}}, math.MaxUint64) {
				sound[m.Message.Key] = true
			}
		}
	}
	return slices.DeleteFunc(slices.Clone(all), func(m *message.Message) bool { return !sound[m.Key] })
}

// readers are the ways in which a running store reads its files.
var readers = map[string]func(s *Store, all []*message.Message){
	"history":   func(s *Store, all []*message.Message) { s.History(0, len(all)) },
	"backwards": func(s *Store, all []*message.Message) { s.HistoryBefore(s.End(), len(all)) },
	"arrivals":  func(s *Store, _ []*message.Message) { s.Arrivals(0, func(*message.Message) bool { return true }) },
	"get": func(s *Store, all []*message.Message) {
		for _, m := range all {
			s.Get(m.Key)
		}
	},
}

func TestDamageAnywhereCostsOnlyWhatItHits(t *testing.T) {
	t.Parallel()
	all, ways := someMessages(50), slices.Sorted(maps.Keys(readers))
	for _, stops := range []bool{true, false} {
		before, folder := lived(t, all, stops)
		log := filesOn(folder, format.Log)[0]
		end := len(folder.Bytes(log)) - 100
		for i, at := 0, 0; at < end; i, at = i+1, at+23+188*int(1-seeds(1)) {
			damaged, length := folder.Copy(), []int{1, 1, 40, 700}[at%4]
			flip(damaged, log, at, min(at+length, end))
			left := surviving(damaged, all)
			p := before.twin(mustOpen(t, damaged))
			if way := i % (len(ways) + 1); way < len(ways) {
				readers[ways[way]](p.store, all)
				p.store.Tidy()
				storetest.CheckSet(t, p.store, left)
			}
			p.scrubAll()
			storetest.CheckSet(t, p.store, left)
			if p.catchUp(all); p.store.Stats().Damaged != 1 || p.resumes > 0 && (stops || length == 1) {
				t.Fatalf("%d bytes at %d have led to %d resumes, and %+v", length, at, p.resumes, p.store.Stats())
			}
			must(t, p.store.Close())
			q := p.twin(mustOpen(t, damaged))
			q.scrubAll()
			q.catchUp(all)
			if history, _ := q.store.History(0, 1000); len(history) != len(all) || q.resumes != p.resumes || q.store.Stats().Damaged != 1 || q.givenUp > 0 {
				t.Fatalf("after %d bytes at %d and a restart: %d in history, %d resumes, %+v", length, at, len(history), q.resumes, q.store.Stats())
			}
		}
	}
}

// The power may go after damage is found, taking the note of it but not the copy that was fetched.
func TestPowerCutWhileHealing(t *testing.T) {
	t.Parallel()
	all := someMessages(100)
	before, folder := lived(t, all, true)
	log := filesOn(folder, format.Log)[0]
	flip(folder, log, 0, 1000)
	for seed := range seeds(200) {
		damaged := folder.Copy()
		p := before.twin(mustOpen(t, damaged))
		readers["get"](p.store, all)
		if p.store.Tidy(); p.store.Stats().Messages == len(all) || p.store.Losses() == 0 || p.store.Drops() == 0 {
			t.Fatal("the damaged messages are still in the set, or no loss was counted")
		}
		p.receive(all...)
		damaged.CutAt = damaged.Steps + 1 + int(seed%5)
		p.flush()
		p = p.twin(mustOpen(t, damaged.AfterCut(rand.New(rand.NewPCG(seed, 0)), 0.7)))
		p.scrubAll()
		p.catchUp(all)
	}
}

func TestDamageToTheLastMarkRepeatsNothingWithoutAReceipt(t *testing.T) {
	all, folder := someMessages(20), memfs.New()
	before := newPhone(t, mustOpen(t, folder))
	before.endure(all, 5)
	log := filesOn(folder, format.Log)[0]
	for at := len(folder.Bytes(log)) - 300; at < len(folder.Bytes(log)); at++ {
		damaged := folder.Copy()
		flip(damaged, log, at, at+1)
		p := before.twin(mustOpen(t, damaged))
		p.receipt = inbox.Receipt{}
		p.catchUp(all)
	}
}

func TestLostExclusionsCloseTheInbox(t *testing.T) {
	all, folder := someMessages(20), memfs.New()
	p := newPhone(t, mustOpen(t, folder))
	p.handed[all[0].ID], p.receipt = true, inbox.Receipt{1}
	p.take(1)
	flip(folder, filesOn(folder, format.Log)[0], 20, 21)
	if p.start(mustOpen(t, folder.Copy())); !p.store.Mark().Forgotten() {
		t.Error("the inbox is open")
	}
	p.catchUp(all)
}

func TestBodyThatImitatesRecordsIsNone(t *testing.T) {
	folder := memfs.New()
	p := newPhone(t, mustOpen(t, folder))
	first := someMessages(3)
	p.endure(first, 3)
	log := filesOn(folder, format.Log)[0]
	copied := folder.Bytes(log)
	forged, err := message.Sign(ed25519.NewKeyFromSeed(ownSeed), message.Draft{Body: copied})
	must(t, err)
	p.endure([]*message.Message{forged}, 1)
	flip(folder, log, len(copied), len(copied)+1)
	checkHistory(t, mustOpen(t, folder.Copy()), first)
}

// In the end the folder has only the file of own messages, so that must have been mended.
func TestSavedMessageOutlivesAnyFaultOfOneFile(t *testing.T) {
	t.Parallel()
	own := ownSOS(0, 3)
	whole := goOn(t, flooded(), 0, own)
	for _, shelf := range []format.Shelf{format.Log, format.Own, format.Spare} {
		for seed := range uint64(60) {
			folder := whole.Copy()
			fileFaults[seed%3](folder, filesOn(folder, shelf)[0], rand.New(rand.NewPCG(seed, 0)))
			p := newPhone(t, mustOpen(t, folder))
			storetest.CheckSet(t, p.store, own)
			p.scrubAll()
			checkHistory(t, p.store, own)
			must(t, p.store.Close())
			for _, name := range slices.Concat(filesOn(folder, format.Log), filesOn(folder, format.Spare)) {
				folder.Delete(name)
			}
			checkHolds(t, mustOpen(t, folder), own)
		}
	}
}

var fileFaults = []func(folder *memfs.Folder, name string, random *rand.Rand){
	func(folder *memfs.Folder, name string, _ *rand.Rand) { folder.Delete(name) },
	func(folder *memfs.Folder, name string, random *rand.Rand) {
		folder.Put(name, folder.Bytes(name)[:random.IntN(len(folder.Bytes(name)))])
	},
	func(folder *memfs.Folder, name string, random *rand.Rand) {
		at := random.IntN(len(folder.Bytes(name)))
		flip(folder, name, at, at+1)
	},
}

func TestFolderWithRoomGetsAllBackAfterAnyFaultOfOneFile(t *testing.T) {
	t.Parallel()
	all, whole := flood(1200, 200, 300), flooded()
	before := newPhone(t, mustOpen(t, whole))
	before.store.Miss(keysOf(all[900:]))
	before.endure(all, 20)
	must(t, before.store.Close())
	for seed := range 9 + seeds(18) {
		random, folder := rand.New(rand.NewPCG(seed, 0)), whole.Copy()
		names := filesOn(folder, []format.Shelf{format.SOS, format.Keys, format.Log}[seed%3])
		fileFaults[seed/3%3](folder, names[random.IntN(len(names))], random)
		p := before.twin(mustOpen(t, folder))
		readers["get"](p.store, all)
		p.scrubAll()
		if p.catchUp(all); p.resumes > 0 || p.givenUp > 0 || p.store.Stats().Messages != len(all) || p.store.Stats().GivenUp > 0 {
			t.Errorf("seed %d: %d resumes, and %+v", seed, p.resumes, p.store.Stats())
		}
	}
}

// Whatever becomes of one file, nothing is handed over twice, and the inbox opens again.
func TestDamageToAFullFolder(t *testing.T) {
	t.Parallel()
	const limit = 1600 << 10
	all, full := flood(4000, 200, 300), flooded()
	before := newPhone(t, openLimited(t, full, limit))
	before.store.Miss(keysOf(all[3900:]))
	before.endure(all, 20)
	held := before.store.Stats().Messages
	must(t, before.store.Close())
	for seed := range 9 * seeds(8) {
		random, folder := rand.New(rand.NewPCG(seed, 0)), full.Copy()
		names := filesOn(folder, []format.Shelf{format.SOS, format.Keys, format.Log}[seed%3])
		name := names[random.IntN(len(names))]
		fileFaults[seed/3%3](folder, name, random)
		p := before.twin(openLimited(t, folder, limit))
		if p.scrubAll(); p.store.Stats().Bytes > limit {
			t.Errorf("with damage to %s, the folder counts as %d bytes", name, p.store.Stats().Bytes)
		}
		if oneByte := seed/3%3 == 2; oneByte && seed%3 != 1 && p.store.Stats().Messages < held-1 {
			t.Errorf("one byte of %s has cost more than one message", name)
		}
		readers["get"](p.store, all)
		p.endure(all, 20) // the neighbours still have everything
		for some := range slices.Chunk(all, 20) {
			p.insist(some)
		}
		checkKnown(t, p.store, keysOf(all))
		for i := 0; i < len(all); i += 20 {
			p.receive(storetest.Unsigned(uint64(i+1), all[i+1].Kind(), floodStart+1000, len(all[i+1].Body())))
			p.drain()
		}
		must(t, p.store.Close())
		q := p.twin(openLimited(t, folder, limit))
		fresh := storetest.Unsigned(1e6, message.SOS, floodStart+2000, 20)
		q.endure(all, 20)
		if q.endure([]*message.Message{fresh}, 1); !q.handed[fresh.ID] || q.resumes > before.resumes+2 {
			t.Errorf("after damage to %s, a new call was handed over: %v, with %d resumes", name, q.handed[fresh.ID], q.resumes)
		}
	}
}

func TestFileThatIsPutBackAfterAStartCounts(t *testing.T) {
	all := flood(600, 200, 300)
	folder := goOn(t, flooded(), 0, all)
	log := filesOn(folder, format.Log)[0]
	data := folder.Bytes(log)
	folder.Delete(log)
	folder = goOn(t, folder, 0, nil)
	folder.Put(log, data)
	storetest.CheckSet(t, mustOpen(t, folder), all)
}

func FuzzStart(f *testing.F) {
	whole := flooded()
	newPhone(f, openLimited(f, whole, 100<<10)).endure(flood(300, 200, 200), 5)
	names := whole.Names()
	f.Add(uint(3), uint(40), []byte("noise"))
	f.Fuzz(func(t *testing.T, file, at uint, noise []byte) {
		folder, name := whole.Copy(), names[file%uint(len(names))]
		data := folder.Bytes(name)
		copy(data[at%uint(len(data)+1):], noise)
		folder.Put(name, data)
		p := newPhone(t, openLimited(t, folder, 100<<10))
		p.scrubAll()
		if p.drain(); !p.save(ownSOS(0, 1)[0]) {
			t.Fatal(p.failed)
		}
	})
}

// The log has the only sound copy, and a message that was fetched again would be in history twice.
func TestDamagedCopyIsMendedBeforeItsLogGoes(t *testing.T) {
	const limit = 1 << 20
	all := flood(2500, 200, 300)
	folder := goOn(t, flooded(), limit, all[:500])
	flip(folder, filesOn(folder, format.SOS)[0], 100, 101)
	p := newPhone(t, openLimited(t, folder, limit))
	if p.receiveUnread(all[500:]); p.store.segments[0].shelves.Has(format.Log) {
		t.Fatal("the log has not gone")
	}
	checkHistory(t, p.store, all)
	checkHolds(t, p.store, slices.DeleteFunc(all, func(m *message.Message) bool { return m.Kind() != message.SOS }))
}

// A sector is written off only after a minute, and by then the log has gone.
func TestCopyWithADeadSectorIsWrittenAgainBeforeItsLogGoes(t *testing.T) {
	const limit = 1 << 20
	all := flood(2500, 200, 300)
	folder := goOn(t, flooded(), limit, all[:500])
	failReads(folder, filesOn(folder, format.SOS)[0], 100, 101, always)
	p := newPhone(t, openLimited(t, folder, limit))
	if p.receiveUnread(all[500:]); p.store.segments[0].shelves.Has(format.Log) {
		t.Fatal("the log has not gone")
	}
	upkeep(p.store, 2*deadRounds)
	checkHistory(t, p.store, all)
	checkHolds(t, p.store, slices.DeleteFunc(all, func(m *message.Message) bool { return m.Kind() != message.SOS }))
}

func TestDamagedCopyIsMendedBeforeItsLogGoesThoughTheDiskIsFull(t *testing.T) {
	all := flood(2500, 200, 300)
	folder := goOn(t, flooded(), 4<<20, all)
	flip(folder, filesOn(folder, format.SOS)[0], 100, 101)
	p := newPhone(t, openLimited(t, folder, 4<<20))
	folder.Capacity = folder.Used()
	for second := range 2 * fullRounds { // since nothing goes for a disk that is full only briefly
		p.savesAll(ownSOS(5*second, 5))
		p.store.seconds++ // with no scrub, which would find the damage first
	}
	if p.store.segments[0].shelves.Has(format.Log) {
		t.Fatal("the log has not gone")
	}
	p.scrubAll()
	checkHolds(t, p.store, slices.DeleteFunc(all, func(m *message.Message) bool { return m.Kind() != message.SOS }))
}

func TestSegmentThatIsMissingWholeIsNotGivenUp(t *testing.T) {
	all := someMessages(3000)
	sound := goOn(t, flooded(), 0, all)
	for missing := range uint64(3) {
		folder := sound.Copy()
		for _, text := range folder.Names() {
			if name, is := format.ParseName(text); is && name.Segment == missing {
				folder.Delete(text)
			}
		}
		s := mustOpen(t, folder)
		for _, m := range all {
			if !s.Has(m.Key) {
				must(t, s.AppendLate(m))
			}
		}
		must(t, errors.Join(s.Exclude(nil, true), s.SetMark(inbox.Mark{Receipt: inbox.Receipt{1}}), s.syncNow()))
		page := s.After(0, 2*len(all), false)
		due, end := s.Unhanded(2*len(all), nil)
		if givenUp := s.GivenUp(0, end) + s.Missed(end) + page.GivenUp; len(due) != len(all) || givenUp > 0 ||
			slices.ContainsFunc(page.Entries, func(e Entry) bool { return e.GivenUp > 0 }) {
			t.Errorf("without segment %d, the inbox has %d of %d, and some count as given up: %d", missing, len(due), len(all), givenUp)
		}
	}
}

// As when a backup is unpacked over a folder that had given the file up, and has since lost its keys.
func TestCopyThatComesBackAfterItsKeysWereMadeAgainRepeatsNothing(t *testing.T) {
	for _, shelf := range []format.Shelf{format.Late, format.Own} {
		t.Run(shelf.String(), func(t *testing.T) { comeBack(t, shelf) })
	}
}

func comeBack(t *testing.T, shelf format.Shelf) {
	all := slices.Insert(someMessages(3000), 500, ownSOS(0, 3)...)
	sound := goOn(t, flooded(), 0, all)
	files := filesOn(sound, shelf)
	folder, back := sound.Copy(), files[len(files)/2]
	gone, _ := format.ParseName(back)
	for _, text := range folder.Names() {
		if name, is := format.ParseName(text); is && name.Segment == gone.Segment && name.Shelf != format.Lot {
			folder.Delete(text)
		}
	}
	must(t, mustOpen(t, folder).Close())
	folder.Put(back, sound.Bytes(back))
	s, handed := mustOpen(t, folder), map[message.ID]int{}
	must(t, errors.Join(s.Exclude(nil, true), s.SetMark(inbox.Mark{Receipt: inbox.Receipt{1}}), s.syncNow()))
	for turn := range byte(2) {
		due, end := s.Unhanded(2*len(all), nil)
		for _, m := range due {
			handed[m.ID]++
		}
		must(t, s.SetMark(inbox.Mark{Receipt: inbox.Receipt{2 + turn}, Cursor: end}))
		for _, m := range all {
			if !s.Has(m.Key) {
				must(t, s.AppendLate(m))
			}
		}
		must(t, s.syncNow())
	}
	for i, m := range all {
		if handed[m.ID] != 1 {
			t.Fatalf("message %d is handed over %d times", i, handed[m.ID])
		}
	}
	checkHolds(t, s, all)
}
