package store

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/vfs/memfs"
)

// checkTwoCopies fails unless a start finds every message, whichever kind of file is lost.
func checkTwoCopies(t *testing.T, folder *memfs.Folder, all []*message.Message) {
	t.Helper()
	for i, m := range all {
		if copies := slices.DeleteFunc(folder.Names(), func(name string) bool { return !bytes.Contains(folder.Bytes(name), m.Raw) }); len(copies) < 2 {
			t.Fatalf("message %d of %d is only in %v", i, len(all), copies)
		}
	}
	for _, shelf := range []format.Shelf{format.Log, format.Own, format.Spare} {
		without := folder.Copy()
		for _, name := range filesOn(without, shelf) {
			without.Delete(name)
		}
		checkHolds(t, mustOpen(t, without), all)
	}
}

func TestSavedSOSHasTwoCopiesThroughFailedSyncsAndPowerCuts(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		random, folder, all := rand.New(rand.NewPCG(1, 1)), flooded(), ownSOS(0, 300)
		var saved []*message.Message
		for some := range slices.Chunk(all, 30) {
			p := newPhone(t, mustOpen(t, folder))
			for _, m := range some {
				if random.IntN(8) == 0 {
					folder.FailSyncs = 1
				}
				if p.save(m) {
					saved = append(saved, m)
				}
			}
			folder = folder.AfterCut(random, 0)
			checkTwoCopies(t, folder, saved)
		}
		if len(saved) < len(all)/2 {
			t.Errorf("only %d were saved", len(saved))
		}
	})
}

func TestSOSThatIsSavedOnAFullDiskHasTwoCopies(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		p, folder, _ := onDisk(t, 4<<20)
		sos := ownSOS(0, 20)
		folder.Resize(folder.Used())
		p.savesAll(sos)
		checkTwoCopies(t, folder, sos)
	})
}

func TestFileOfOwnMessagesThatTakesNoWritesEndsNoSecondCopies(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		folder, all := flooded(), ownSOS(0, 40)
		p := newPhone(t, mustOpen(t, folder))
		p.savesAll(all[:3])
		bad := filesOn(folder, format.Own)[0]
		folder.Fault = func(op memfs.Op, name string, _, _ int64) error {
			if name == bad && (op == memfs.Write || op == memfs.Sync) {
				return syscall.EIO
			}
			return nil
		}
		p.save(all[3])
		p.savesAll(all[4:])
		checkTwoCopies(t, folder.Killed(), p.saved)
	})
}

func TestDamagedSOSIsTakenFromItsCopyThoughAReadOrASyncFails(t *testing.T) {
	all := ownSOS(0, 30)
	sound := goOn(t, flooded(), 0, all)
	for _, shelf := range []format.Shelf{format.Log, format.Own} {
		for _, fault := range []memfs.Op{memfs.Read, memfs.Sync} {
			synctest.Test(t, func(t *testing.T) {
				folder, name := sound.Copy(), filesOn(sound, shelf)[0]
				p, at := newPhone(t, mustOpen(t, folder)), bytes.Index(folder.Bytes(name), all[3].Raw)
				flip(folder, name, at, at+1)
				folder.Fault = func(op memfs.Op, file string, _, _ int64) error {
					if op == fault && (op == memfs.Sync || file != name) {
						return syscall.EIO
					}
					return nil
				}
				p.store.Get(all[3].Key)
				p.scrubAll()
				folder.Fault = nil
				upkeep(p.store, 2*calmRounds)
				checkHolds(t, p.store, all)
				checkHolds(t, mustOpen(t, folder.AfterCut(rand.New(rand.NewPCG(0, 0)), 0)), all)
			})
		}
	}
}

func TestOwnMessagesThatCannotBeReadForMinutesOutlastAFlood(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const limit = 500 << 10
		own, others := ownSOS(0, 200), slices.DeleteFunc(flood(8000, 200, 200), isOwn)
		folder := goOn(t, flooded(), limit, slices.Concat(own, others[:2000]))
		p, bad := newPhone(t, openLimited(t, folder, limit)), slices.Concat(filesOn(folder, format.Own), filesOn(folder, format.Spare), filesOn(folder, format.Log))
		folder.Fault = func(op memfs.Op, name string, _, _ int64) error {
			if op == memfs.Read && slices.Contains(bad, name) {
				return syscall.EIO
			}
			return nil
		}
		for some := range slices.Chunk(others[2000:], 40) {
			p.store.History(0, 10)
			p.relay(some)
			upkeep(p.store, 1)
		}
		if p.store.Stats().Damaged == 0 {
			t.Fatal("nothing was written off")
		}
		folder.Fault = nil
		upkeep(p.store, 3*deadRounds)
		checkHolds(t, p.store, own)
		checkHolds(t, openLimited(t, folder.Killed(), limit), own)
	})
}

func TestOwnMessagesOutlastAFloodUnderANewKeyOrAnotherBackup(t *testing.T) {
	t.Parallel()
	const limit = 500 << 10
	own, others := ownSOS(0, 100), slices.DeleteFunc(flood(6000, 200, 200), isOwn)
	sound := goOn(t, flooded(), limit, own)
	keyless, stranger := sound.Copy(), goOn(t, memfs.New(), limit, others[:100])
	for _, name := range keyless.Names() {
		if strings.HasPrefix(name, "identity") {
			keyless.Delete(name)
		}
	}
	for name, folder := range map[string]*memfs.Folder{"a new key": keyless, "another node's backup": sound.Copy().Unpack(stranger)} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := openLimited(t, goOn(t, folder, limit, others[100:]), limit)
				if checkHolds(t, s, own); s.Stats().GivenUp == 0 || bytes.Equal(s.Identity(), mustOpen(t, sound.Copy()).Identity()) {
					t.Errorf("it has kept its key, or given nothing up: %+v", s.Stats())
				}
			})
		})
	}
}
