package store

import (
	"slices"
	"testing"
	"testing/synctest"
)

func TestLiftedQuotaCostsNoMoreMessages(t *testing.T) {
	all, folder := flood(8000, 200, 300), flooded()
	p := newPhone(t, mustOpen(t, folder))
	p.endure(all[:3000], 7)
	folder.Capacity, folder.Quota = folder.Used(), true
	for some := range slices.Chunk(all[3000:4000], 50) {
		p.endure(some, 7)
		upkeep(p.store, 1)
	}
	folder.Capacity = 0
	upkeep(p.store, 1)
	before := p.store.Stats().GivenUp
	p.endure(all[4000:], 7)
	if more := p.store.Stats().GivenUp - before; before == 0 || more > 0 {
		t.Errorf("it had given up %d messages, and gives up %d more", before, more)
	}
}

func TestStartOnADiskThatIsNearlyFullForAMomentCostsNoMessage(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { // a slow machine would make the moment last
		folder, all := flooded(), slices.DeleteFunc(flood(4000, 200, 300), isOwn)
		folder.Capacity = 500e6
		newPhone(t, mustOpen(t, folder)).relay(all)
		folder = folder.Killed()
		folder.Capacity = folder.Used() + 20<<10
		s := mustOpen(t, folder)
		upkeep(s, 2)
		folder.Resize(500e6)
		upkeep(s, 1)
		checkHolds(t, s, all)
	})
}
