//go:build full

package sweep_test

import (
	"fmt"
	"testing"

	"floodlight.example/floodlight/internal/lab/worlds"
)

// Every phone of these worlds has two links, so they take turns, and are late on some draws.
func TestLateWorldsOfTwoLinksLoseNothingAndAreOnTimeWithFour(t *testing.T) {
	t.Parallel()
	for _, seed := range []int64{973, 1052, 1098, 1269, 1313} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runToTheEnd(t, worlds.Random(worlds.Plain, seed))
			world := worlds.Random(worlds.Plain, seed)
			for i := range world.Phones {
				world.Phones[i].Cap = 4
			}
			if err := run(t, world).Err(); err != nil {
				t.Error(err)
			}
		})
	}
}
