package store

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"

	"floodlight.example/floodlight/internal/store/format"
)

// SOS have taken all that they may of a reserve of the usual size, and the next need the room of a log with no keys.
func TestPowerCutWhileALogMakesWayForSOSLeavesTheInboxOpen(t *testing.T) {
	defer func(was int64) { mostReserve = was }(mostReserve)
	mostReserve = 1 << 20
	synctest.Test(t, func(t *testing.T) {
		all := othersOf(course(1, 80))
		before, full := withUnsealedLog(t, all)
		setReserve(full, int64(mostReserve/4))
		log := filesOn(full, format.Log)[0]
		for step, cut := 1, true; cut; step++ {
			folder := full.Copy()
			folder.Resize(folder.Used())
			p := before.twin(openLimited(t, folder, 500e6))
			folder.CutAt = folder.Steps + step
			for i := 0; folder.Bytes(log) != nil && folder.Steps < folder.CutAt; i++ {
				if !p.save(ownSOS(i, 1)[0]) && folder.Steps < folder.CutAt {
					t.Fatal(p.failed)
				}
			}
			cut = folder.Steps >= folder.CutAt
			if p.start(mustOpen(t, folder.AfterCut(rand.New(rand.NewPCG(uint64(step), 0)), 0.5))); p.store.Mark().Forgotten() {
				t.Fatalf("after step %d, the inbox is shut", step)
			}
			checkHolds(t, p.store, p.saved)
			p.receive(all...)
			p.drain() // which fails on a repeat
		}
	})
}
