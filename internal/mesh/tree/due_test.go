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
