package store

import (
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/vfs/memfs"
)

// withUnsealedLog returns a full disk with no reserve, whose only file of others' messages is a log with no keys.
func withUnsealedLog(t *testing.T, others []*message.Message) (*phone, *memfs.Folder) {
	t.Helper()
	folder := flooded()
	p := newPhone(t, mustOpen(t, folder))
	p.endure(others, 7)
	folder = folder.Killed()
	setReserve(folder, 0) // as earlier SOS would have spent it
	folder.Resize(folder.Used())
	return p, folder
}

func othersOf(all []*message.Message) []*message.Message { return slices.DeleteFunc(all, isOwn) }

func TestLogWhoseKeysHaveNoRoomMakesWayForAnSOS(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		others := othersOf(course(1, 80))
		p, folder := withUnsealedLog(t, others)
		p.start(mustOpen(t, folder))
		upkeep(p.store, deadRounds)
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

func TestOpenLogMakesWayForAnSOSOnceTheReserveIsSpent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		folder := flooded()
		p := newPhone(t, mustOpen(t, folder))
		p.endure(othersOf(course(1, 60)), 7)
		must(t, p.store.own.Provide(0))
		p.store.countOwnLogs()
		p.store.reserve = 0
		folder.Resize(folder.Used())
		p.savesAll(ownSOS(0, 3))
	})
}

func TestLogThatASnapshotHasIsNotGivenUpForNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, folder := withUnsealedLog(t, othersOf(course(1, 80)))
		folder.Snapshot(true)
		logs := filesOn(folder, format.Log)
		p.start(mustOpen(t, folder))
		if p.save(ownSOS(0, 1)[0]) || !slices.Equal(logs, filesOn(folder, format.Log)) {
			t.Fatalf("%v, with %v", p.failed, folder.Names())
		}
	})
}

// The log had the only word of its hand-overs.
func TestPowerCutWhileALogIsInMemoryRepeatsNothingAndLosesNoSOS(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		all := course(1, 60)
		before, full := withUnsealedLog(t, all)
		cutAtEachStepOfAnSOS(t, before, full, all)
	})
}

func cutAtEachStepOfAnSOS(t *testing.T, before *phone, full *memfs.Folder, all []*message.Message) {
	t.Helper()
	for step, cut := 1, true; cut; step++ {
		folder := full.Copy()
		folder.Block = full.Block
		folder.Resize(folder.Used())
		p := before.twin(mustOpen(t, folder))
		folder.CutAt = folder.Steps + step
		p.save(ownSOS(0, 1)[0])
		cut = folder.Steps >= folder.CutAt
		if !cut && p.failed != nil {
			t.Fatal(p.failed)
		}
		p.start(mustOpen(t, folder.AfterCut(rand.New(rand.NewPCG(uint64(step), 0)), 0.5)))
		if len(heldBy(p.store, p.saved)) < len(p.saved) {
			t.Fatalf("step %d has lost an own message", step)
		}
		if !p.store.Mark().Forgotten() {
			p.receive(all...)
			p.drain()
		}
	}
}
