//go:build full

package store

import (
	"testing"

	"floodlight.example/floodlight/internal/store/format"
)

// The copy read the file of own messages before the send, and the log after it.
func TestKnownBugOwnMessageThatOnlyARunningCopysLongerLogHasIsLeftOut(t *testing.T) {
	folder, own := flooded(), ownSOS(0, 2)
	p := newPhone(t, mustOpen(t, folder))
	p.savesAll(own[:1])
	other := goOn(t, folder.Killed(), 0, nil)
	p.savesAll(own[1:])
	log := filesOn(folder, format.Log)[0]
	other.Put(log, folder.Bytes(log))
	other.Put(format.RestoredName, nil)
	shows(t, len(own)-len(heldBy(mustOpen(t, other), own)), "own messages are left out")
}
