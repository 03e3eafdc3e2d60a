//go:build full

package sweep_test

import (
	"math/rand/v2"
	"testing"

	"floodlight.example/floodlight/internal/lab/scenario"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/support/draws"
	"floodlight.example/floodlight/internal/support/knownbug"
)

// farCrowd is a road on three channels. Farms at its quiet end offer far more status than a crowd along it can pass on.
func farCrowd(seed int64) *scenario.Scenario {
	world, random := scenario.New(), rand.New(rand.NewPCG(uint64(seed), 0))
	world.Name, world.Seed, world.DurationS, world.Air.Channels = "far-crowd", seed, 260, 3
	settle := func(count int, x, length, width float64) (phones []int) {
		for i := range count {
			phones = append(phones, len(world.Phones))
			world.Phones = append(world.Phones, scenario.Phone{
				X: x + length*float64(i)/float64(count), Y: width * (random.Float64() - 0.5), Cap: 4 + random.IntN(4), Role: scenario.Resident,
			})
		}
		return phones
	}
	offer := func(senders []int, kind message.Kind, bytes int, perSecond, fromS, toS float64) {
		for at := fromS; at < toS; at += random.ExpFloat64() / perSecond {
			world.Sends = append(world.Sends, scenario.Send{At: scenario.Seconds(at), Phone: senders[random.IntN(len(senders))], Kind: kind, Bytes: bytes})
		}
	}
	offer(append(settle(300, -70, 70, 50), settle(99, 20, 1188, 30)...), message.SOS, 400, 20, 30, 150)
	offer(settle(12, 1200, 150, 120), message.Status, 1000, 250, 50, 120)
	settle(25, -90, -625, 20)
	settle(40, -760, 60, 60)
	return world
}

func TestStatusFromQuietAirDoesNotChokeAFarCrowd(t *testing.T) {
	if t.Parallel(); testing.Short() {
		t.Skip("each draw takes two million hand-overs")
	}
	draws.AtMost(t, 2, 12, checked(farCrowd(1), wantOnlyLate))
}

func TestKnownBugStatusFromQuietAirIsLateInAFarCrowd(t *testing.T) {
	if t.Parallel(); testing.Short() {
		t.Skip("each draw takes two million hand-overs")
	}
	knownbug.Shows(t, draws.FirstMiss(t, 80, checked(farCrowd(1), wantOnlyLate)))
}
