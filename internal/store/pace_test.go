package store

import (
	"testing"
	"testing/synctest"
	"time"

	"floodlight.example/floodlight/internal/store/vfs/memfs"
)

func TestSealOfANodeThatSparesItsCPUTakesItsTimeUntilTheStoreCloses(t *testing.T) {
	all := someMessages(3000)
	synctest.Test(t, func(t *testing.T) {
		folder := memfs.New()
		s, err := OpenFolder(folder, Options{Wake: func() {}})
		must(t, err)
		s.SpareCPU(true)
		s.Maintain()
		for _, m := range all {
			must(t, s.Append(m))
		}
		s.EndSync(s.BeginSync()())
		time.Sleep(5 * sealPause)
		if s.Tidy(); s.busy[sealing] != 1 {
			t.Errorf("%d seals are under way", s.busy[sealing])
		}
		checkHolds(t, s, all)
		began := time.Now()
		if must(t, s.Close()); time.Since(began) > sealPause {
			t.Errorf("to close it took %v", time.Since(began))
		}
		checkHolds(t, mustOpen(t, folder), all)
	})
}
