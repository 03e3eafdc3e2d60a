package store

import (
	"slices"
	"testing"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/store/storetest"
)

// A late joiner gives up the oldest of what it has fetched, and misses all before that. Those are calls, and their ends.
func TestARaisedLimitBringsBackWhatWasGivenUpWithWhatWasMissed(t *testing.T) {
	all, folder := flood(4000, 200, 300), flooded()
	p := newPhone(t, openLimited(t, folder, 400<<10))
	var missed []message.Key
	for _, m := range all[:100] {
		missed = append(missed, m.Key)
	}
	p.store.Miss(missed)
	p.endure(all[100:2500], 7)
	gone := p.store.Stats().GivenUp
	if upkeep(p.store, askSeconds/2); gone < 500 || slices.ContainsFunc(all, func(m *message.Message) bool { return p.store.WantsBack(m.Key) }) {
		t.Fatalf("it has given up %d, or wants some back with no room", gone)
	}
	must(t, p.store.Close())
	p.start(openLimited(t, folder, 20<<20))
	upkeep(p.store, 1)
	if asked := len(p.store.MissedBelow(message.EndKey, len(all), nil)); asked != gone+len(missed) {
		t.Fatalf("it asks for %d, after it has missed %d and given up %d", asked, len(missed), gone)
	}
	p.insist(all[:2500])
	upkeep(p.store, 2)
	p.drain()
	if storetest.CheckSet(t, p.store, all[:2500]); p.store.Stats().GivenUp > 0 {
		t.Errorf("it has %+v", p.store.Stats())
	}
}
