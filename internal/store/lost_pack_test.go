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
