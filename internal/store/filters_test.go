package store

import (
	"testing"
	"testing/synctest"
)

// In real time, a busy machine would pass for a disk that hangs, and the store would refuse messages.
func TestRestartedRelayStopsReadingItsLedgerForEachNewMessage(t *testing.T) {
	t.Parallel()
	synctest.Test(t, restartRelay)
}

func restartRelay(t *testing.T) {
	const held, counted = 20_000, 500
	folder, all := flooded(), flood(held+filterAfter+1+counted, 200, 50)
	p := newPhone(t, openLimited(t, folder, 16<<20))
	p.live(all[:held])
	must(t, p.store.Close())
	s, err := OpenFolder(folder, Options{MaxBytes: 1 << 30, Wake: func() {}})
	must(t, err)
	p.start(s)
	reads := func(from, to int) int {
		before := folder.Reads
		p.receive(all[from:to]...)
		return folder.Reads - before
	}
	s.settle()
	cold := reads(held, held+counted)
	reads(held+counted, len(all)-counted)
	s.Maintain()
	s.settle()
	if filtered := reads(len(all)-counted, len(all)); cold < counted/2 || filtered > cold/5 {
		t.Errorf("%d messages cost %d reads at first, and then %d", counted, cold, filtered)
	}
	checkKnown(t, s, keysOf(all))
	must(t, s.Close())
}
