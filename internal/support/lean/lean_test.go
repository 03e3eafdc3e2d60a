package lean

import "testing"

func TestGarbageIsBoundedAsTheHeapGrows(t *testing.T) {
	for liveBytes, want := range map[uint64]int{0: 100, 1 << 20: 100, 2 << 20: 100, 3 << 20: 50, 4 << 20: 75, 6 << 20: 50, 12 << 20: 25, 1 << 30: 25} {
		if got := garbagePercent(liveBytes); got != want {
			t.Errorf("a live heap of %d bytes may have %d%% of garbage, not %d%%", liveBytes, got, want)
		}
	}
}
