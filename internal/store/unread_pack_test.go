package store

import (
	"math"
	"testing"
	"testing/synctest"
)

func TestPackThatShowsNoMemberCountsAsDamaged(t *testing.T) {
	t.Parallel()
	own := ownSOS(0, 100)
	sound := packed(t, flooded(), own)
	name := packsOf(sound)[0]
	synctest.Test(t, func(t *testing.T) {
		folder := inBlocks(sound.Copy())
		folder.Put(name, make([]byte, len(sound.Bytes(name))))
		if stats := openLimited(t, folder, packedLimit).Stats(); stats.Damaged == 0 {
			t.Errorf("with a pack of zeros: %+v", stats)
		}
	})
	synctest.Test(t, func(t *testing.T) {
		folder := inBlocks(sound.Copy())
		failReads(folder, name, 0, math.MaxInt64, always)
		s := openLimited(t, folder, packedLimit)
		if s.Stats().Damaged != 0 {
			t.Error("a read that has only just failed counts as damage")
		}
		if upkeep(s, deadRounds); s.Stats().Damaged == 0 {
			t.Errorf("with a pack that cannot be read: %+v", s.Stats())
		}
	})
}

func TestPackThatOneStartCannotReadLeavesNoDamage(t *testing.T) {
	t.Parallel()
	own := ownSOS(0, 100)
	folder := packed(t, flooded(), own)
	synctest.Test(t, func(t *testing.T) {
		failReads(folder, "pack.", 0, math.MaxInt64, always)
		p := newPhone(t, openLimited(t, folder, packedLimit))
		if p.scrubAll(); len(heldBy(p.store, own)) == len(own) {
			t.Fatal("the pack had the only copy of nothing")
		}
		must(t, p.store.Close())
		folder.Fault = nil
		s := openLimited(t, folder, packedLimit)
		if upkeep(s, briefRounds); s.Stats().Damaged > 0 || len(heldBy(s, own)) < len(own) {
			t.Errorf("%d are held, with %+v", len(heldBy(s, own)), s.Stats())
		}
	})
}
