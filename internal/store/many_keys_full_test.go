//go:build full

package store

import (
	"fmt"
	"testing"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/store/segment"
	"floodlight.example/floodlight/internal/store/storetest"
)

func TestKnownBugAFloodUnderManyKeysPushesOutCallsThatADeskHasActedOn(t *testing.T) {
	p := newPhone(t, openWithCalls(t, flooded(), 400<<10))
	var calls []*message.Message
	for i := range 20 {
		calls = append(calls, wordOn(message.ID{}, segment.First, i, floodStart-1000, 100))
		p.storeAll([]*message.Message{calls[i], storetest.From(deskKey[:], wordOn(calls[i].ID, segment.Reply, 100+i, floodStart-900, 60))}, false)
	}
	for i := range 1000 {
		p.storeAll([]*message.Message{storetest.From(fmt.Append(nil, i), wordOn(message.ID{}, segment.First, 1000+i, floodStart, 800))}, false)
	}
	shows(t, len(calls)-len(heldBy(p.store, calls)), "real calls have gone")
}
