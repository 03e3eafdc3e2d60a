package store

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"

	"floodlight.example/floodlight/internal/mesh/inbox"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/vfs"
	"floodlight.example/floodlight/internal/store/vfs/memfs"
)

// stillIn copies those of a folder's files that it had at an earlier time too.
func stillIn(folder, earlier *memfs.Folder) *memfs.Folder {
	copied := folder.Copy()
	for _, name := range copied.Names() {
		if earlier.Bytes(name) == nil {
			copied.Delete(name)
		}
	}
	return copied
}

// The copy lists the folder, and reads each file that is still there after the node has deleted most of them.
func TestCopyOfARunningFullNodeHasAllThatItHadSaved(t *testing.T) {
	t.Parallel()
	for limit, all := range map[int64][]*message.Message{2 << 20: flood(14_000, 200, 200), 300 << 10: course(1, 3000)} {
		folder := flooded()
		p := newPhone(t, openLimited(t, folder, limit))
		p.endure(all[:len(all)*2/3], 10)
		listed, saved := folder.Copy(), slices.Clone(p.saved)
		p.endure(all[len(all)*2/3:], 10)
		q := p.twin(openLimited(t, stillIn(folder, listed), limit))
		checkHolds(t, q.store, saved)
		q.scrubAll()
		if q.endure(all, 10); q.store.Stats().Damaged > 0 {
			t.Errorf("the copy counts damage: %+v", q.store.Stats())
		}
	}
}

// A copy made while the node runs has each file from a different moment.
func TestNoMixtureOfMomentsLosesASavedMessageOrRepeatsAny(t *testing.T) {
	t.Parallel()
	const limit = 4 << 20
	all, folder := course(1, 600), flooded()
	p := newPhone(t, openLimited(t, folder, limit))
	var moments []*memfs.Folder
	for some := range slices.Chunk(all, 50) {
		p.endure(some, 5)
		moments = append(moments, folder.Copy())
	}
	for seed := range seeds(80) {
		random, mixed := rand.New(rand.NewPCG(seed, 0)), memfs.New()
		first := random.IntN(len(moments))
		for _, name := range moments[first].Names() {
			if data := moments[first+random.IntN(len(moments)-first)].Bytes(name); data != nil {
				mixed.Put(name, data)
			}
		}
		if seed%2 == 0 { // and is unpacked over the folder
			mixed = folder.Copy().Unpack(mixed)
		}
		q := p.twin(openLimited(t, mixed, limit))
		checkHolds(t, q.store, ownOf(all[:50*(first+1)]))
		q.scrubAll()
		q.catchUp(all)
	}
}

func TestBackupUnpackedOverAnyFolderIsWholeAndKeepsWhatThatSaved(t *testing.T) {
	t.Parallel()
	for _, limit := range []int64{0, 500 << 10} {
		courses := [][]*message.Message{course(1, 700), course(2, 700), course(3, 60), course(4, 300)}
		first := goOn(t, flooded(), limit, courses[0])
		folders := []*memfs.Folder{first, goOn(t, first, limit, courses[1]), goOn(t, first, limit, courses[2]), goOn(t, flooded(), limit, courses[3])}
		all := slices.Concat(courses...)
		held := func(folder *memfs.Folder) []*message.Message { return heldBy(mustOpen(t, folder.Copy()), all) }
		for i, backup := range folders {
			for j, under := range folders {
				folder := under.Copy().Unpack(backup)
				if stats := openLimited(t, folder.Copy(), limit).Stats(); limit > 0 && stats.Bytes > limit {
					t.Errorf("%d over %d starts with %+v", i, j, stats)
				}
				s := mustOpen(t, folder)
				checkHolds(t, s, slices.Concat(held(backup), held(under)))
				if foreign := j != i && (j != 0 || i == 3); s.Mark().Forgotten() != foreign || s.Stats().Damaged > 0 {
					t.Errorf("%d over %d has the mark %v, and %+v", i, j, s.Mark(), s.Stats())
				}
				must(t, s.Close())
				for _, text := range folder.Names() {
					if name, ok := format.ParseName(strings.TrimPrefix(text, asidePrefix)); ok && s.head.Rank(name) < 0 {
						t.Errorf("%d over %d has left %s", i, j, text)
					}
				}
			}
		}
	}
}

func TestFaultAtEveryStepOfTheStartAfterARestore(t *testing.T) {
	t.Parallel()
	all := course(1, 200)
	backup := goOn(t, flooded(), 0, all[:100])
	later := backup.Copy()
	before := newPhone(t, mustOpen(t, later))
	before.endure(all[100:], 5)
	later.Unpack(backup)
	for step, reached := 1, true; reached; step++ {
		folder := later.Copy()
		folder.CutAt = step
		_, _ = OpenFolder(folder, Options{})
		reached = folder.Steps >= step
		failing, calls := later.Copy(), 0
		failing.Fault = func(op memfs.Op, _ string, _, _ int64) error {
			if op > memfs.Read {
				if calls++; calls == step {
					return syscall.EIO
				}
			}
			return nil
		}
		for _, after := range []*memfs.Folder{folder.AfterCut(rand.New(rand.NewPCG(uint64(step), 0)), 0.5), folder.Killed(), failing} {
			p := before.twin(mustOpen(t, after))
			upkeep(p.store, 3)
			checkHolds(t, p.store, all)
			p.receipt = inbox.Receipt{}
			p.drain()
		}
	}
}

func TestNodeStartsOnADiskThatTakesNoWritesAndSavesOnceItDoes(t *testing.T) {
	all := course(1, 300)
	backup := goOn(t, flooded(), 0, all[:100])
	killed := backup.Copy()
	newPhone(t, mustOpen(t, killed)).endure(all[100:], 5)
	for _, cause := range []error{syscall.EROFS, syscall.ENOSPC} {
		for held, folder := range map[int]*memfs.Folder{300: killed.Copy(), 100: killed.Copy().Unpack(backup)} {
			folder.Fault = func(op memfs.Op, _ string, _, _ int64) error {
				if op > memfs.Read {
					return cause
				}
				return nil
			}
			p, sos := newPhone(t, mustOpen(t, folder)), ownSOS(0, 1)
			upkeep(p.store, 3)
			if checkHistory(t, p.store, all[:held]); p.save(sos[0]) {
				t.Fatal("it says that it has saved a message")
			}
			folder.Fault = nil
			if upkeep(p.store, 3); !p.save(sos[0]) || p.store.Stats().Refusing {
				t.Fatalf("%v, with %+v", p.failed, p.store.Stats())
			}
			kept := all
			if vfs.IsFull(cause) { // it gives up others' messages for the SOS
				kept = ownOf(all)
			}
			checkHolds(t, mustOpen(t, folder.AfterCut(rand.New(rand.NewPCG(0, 0)), 0)), slices.Concat(kept, sos))
		}
	}
}

// The backup has nothing to give, and its reserve is spent. So only the other history's files can make room.
func TestBackupThatFillsTheDiskKeepsNoSOSOut(t *testing.T) {
	t.Parallel()
	all := course(1, 300)
	backup := goOn(t, flooded(), 0, nil)
	setReserve(backup, 0)
	for _, ownFiles := range []bool{true, false} { // without them, logs and spares have the only copies
		mixed := goOn(t, backup, 0, all).Unpack(backup)
		for _, name := range filesOn(mixed, format.Own) {
			if !ownFiles {
				mixed.Delete(name)
			}
		}
		for step, saved := 1, false; !saved; step++ {
			folder, sos := mixed.Copy(), ownSOS(0, 1)
			folder.Capacity, folder.CutAt = folder.Used(), step
			if s, err := OpenFolder(folder, Options{}); err == nil {
				saved = newPhone(t, s).save(sos[0])
			}
			after := folder.AfterCut(rand.New(rand.NewPCG(uint64(step), 0)), 0.5)
			after.Capacity = 0
			s := mustOpen(t, after)
			if checkHolds(t, s, ownOf(all)); saved {
				checkHolds(t, s, sos)
			} else if folder.Steps < step {
				t.Fatal("the SOS is refused")
			}
			if !s.Mark().Forgotten() {
				t.Fatalf("after a cut at step %d the application is not asked what it has", step)
			}
		}
	}
}

func noRoomToWrite(op memfs.Op, _ string, _, _ int64) error {
	if op == memfs.Write {
		return syscall.ENOSPC
	}
	return nil
}

func TestInboxIsShutThoughTheLastForeignFileHasGoneForAnSOS(t *testing.T) {
	backup := goOn(t, flooded(), 0, nil)
	setReserve(backup, 0)
	folder := backup.Copy()
	newPhone(t, mustOpen(t, folder)).endure(course(1, 8)[1:], 5)
	folder = folder.Copy().Unpack(backup)
	folder.Fault = noRoomToWrite
	foreign := filesOn(folder, format.Log)[0]
	if newPhone(t, mustOpen(t, folder)).save(ownSOS(0, 1)[0]) || slices.Contains(folder.Names(), foreign) {
		t.Fatalf("the folder has %v", folder.Names())
	}
	folder = folder.Copy()
	if s := mustOpen(t, folder); !s.Mark().Forgotten() || slices.Contains(folder.Names(), mixedName) {
		t.Errorf("the mark is %v, and the folder has %v", s.Mark(), folder.Names())
	}
}

func TestSOSIsTriedAgainIfItFailsWithASyncThatBeganWithoutIt(t *testing.T) {
	folder := goOn(t, flooded(), 0, course(1, 100))
	setReserve(folder, 0)
	folder.Fault = noRoomToWrite
	s := mustOpen(t, folder)
	must(t, s.SetMark(inbox.Mark{Receipt: inbox.Receipt{1}}))
	sync := s.BeginSync()
	must(t, s.Append(ownSOS(0, 1)[0]))
	err := sync()
	if s.EndSync(err); !errors.As(err, new(Shortage)) {
		t.Errorf("the SOS fails with %v, though there are files to give up", err)
	}
}
