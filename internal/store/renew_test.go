package store

import (
	"slices"
	"testing"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/store/format"
)

func TestCopyWithADeadSectorIsWrittenAgainThoughTheDiskIsFull(t *testing.T) {
	all := flood(2500, 200, 300)
	folder := goOn(t, flooded(), 4<<20, all)
	failReads(folder, filesOn(folder, format.SOS)[0], 100, 101, always)
	p := newPhone(t, openLimited(t, folder, 4<<20))
	folder.Capacity = folder.Used()
	for second := range 2 * fullRounds {
		p.savesAll(ownSOS(5*second, 5))
		p.store.seconds++
	}
	if p.store.segments[0].shelves.Has(format.Log) {
		t.Fatal("the log has not gone")
	}
	upkeep(p.store, 2*deadRounds)
	checkHolds(t, p.store, slices.DeleteFunc(all, func(m *message.Message) bool { return m.Kind() != message.SOS }))
}
