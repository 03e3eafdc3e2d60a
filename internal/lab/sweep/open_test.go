package sweep_test

import (
	"testing"

	"floodlight.example/floodlight/internal/lab/judge"
	"floodlight.example/floodlight/internal/lab/worlds"
	"floodlight.example/floodlight/internal/support/draws"
)

// These draws have about 1,400 breaches in all, and 8,000 if the burst is marked as a flood.
func TestHonestBurstOnASlowRadioIsNoFlood(t *testing.T) {
	t.Parallel()
	breaches := 0
	for _, count := range draws.Each(t, 8, func(t *testing.T, draw int64) int {
		world := worlds.Random(worlds.Plain, 700044)
		world.Seed = draw + 1
		return runToTheEnd(t, world).Broken[judge.Reach]
	}) {
		breaches += count
	}
	if breaches > 4500 {
		t.Errorf("eight draws have %d breaches", breaches)
	}
}
