package store

import (
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/vfs/memfs"
)

// noRoomForKeys is a Fault.
func noRoomForKeys(op memfs.Op, name string, _, _ int64) error {
	if op == memfs.Write && strings.HasPrefix(name, "keys.") {
		return syscall.ENOSPC
	}
	return nil
}

// withTinyLogs returns a full disk with no reserve, where others' messages are in unsealed logs of one block each.
// With apart, each is handed over in a life of its own.
func withTinyLogs(t *testing.T, apart bool) (*phone, *memfs.Folder, []*message.Message) {
	t.Helper()
	const logs, each = 7, 8
	folder, others := flooded(), othersOf(course(1, 3*logs*each))[:logs*each]
	folder.Block, folder.Fault = 4096, noRoomForKeys
	p := newPhone(t, mustOpen(t, folder))
	restart := func() {
		folder = folder.Killed()
		folder.Block, folder.Fault = 4096, noRoomForKeys
		p.start(mustOpen(t, folder))
	}
	for some := range slices.Chunk(others, each) {
		if p.receive(some...); apart {
			p.flush()
			restart()
		}
		p.drain()
		restart()
	}
	if len(filesOn(folder, format.Log)) < logs || len(filesOn(folder, format.Keys)) > 0 {
		t.Fatal(folder.Names())
	}
	folder = folder.Killed()
	folder.Block, folder.Fault = 4096, nil
	setReserve(folder, 0)
	for _, name := range slices.Concat(filesOn(folder, format.SOS), filesOn(folder, format.Late), filesOn(folder, format.Sent)) {
		folder.Delete(name) // as earlier SOS would have had it
	}
	folder.Resize(folder.Used())
	return p, folder, others
}

func TestTinyLogsMakeWayTogetherForAnSOS(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, folder, others := withTinyLogs(t, false)
		p.start(mustOpen(t, folder))
		p.savesAll(ownSOS(0, 3))
		upkeep(p.store, 2)

		folder = folder.Killed()
		folder.Resize(0)
		if p.start(mustOpen(t, folder)); p.store.Mark().Forgotten() || p.store.Stats().Damaged > 0 {
			t.Fatalf("%+v, with %+v", p.store.Mark(), p.store.Stats())
		}
		p.receive(others...)
		p.drain() // which fails on a repeat
	})
}

func TestLogsWithOnlyMarksDoNotPartTinyOnesThatMakeWayForAnSOS(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, folder, _ := withTinyLogs(t, true)
		p.start(mustOpen(t, folder))
		p.savesAll(ownSOS(0, 1))
		if s := mustOpen(t, folder.Killed()); s.Mark().Forgotten() || s.Stats().Damaged > 0 {
			t.Fatalf("%+v, with %+v", s.Mark(), s.Stats())
		}
	})
}

func TestPowerCutWhileTinyLogsAreInMemoryRepeatsNothingAndLosesNoSOS(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		before, full, others := withTinyLogs(t, false)
		cutAtEachStepOfAnSOS(t, before, full, others)
	})
}
