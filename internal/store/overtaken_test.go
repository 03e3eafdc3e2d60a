package store

import (
	"slices"
	"testing"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/store/storetest"
)

func TestCallThatOvertakesABacklogOutlastsIt(t *testing.T) {
	calls := func(first, count int, age uint32) (all []*message.Message) {
		for i := range count {
			all = append(all, storetest.Unsigned(uint64(first+i), message.SOS, floodStart-age+uint32(i/50), 1000))
		}
		return all
	}
	// A few fresh calls put the next stale ones among their sort. A call that was held up on its way is stale itself.
	for _, c := range []struct{ fresh, age uint32 }{{0, 0}, {8, 0}, {0, 200}} {
		p := newPhone(t, openLimited(t, flooded(), 2<<20))
		newest, backlog := calls(1e6, 1, c.age), calls(0, 5000, 1800)
		p.endure(slices.Concat(backlog[:1000], calls(2e6, 2*int(c.fresh), 50)), 100)
		p.endure(slices.Concat(backlog[1000:1020], newest, backlog[1020:]), 100)
		if stats := p.store.Stats(); stats.GivenUp < 2000 || !p.store.Holds(newest[0].Key) {
			t.Errorf("%+v: the newest call has gone, with %+v", c, stats)
		}
	}
}
