package store

import (
	"testing"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/store/storetest"
)

func TestDiskThatIsFilledOnceCostsASmallFolderNoCall(t *testing.T) {
	folder, call := flooded(), storetest.Unsigned(1, message.SOS, floodStart, 200)
	folder.Block, folder.Capacity = 4096, 500e6
	p := newPhone(t, mustOpen(t, folder))
	p.relay([]*message.Message{call})
	upkeep(p.store, 2)
	folder.Resize(folder.Used())
	for _, m := range ownSOS(0, 4) {
		p.savesAll([]*message.Message{m})
		upkeep(p.store, 3)
	}
	if p.store.reserve < mostReserve/2 {
		t.Fatalf("only %d bytes of the reserve are left", p.store.reserve)
	}
	if gone := p.store.Stats().GivenUp; gone > 0 {
		t.Errorf("%d calls are given up, with most of the reserve left", gone)
	}
}
