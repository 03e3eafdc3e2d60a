package store

import (
	"errors"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/store/vfs/memfs"
)

const smallLimit = 1 << 20

// smallAndFull returns a phone that has given messages up, and 5,000 more that it has not seen.
func smallAndFull(t *testing.T) (*phone, *memfs.Folder, []*message.Message) {
	all, folder := slices.DeleteFunc(flood(11_000, 200, 200), isOwn), flooded()
	p := newPhone(t, openLimited(t, folder, smallLimit))
	if p.relay(all[:len(all)-5000]); p.store.Stats().GivenUp == 0 {
		t.Fatal("the folder is not full")
	}
	return p, folder, all[len(all)-5000:]
}

func TestSmallFullFolderTakesABurstInFewSyncs(t *testing.T) {
	t.Parallel()
	p, folder, burst := smallAndFull(t)
	before := folder.Syncs
	for some := range slices.Chunk(burst, 200) {
		for tries := 0; p.endure(some, len(some)) > 0; tries++ { // as a neighbour offers them again
			if tries == 10 {
				t.Fatalf("it makes no room: %+v", p.store.Stats())
			}
		}
	}
	if syncs := folder.Syncs - before; syncs > len(burst)/12 {
		t.Errorf("%d messages took %d syncs", len(burst), syncs)
	}
}

func TestGivingUpSpaceRestsWhileItCannotFinish(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		p, folder, burst := smallAndFull(t)
		folder.Fault = noRoomForKeys
		p.endure(burst, 200)
		for range 20 {
			if upkeep(p.store, 1); p.store.WantsSync() {
				t.Fatal("it tries again at once")
			}
		}
		if !p.store.Stats().Refusing {
			t.Fatal("it has found room all the same")
		}
	})
}

func TestResumeDuringFailedReadsGivesTheCause(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		p, folder, burst := smallAndFull(t)
		failReads(folder, "", 0, smallLimit, always)
		p.endure(burst, 200)
		var ids []message.ID
		for _, m := range burst[:100] {
			ids = append(ids, m.ID)
		}
		if err := p.store.Exclude(ids, true); !errors.Is(err, syscall.EIO) {
			t.Errorf("it says: %v", err)
		}
	})
}

func TestOwnMessagesThatComeBackToAFullFolderKeepNoSOSOut(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		own := ownSOS(0, 400)
		backup := goOn(t, flooded(), smallLimit, slices.DeleteFunc(flood(6000, 200, 200), isOwn))
		folder := goOn(t, backup, smallLimit, own).Unpack(backup)
		unpacked := folder.Used()
		p := newPhone(t, openLimited(t, folder, smallLimit))
		p.savesAll(ownSOS(400, 1))
		upkeep(p.store, 2*copyRounds)
		checkHolds(t, p.store, own)
		if folder.Used() > smallLimit || folder.Peak > max(unpacked, smallLimit)+smallLimit/100 {
			t.Errorf("from %d bytes it went by %d to %d", unpacked, folder.Peak, folder.Used())
		}
	})
}
