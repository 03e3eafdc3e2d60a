package fleet

import (
	"slices"
	"testing"
)

func TestShares(t *testing.T) {
	for name, c := range map[string]struct {
		speeds map[int]int
		want   []int
	}{
		"by speed":                    {map[int]int{0: 10, 1: 20, 2: 0}, []int{10, 20, 0}},
		"a missing one is middling":   {map[int]int{0: 10, 1: 30, 3: 20}, []int{10, 30, 20, 20}},
		"machine 0 gathers the rest":  {map[int]int{0: 1000, 1: 499_000}, []int{500, 499_000}},
		"and may do nothing else":     {map[int]int{0: 10, 1: 499_000}, []int{0, 499_000}},
		"somebody must take the load": {map[int]int{0: 0, 1: 0}, []int{1, 1}},
	} {
		if got := sharesOf(c.speeds, len(c.want)); !slices.Equal(got, c.want) {
			t.Errorf("%s: %v, want %v", name, got, c.want)
		}
	}
}

func TestOneLuckyTrialOverloadsNoMachine(t *testing.T) {
	speeds := map[int]int{0: 20, 1: 13, 2: 21, 3: 30, 4: 20, 5: 22, 6: 0}
	if got, want := sharesOf(speeds, len(speeds)), []int{20, 13, 21, 22, 20, 22, 0}; !slices.Equal(got, want) {
		t.Errorf("the shares are %v, not %v", got, want)
	}
}
