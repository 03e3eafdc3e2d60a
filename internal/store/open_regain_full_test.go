//go:build full

package store

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"

	"floodlight.example/floodlight/internal/mesh/message"
)

// Only the next sync says that the log went for a full disk.
func TestKnownBugCrashJustAfterALogWentForAFullDiskLeavesItUnfetched(t *testing.T) {
	unasked := 0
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
				unasked++
			}
		}
	})
	shows(t, unasked, "crashes leave messages given up and not asked for")
}
