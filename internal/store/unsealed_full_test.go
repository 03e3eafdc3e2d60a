//go:build full

package store

import (
	"slices"
	"testing"
	"testing/synctest"

	"floodlight.example/floodlight/internal/support/knownbug"
)

// To give up a log, the store must first write its keys.
func TestKnownBugLogWhoseKeysHaveNoRoomKeepsAnSOSOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		folder := flooded()
		newPhone(t, mustOpen(t, folder)).endure(slices.DeleteFunc(course(1, 80), isOwn), 7)
		folder = folder.Killed()
		folder.Delete(reserveName) // as earlier SOS would have spent it
		folder.Resize(folder.Used())
		p := newPhone(t, mustOpen(t, folder))
		upkeep(p.store, deadRounds)
		if p.save(ownSOS(0, 1)[0]); p.failed != nil && p.store.Stats().Messages == 0 {
			t.Fatal("it has nothing to give up")
		}
		knownbug.Shows(t, p.failed)
	})
}
