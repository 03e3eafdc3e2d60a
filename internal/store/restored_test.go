package store

import (
	"testing"

	"floodlight.example/floodlight/internal/store/vfs/memfs"
)

func TestFilesOfAnotherHistoryAreNotTakenForAnotherProgramsOnATightDisk(t *testing.T) {
	all := flood(1500, 10, 1000)
	folder, other := goOn(t, memfs.New(), 0, all), goOn(t, memfs.New(), 0, all)
	mixed := other.Unpack(folder)
	mixed.Capacity = mixed.Used() + 20<<10
	s := mustOpen(t, mixed)
	upkeep(s, 3)
	checkHolds(t, s, all)
}
