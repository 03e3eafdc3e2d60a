package store

import (
	"testing"
	"testing/synctest"

	"floodlight.example/floodlight/internal/mesh/message"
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
