package store

import (
	"slices"
	"testing"
	"testing/synctest"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/store/storetest"
)

// Only a folder of over 32 MB leaves room to other programs.
func TestDownloadThatFillsTheDiskForASecondCostsNoMessage(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var all []*message.Message
		for i := range uint64(21_000) {
			all = append(all, storetest.Unsigned(i, message.Status, floodStart+uint32(i/200), 2000))
		}
		sound := flooded()
		newPhone(t, mustOpen(t, sound)).receiveUnread(all[:20_000])
		for _, perSecond := range []int64{8e6, 2e6} {
			folder := sound.Killed()
			folder.Capacity = folder.Used() + 150e6
			p, seconds := newPhone(t, mustOpen(t, folder)), slices.Collect(slices.Chunk(all[20_000:], 5))
			for capacity := folder.Capacity; capacity > folder.Used(); seconds = seconds[1:] {
				capacity = max(capacity-perSecond, folder.Used())
				folder.Resize(capacity)
				upkeep(p.store, 1)
				p.receiveUnread(seconds[0])
			}
			upkeep(p.store, 1)
			folder.Resize(500e6)
			if upkeep(p.store, 1); p.store.Stats().GivenUp > 0 {
				t.Errorf("at %d bytes a second: %+v", perSecond, p.store.Stats())
			}
		}
	})
}

func TestSOSOnADiskThatIsFullForAMomentCostsNoMessage(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		folder := flooded()
		folder.Capacity = 500e6
		p := newPhone(t, mustOpen(t, folder))
		p.relay(othersOf(flood(2000, 200, 300)))
		folder.Resize(folder.Used())
		for _, m := range ownSOS(0, 10) {
			if err := p.append(m); err != nil { // the next comes while it is being saved
				t.Fatal(err)
			}
			p.keeper.Await(0, m)
			p.flush(func() { _ = p.append(ownMessage(m.Key.Tag, message.SOS, floodStart, 200)) })
		}
		upkeep(p.store, 1)
		folder.Resize(500e6)
		if upkeep(p.store, 1); len(p.saved) < 10 || p.store.Stats().GivenUp > 0 {
			t.Errorf("%d are saved, with %+v", len(p.saved), p.store.Stats())
		}
	})
}

func TestSmallReserveSavesSOSBesideAProgramThatGoesOnFillingTheDisk(t *testing.T) {
	t.Parallel()
	const reserve = 64e3 // of a folder of 4 MB
	p, _ := withRival(t)
	must(t, p.store.own.Provide(reserve))
	p.store.countOwnLogs()
	p.store.reserve, p.store.maxBytes = reserve, 64*reserve
	p.receiveUnread(othersOf(course(1, 2)))
	for i, m := range ownSOS(0, 10) {
		if !p.save(m) {
			t.Fatalf("SOS %d: %v", i, p.failed)
		}
	}
}
