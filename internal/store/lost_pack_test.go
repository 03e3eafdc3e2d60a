package store

import "testing"

func TestDeletedPackCountsAsDamaged(t *testing.T) {
	t.Parallel()
	own := ownSOS(0, 100)
	folder := packed(t, flooded(), own)
	for _, name := range packsOf(folder) {
		folder.Delete(name)
	}
	p := newPhone(t, openLimited(t, folder, packedLimit))
	p.scrubAll()
	first := p.store.Stats()
	if len(heldBy(p.store, own)) == len(own) || first.Damaged == 0 {
		t.Fatalf("%d are held, with %+v", len(heldBy(p.store, own)), first)
	}
	must(t, p.store.Close())
	if again := openLimited(t, folder, packedLimit).Stats(); again.Damaged != first.Damaged {
		t.Errorf("%d places are damaged, and %d after a restart", first.Damaged, again.Damaged)
	}
}
