package store

import (
	"errors"
	"io/fs"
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

func TestDiskThatIsFullForAMomentCostsNoMessage(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { // a slow machine would make the moment last
		for _, quota := range []bool{false, true} {
			folder, all := flooded(), slices.DeleteFunc(flood(6000, 200, 300), isOwn)
			folder.Capacity, folder.Quota = 500e6, quota
			p := newPhone(t, mustOpen(t, folder))
			p.relay(all[:2000])
			folder.Resize(folder.Used())
			p.relay(all[2000:2400])
			folder.Resize(500e6)
			upkeep(p.store, 1)
			p.relay(all[2000:])
			checkHolds(t, p.store, all)
		}
	})
}

func TestLimitIsBackAsSoonAsTheDiskHasRoom(t *testing.T) {
	t.Parallel()
	folder, all := flooded(), slices.DeleteFunc(flood(8000, 200, 300), isOwn)
	folder.Capacity = 500e6
	p := newPhone(t, mustOpen(t, folder))
	p.relay(all[:2000])
	folder.Resize(folder.Used())
	p.relay(all[2000:4000])
	folder.Resize(500e6)
	upkeep(p.store, 1)
	p.relay(all[4000:])
	checkHolds(t, p.store, all[4000:])
}

func TestFilesThatAreAwayHideNoMessage(t *testing.T) {
	t.Parallel()
	folder, all := flooded(), ownSOS(0, 3)
	for one := range slices.Chunk(all, 1) {
		folder = goOn(t, folder, 0, one)
	}
	for _, rounds := range []int{2, 3 * deadRounds} {
		folder := folder.Copy()
		s := mustOpen(t, folder)
		folder.Fault = func(op memfs.Op, name string, _, _ int64) error {
			if op == memfs.Open && strings.HasSuffix(name, ".00000001") {
				return fs.ErrNotExist
			}
			return nil
		}
		if err := s.Try(func() { s.History(0, 10) }); !errors.Is(err, inbox.ErrUnreadable) {
			t.Errorf("a reader was not stopped: %v", err)
		}
		upkeep(s, rounds)
		folder.Fault = nil
		upkeep(s, 2*calmRounds)
		checkHolds(t, s, all)
	}
}

func TestCopyThatIsCutShortStopsItsReaders(t *testing.T) {
	t.Parallel()
	const limit = 1 << 20
	all := flood(6000, 200, 200)
	folder := goOn(t, flooded(), limit, all)
	folder.Put(filesOn(folder, format.SOS)[1], nil)
	s := openLimited(t, folder, limit)
	var entries []Entry
	for s.Try(func() { entries, _ = s.History(0, len(all)) }) != nil {
		continue
	}
	if held := len(heldBy(s, all)); len(entries) != held {
		t.Errorf("a reader has passed %d messages that the store says it holds", held-len(entries))
	}
}

func TestOrderOutlivesDamageToItsOwnFile(t *testing.T) {
	t.Parallel()
	for _, logGone := range []bool{false, true} {
		for _, dead := range []bool{false, true} {
			folder, order, all := flooded(), deskOrder(1), slices.DeleteFunc(flood(9000, 200, 200), isOwn)
			s, err := OpenFolder(folder, Options{MaxBytes: 500 << 10, Orders: bySize(orderBytes)})
			must(t, err)
			p := newPhone(t, s)
			for p.receive(order); len(filesOn(folder, format.Order)) == 0 || logGone && s.segments[0].shelves.Has(format.Log); all = all[5:] {
				p.endure(all[:5], 5)
			}
			if name := filesOn(folder, format.Order)[0]; dead {
				folder.Fault = func(op memfs.Op, file string, _, _ int64) error {
					if op == memfs.Rename && strings.HasPrefix(file, name) {
						folder.Fault = nil
					} else if op == memfs.Read && file == name {
						return syscall.EIO
					}
					return nil
				}
			} else {
				flip(folder, name, 200, 201)
			}
			if p.endure(all, 5); s.Get(order.Key) == nil {
				t.Errorf("the order is lost; its log had gone: %v, and its sector was dead: %v", logGone, dead)
			}
		}
	}
}

func TestEndOfAnOwnCallStaysThoughItCameFirst(t *testing.T) {
	t.Parallel()
	p := newPhone(t, openWithCalls(t, flooded(), 400<<10))
	var pleas, ends []*message.Message
	for i := range 20 {
		plea := storetest.From(ownOrigin, wordOn(message.ID{}, segment.First, i, floodStart-1000, 100))
		pleas, ends = append(pleas, plea), append(ends, storetest.From(deskKey[:], wordOn(plea.ID, segment.Reply, 100+i, floodStart-900, 60)))
	}
	p.storeAll(slices.Concat(ends, pleas), true)
	for i := range 2000 {
		p.storeAll([]*message.Message{wordOn(message.ID{}, segment.First, 1000+i, floodStart, 800)}, false)
	}
	checkHolds(t, p.store, ends)
}

func TestFileThatTakesNoWritesKeepsOutOnlyOneSOS(t *testing.T) {
	folder := flooded()
	p := newPhone(t, mustOpen(t, folder))
	p.savesAll(ownSOS(0, 3))
	bad := filesOn(folder, format.Log)[0]
	folder.Fault = func(op memfs.Op, name string, _, _ int64) error {
		if op == memfs.Sync && name == bad {
			return syscall.EIO
		}
		return nil
	}
	p.save(ownSOS(3, 1)[0])
	p.savesAll(ownSOS(4, 10))
	checkHolds(t, mustOpen(t, folder.Killed()), p.saved)
}

func TestSendThatCannotBeUndoneIsNotSaidToBeRefused(t *testing.T) {
	folder, sos := flooded(), ownSOS(1, 1)[0]
	p := newPhone(t, mustOpen(t, folder))
	p.savesAll(ownSOS(0, 1))
	folder.Fault = func(op memfs.Op, _ string, _, _ int64) error {
		return map[memfs.Op]error{memfs.Sync: syscall.ENOSPC, memfs.Truncate: syscall.ENOSPC}[op]
	}
	if p.save(sos); errors.Is(p.failed, inbox.ErrDiskFull) && mustOpen(t, folder.Killed()).Has(sos.Key) {
		t.Errorf("a start has found an SOS that was refused: %v", p.failed)
	}
}

func TestOneBadFileHoldsAStartUpOnlyForSeconds(t *testing.T) {
	all := ownSOS(0, 50)
	sound := goOn(t, flooded(), 0, all)
	for shelf, ops := range map[format.Shelf][]memfs.Op{format.Keys: {memfs.Read}, format.Own: {memfs.Read}, format.Spare: {memfs.Stat, memfs.Open}} {
		synctest.Test(t, func(t *testing.T) {
			folder, bad, began := sound.Copy(), filesOn(sound, shelf)[0], time.Now()
			folder.Fault = func(op memfs.Op, name string, from, _ int64) error {
				if name != bad || !slices.Contains(ops, op) || from >= segment.SectorBytes {
					return nil
				}
				time.Sleep(time.Second)
				return syscall.EIO
			}
			s := mustOpen(t, folder)
			if took := time.Since(began); took > 30*time.Second {
				t.Errorf("with a bad file of %v, a start took %v", shelf, took)
			}
			checkHolds(t, s, all)
		})
	}
}

func TestSendThatOnlyTheLogKeepsIsNotSaidToBeRefused(t *testing.T) {
	folder, sos := flooded(), ownSOS(1, 1)[0]
	p := newPhone(t, mustOpen(t, folder))
	p.savesAll(ownSOS(0, 1))
	log := filesOn(folder, format.Log)[0]
	folder.Fault = func(op memfs.Op, name string, _, _ int64) error {
		if name == log && (op == memfs.Sync || op == memfs.Truncate) {
			return syscall.ENOSPC
		}
		return nil
	}
	if p.save(sos); errors.Is(p.failed, inbox.ErrDiskFull) && mustOpen(t, folder.Killed()).Has(sos.Key) {
		t.Errorf("a start has found an SOS that was refused: %v", p.failed)
	}
}

func TestOwnMessagesOfFilesThatAStartCouldNotSizeComeBack(t *testing.T) {
	all := ownSOS(0, 50)
	killed := flooded()
	newPhone(t, mustOpen(t, killed)).savesAll(all)
	for _, sound := range []*memfs.Folder{killed.Killed(), goOn(t, flooded(), 0, all)} {
		for _, ops := range [][]memfs.Op{{memfs.Stat}, {memfs.Stat, memfs.Open}} {
			synctest.Test(t, func(t *testing.T) {
				folder := sound.Copy()
				bad := slices.Concat(filesOn(folder, format.Own), filesOn(folder, format.Spare), filesOn(folder, format.Log))
				folder.Fault = func(op memfs.Op, name string, _, _ int64) error {
					if slices.Contains(bad, name) && slices.Contains(ops, op) {
						return syscall.EIO
					}
					return nil
				}
				s := mustOpen(t, folder)
				folder.Fault = nil
				upkeep(s, 2*calmRounds)
				checkHolds(t, s, all)
			})
		}
	}
}
