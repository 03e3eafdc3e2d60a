package store

import (
	"slices"
	"syscall"
	"testing"
	"testing/synctest"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/segment"
	"floodlight.example/floodlight/internal/store/vfs/memfs"
)

// overlook has a start miss some files, and returns what undoes that.
type overlook func(folder *memfs.Folder, names []string) (undo func())

var overlooks = map[string]overlook{
	"away": func(folder *memfs.Folder, names []string) func() {
		sound := folder.Copy()
		for _, name := range names {
			folder.Delete(name)
		}
		return func() {
			for _, name := range names {
				folder.Put(name, sound.Bytes(name))
			}
		}
	},
	"unsized": func(folder *memfs.Folder, names []string) func() {
		folder.Fault = func(op memfs.Op, name string, _, _ int64) error {
			if op <= memfs.Open && slices.Contains(names, name) {
				return syscall.EIO
			}
			return nil
		}
		return func() { folder.Fault = nil }
	},
}

func TestFilesThatAStartOverlookedComeBackWithoutAnother(t *testing.T) {
	t.Parallel()
	all, killed := course(1, 600), flooded()
	before := newPhone(t, mustOpen(t, killed))
	before.endure(all[:300], 7)
	before.receiveUnread(all[300:])
	for how, hide := range overlooks {
		for _, rounds := range []int{0, 100} {
			synctest.Test(t, func(t *testing.T) {
				t.Log(how, rounds)
				folder := killed.Killed()
				undo := hide(folder, slices.DeleteFunc(folder.Names(), func(text string) bool {
					name, ok := format.ParseName(text)
					return !ok || name.Shelf > format.Piece
				}))
				p := before.twin(mustOpen(t, folder))
				p.t = t
				if !p.save(ownSOS(0, 1)[0]) {
					t.Fatal(p.failed)
				}
				upkeep(p.store, rounds)
				undo()
				upkeep(p.store, 2*mostRelistRounds)
				checkHolds(t, p.store, all)
				p.drain()
				must(t, p.store.Close())
				p.start(mustOpen(t, folder))
				p.drain()
				if checkHolds(t, p.store, all); len(p.handed)+len(p.skipped) <= len(all) {
					t.Errorf("the application has %d messages", len(p.handed)+len(p.skipped))
				}
			})
		}
	}
}

func TestFullFoldersCallsAndOrdersThatAStartOverlookedComeBack(t *testing.T) {
	t.Parallel()
	order, folder := deskOrder(1), flooded()
	all := append([]*message.Message{order}, slices.DeleteFunc(flood(8000, 200, 200), isOwn)...)
	open := func(limit int64) *Store {
		s, err := OpenFolder(folder, Options{MaxBytes: limit, Orders: bySize(orderBytes)})
		must(t, err)
		return s
	}
	p := newPhone(t, open(1<<20))
	p.endure(all, 7)
	held := heldBy(p.store, all)
	must(t, p.store.Close())
	undo := overlooks["away"](folder, slices.Concat(filesOn(folder, format.Order), filesOn(folder, format.SOS), filesOn(folder, format.Late), filesOn(folder, format.Lot)))
	s := open(2 << 20) // so that no merge pushes any out
	undo()
	for range 2 {
		upkeep(s, 10)
		if keys, _, _ := s.Orders(0); !slices.Contains(keys, order.Key) {
			t.Error("the order is not listed")
		}
		checkHolds(t, s, held)
		must(t, s.Close())
		s = open(2 << 20)
	}
}

func TestOverlookedLogWhoseMessagesHaveTheirNumbersAgainIsNotTakenBack(t *testing.T) {
	t.Parallel()
	all := someMessages(30)
	p, folder := stored(t, all[:10])
	p.receiveUnread(all[10:20])
	folder = folder.Killed()
	log := filesOn(folder, format.Log)[1]
	undo := overlooks["away"](folder, []string{log})
	name, _ := format.ParseName(log)
	name.Shelf = format.Sent
	folder.Put(name.String(), format.Senders{}.Bytes()) // of a seal that had begun
	p.start(mustOpen(t, folder))
	for _, m := range all[10:] { // so that the files of keys are merged
		p.receiveUnread([]*message.Message{m})
		must(t, p.store.Close())
		p.start(mustOpen(t, folder))
	}
	must(t, p.store.Close())
	undo()
	checkHistory(t, mustOpen(t, folder), all)
}

func TestCallsOfALogThatACopyHasCutShortComeFromTheirOwnFile(t *testing.T) {
	t.Parallel()
	all, folder := someMessages(40), flooded()
	p := newPhone(t, mustOpen(t, folder))
	p.receiveUnread(all[:20])
	early := folder.Copy()
	p.receiveUnread(all[20:])
	must(t, p.store.Close())
	folder.Delete(filesOn(folder, format.Keys)[0])
	checkHolds(t, mustOpen(t, folder.Unpack(early)), slices.DeleteFunc(all, func(m *message.Message) bool { return m.Kind() != message.SOS }))
}

func TestOverlookedFileOfALaterSegmentIsTakenIn(t *testing.T) {
	t.Parallel()
	own := ownSOS(0, 12)
	folder, later := goOn(t, flooded(), 0, own[:3]), flooded()
	for some := range slices.Chunk(own[3:], 3) {
		later = goOn(t, later, 0, some)
	}
	s := mustOpen(t, folder)
	for _, name := range filesOn(later, format.Own) {
		folder.Put(name, later.Bytes(name))
	}
	folder.Put(format.Name{Start: 1, Segment: 99}.String(), nil)
	upkeep(s, 10)
	checkHolds(t, s, own)
}

func TestPacksThatAStartOverlookedComeBackWithoutAnother(t *testing.T) {
	t.Parallel()
	own := ownSOS(0, 100)
	sound := packed(t, flooded(), own)
	for how, hide := range overlooks {
		synctest.Test(t, func(t *testing.T) {
			t.Log(how)
			folder := inBlocks(sound.Copy())
			undo := hide(folder, packsOf(folder))
			s := openLimited(t, folder, packedLimit)
			upkeep(s, 10)
			undo()
			upkeep(s, 2*mostRelistRounds)
			checkHolds(t, s, own)
		})
	}
}

func TestLeftoverThatCannotBeLookedAtDoesNotReplaceItsCopyInAPack(t *testing.T) {
	t.Parallel()
	own := ownSOS(0, 17)
	folder := packed(t, flooded(), own)
	for _, name := range slices.Concat(filesOn(folder, format.Log), filesOn(folder, format.Spare)) {
		folder.Delete(name)
	}
	synctest.Test(t, func(t *testing.T) {
		overlooks["unsized"](folder, filesOn(folder, format.Own)[:1])
		s := openLimited(t, folder, packedLimit)
		upkeep(s, 10)
		checkHolds(t, s, own)
	})
}

func TestLogThatWasAwayWhenItsKeysWereMadeIsNotTakenToHoldItsCalls(t *testing.T) {
	t.Parallel()
	all := someMessages(40)
	folder := goOn(t, flooded(), 0, all)
	folder.Delete(filesOn(folder, format.Keys)[0])
	undo := overlooks["away"](folder, filesOn(folder, format.Log))
	must(t, mustOpen(t, folder).Close())
	undo()
	s := mustOpen(t, folder)
	s.giveUp(s.segments[0].part(format.Late))
	for i, m := range all {
		if s.Holds(m.Key) && s.Get(m.Key) == nil {
			t.Fatalf("message %d is said to be held, and cannot be read", i)
		}
	}
}

// A start that has only sealed an earlier one's log is dropped from the head once none of its files is found.
func TestOverlookedOrderOfAnIdleStartComesBack(t *testing.T) {
	order, folder := deskOrder(1), flooded()
	open := func() *Store {
		s, err := OpenFolder(folder, Options{Orders: bySize(orderBytes)})
		must(t, err)
		return s
	}
	newPhone(t, open()).receiveUnread([]*message.Message{order})
	folder = folder.Killed()
	must(t, open().Close())
	s := open()
	s.giveUp(s.segments[0].part(format.Log), s.segments[0].part(format.Late))
	must(t, s.Close())
	for range 20 { // which merge its file of keys
		p := newPhone(t, open())
		p.save(ownSOS(int(p.store.End()), 1)[0])
		must(t, p.store.Close())
	}
	undo := overlooks["away"](folder, filesOn(folder, format.Order))
	s = open()
	undo()
	upkeep(s, 10)
	checkHolds(t, s, []*message.Message{order})
	must(t, s.Close())
	checkHolds(t, open(), []*message.Message{order})
}

// The backup's head lacks the start that had mended the order's file.
func TestOrderStaysThoughAnUnpackedHeadDoesNotLeadToItsFile(t *testing.T) {
	t.Parallel()
	for _, others := range []int{0, 6000} { // which push out its other copies, and leave no room for it to come again
		order, folder := deskOrder(1), flooded()
		open := func() *Store {
			s, err := OpenFolder(folder, Options{MaxBytes: 300 << 10, Orders: bySize(orderBytes)})
			must(t, err)
			return s
		}
		p := newPhone(t, open())
		p.endure(append([]*message.Message{order}, othersOf(flood(others, 200, 200))...), 7)
		must(t, p.store.Close())
		old := p.store.segments[0].part(format.Order).File
		w := segment.NewWriter(folder, format.Name{Shelf: format.Order, Start: format.NewID(), Segment: old.Segment, Extra: old.Extra})
		for r := range (&segment.Reader{Folder: folder}).Records(old, 0) {
			w.Add(r)
		}
		_, err := w.Finish(nil)
		must(t, err)
		folder.Delete(old.String())
		for start := range 3 {
			p.start(open())
			p.endure(othersOf(course(start+1, 600)), 7)
			if keys, _, _ := p.store.Orders(0); !slices.Contains(keys, order.Key) || len(filesOn(folder, format.Order)) != 1 {
				t.Fatalf("among %d, the order is not listed, or not once among %q", others, filesOn(folder, format.Order))
			}
			checkHolds(t, p.store, []*message.Message{order})
			must(t, p.store.Close())
		}
	}
}
