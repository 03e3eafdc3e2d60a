package tree_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/tree"
	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/internal/support/mark"
)

func TestSilentLinksNewLabelLeavesNoTimerInThePast(t *testing.T) {
	node := tree.New(0, 1, 2, rand.New(rand.NewPCG(1, 1+uint64(mark.Shift))))
	node.SetLoad(0, tree.Load{Interval: 4 * time.Second, Fullness: 0.05})
	advert := wire.Advert{Label: wire.Label{Rank: 5, Root: 7}, Beat: 4, Period: 4}
	for s := range link.Slot(2) {
		node.Linked(0, s)
		node.Heard(0, s, &advert, 0)
	}
	advert.Root++
	node.Heard(0, 1, &advert, 0)
	node.Silent(0, 1, true)

	const now = 2 * time.Second
	if node.Tick(now); node.Due() <= now {
		t.Errorf("after a tick at %v, the next is due at %v", now, node.Due())
	}
}

// A phone that loses its parent can pass through several neighbours' labels in one instant.
func TestPhoneDoesNotGoBackToAnOldHeartbeatAfterManyLabels(t *testing.T) {
	node, first := tree.New(0, 1, 2, rand.New(rand.NewPCG(1, 1))), wire.Label{Rank: 9, Root: 7}
	node.Linked(0, 0)
	node.Linked(0, 1)
	node.Heard(0, 0, &wire.Advert{Label: first, Beat: 14, Period: 1}, 0)
	for root := range uint32(7) {
		node.Heard(0, 0, &wire.Advert{Label: wire.Label{Rank: 5, Root: 100 + root}, Beat: 1, Period: 1}, 0)
	}
	// That neighbour may be about to take the node as its parent, on the word of heartbeat 14.
	if node.Heard(0, 1, &wire.Advert{Label: first, Beat: 3, Period: 1}, 0); node.Parent() != 0 {
		t.Error("it has gone back")
	}
}
