//go:build full

package store

import (
	"testing"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/store/segment"
)

func TestKnownBugACallThatComesAfterItsEndHasGoneIsOpen(t *testing.T) {
	p := newPhone(t, openWithCalls(t, flooded(), 400<<10))
	plea := wordOn(message.ID{}, segment.First, 0, floodStart-1000, 100)
	end := wordOn(plea.ID, segment.Reply, 1, floodStart-900, 60)
	p.storeAll([]*message.Message{end}, true)
	for i := 2; i < 1000 && p.store.Holds(end.Key); i++ {
		p.storeAll([]*message.Message{wordOn(message.ID{}, segment.First, i, floodStart, 800)}, false)
	}
	p.storeAll([]*message.Message{plea}, true)
	open := 0
	if p.store.Holds(plea.Key) && !p.store.Holds(end.Key) && !p.store.WantsBack(end.Key) {
		open++
	}
	shows(t, open, "call is open though it had ended")
}
