package index

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestReadersKeepTheirPlacesInALongQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := turns[*callTables, *View]{turn: make(chan struct{}, 1)}
		var readers sync.WaitGroup
		var served []int
		for i := range 300 {
			readers.Go(func() {
				if _, instead, err := queue.await(t.Context(), fallback(min(i%10, 1))); instead || err != nil {
					t.Errorf("reader %d got no turn: %v", i, err)
					return
				}
				defer queue.Unlock()
				served = append(served, i)
				_ = queue.step(func() (*View, bool) { return nil, true }, func() error { time.Sleep(97 * time.Millisecond); return nil })
			})
			time.Sleep(31 * time.Millisecond)
		}
		if readers.Wait(); !slices.IsSorted(served) {
			t.Errorf("they were served in the order %v", served)
		}
	})
}
