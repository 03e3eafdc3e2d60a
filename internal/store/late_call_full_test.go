//go:build full

package store

import (
	"testing"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/store/segment"
)

// A restart comes in between.
func TestKnownBugACallThatComesAfterItsEndHasGoneIsOpen(t *testing.T) {
	folder, plea := flooded(), saying{key: callerKey}.on(message.ID{}, 0, floodStart-1000)
	p, end := newPhone(t, openWithEffects(t, folder)), saying{callerKey, segment.Cancels, 0}.on(plea.ID, 1, floodStart-900)
	p.storeAll([]*message.Message{end}, true)
	p.pushOut(t, end)
	must(t, p.store.Close())
	p = newPhone(t, openWithEffects(t, folder.Copy()))
	p.storeAll([]*message.Message{plea}, true)
	open := 0
	if p.store.Holds(plea.Key) && !p.store.Holds(end.Key) && !p.store.WantsBack(end.Key) {
		open++
	}
	shows(t, open, "call is open though it had ended")
}
