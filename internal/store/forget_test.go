package store

import (
	"math"
	"slices"
	"testing"

	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/ledger"
)

func TestForgettingLeavesNoRemovalWithoutItsKey(t *testing.T) {
	t.Parallel()
	folder, all := flooded(), flood(3000, 20, 20)
	p := newPhone(t, openLimited(t, folder, 64<<10))
	for some := range slices.Chunk(all, 200) {
		p.endure(some, 20)
		oldest := slices.IndexFunc(p.store.segments, func(g *stock) bool { return g.shelves.Has(format.Log) })
		flip(folder, p.store.segments[oldest].part(format.Log).String(), 0, 500)
		p.scrubAll()
		if wrong, err := ledger.Corrections(layersOf(p.store.runs), ledger.IDs, ledger.Keys); len(wrong) > 0 || err != nil {
			t.Fatalf("%d keys count wrongly: %v", len(wrong), err)
		}
	}
	if !p.store.forgotten.Has(all[500].Key) || len(p.store.writtenOff) == 0 {
		t.Errorf("it has forgotten only %v, and lost %d", p.store.forgotten, len(p.store.writtenOff))
	}
}

func TestOneDeadFileOfSendersLetsNoOthersPileUp(t *testing.T) {
	folder := goOn(t, flooded(), 100<<10, othersOf(flood(100, 200, 200)))
	dead := filesOn(folder, format.Sent)[0]
	failReads(folder, dead, 0, math.MaxInt64, always)
	p := newPhone(t, openLimited(t, folder, 100<<10))
	p.receiveUnread(othersOf(flood(2000, 200, 200))[100:])
	if files := filesOn(folder, format.Sent); len(files) > 12 || !slices.Contains(files, dead) {
		t.Errorf("it has %d of them", len(files))
	}
	if upkeep(p.store, briefRounds+1); slices.Contains(filesOn(folder, format.Sent), dead) {
		t.Error("the dead one stays")
	}
}
