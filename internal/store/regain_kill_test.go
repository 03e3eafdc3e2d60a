package store

import (
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/vfs/memfs"
)

func TestQuietNodeThatIsKilledStillAsksForWhatAFullDiskCost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		folder := flooded()
		p := newPhone(t, mustOpen(t, folder))
		p.endure(flood(3000, 200, 300), 7)
		folder.Capacity = folder.Used() / 2 * 3 // so it has foreseen deletions, and has no need to say that again
		upkeep(p.store, 2*crowdedRounds)
		folder.Capacity = folder.Used() + 32<<10
		upkeep(p.store, 2*crowdedRounds)

		folder = folder.Killed()
		folder.Resize(0)
		s := mustOpen(t, folder)
		upkeep(s, 2*briefRounds)
		if asked := len(s.MissedBelow(message.EndKey, 3000, nil)); asked == 0 || asked != s.Stats().GivenUp {
			t.Errorf("it asks for %d, with %+v", asked, s.Stats())
		}
	})
}

func TestCrashJustAfterALogWentForAFullDiskLeavesNothingUnfetched(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		before, full := withUnsealedLog(t, othersOf(course(1, 60)))
		for step, cut := 1, true; cut; step++ {
			folder := full.Copy()
			folder.Resize(folder.Used())
			p := before.twin(mustOpen(t, folder))
			folder.CutAt = folder.Steps + step
			p.save(ownSOS(0, 1)[0])
			cut = folder.Steps >= folder.CutAt
			folder = folder.AfterCut(rand.New(rand.NewPCG(uint64(step), 0)), 0.5)
			folder.Resize(0)
			s := mustOpen(t, folder)
			upkeep(s, 2*briefRounds)
			asked := len(s.MissedBelow(message.EndKey, 1, nil)) > 0
			if s.Stats().GivenUp > 0 && !asked {
				t.Errorf("after step %d, it asks for none of %+v", step, s.Stats())
			}
		}
	})
}

func TestCrashJustAfterASealedLogWentForAFullDiskLeavesNothingUnfetched(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		folder, deletions := goOn(t, flooded(), 0, flood(3000, 200, 300)), 0
		folder.Capacity = 500e6
		s := mustOpen(t, folder)
		var killed *memfs.Folder
		folder.Fault = func(op memfs.Op, name string, _, _ int64) error {
			if op == memfs.Remove && strings.HasPrefix(name, format.Log.String()) {
				if deletions++; deletions == 2 {
					killed = folder.Killed()
				}
			}
			return nil
		}
		folder.Capacity = folder.Used() + 32<<10
		upkeep(s, 2*crowdedRounds)

		s = mustOpen(t, killed)
		upkeep(s, 2*briefRounds)
		if asked := len(s.MissedBelow(message.EndKey, 3000, nil)); asked == 0 || asked != s.Stats().GivenUp {
			t.Errorf("it asks for %d, with %+v", asked, s.Stats())
		}
	})
}
