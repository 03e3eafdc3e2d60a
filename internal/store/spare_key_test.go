package store

import (
	"testing"

	"floodlight.example/floodlight/internal/store/identity"
)

func TestFailedReadOnAFullDiskLeavesTheSpareKey(t *testing.T) {
	folder := goOn(t, flooded(), 0, nil)
	folder.Capacity = folder.Used()
	failReads(folder, identity.SpareName, 0, 1, always)
	if mustOpen(t, folder); identity.Public(folder.Bytes(identity.SpareName)) == nil {
		t.Error("the spare is gone")
	}
}
