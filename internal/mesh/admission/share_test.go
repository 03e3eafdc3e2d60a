package admission

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/support/knownbug"
)

// usedAfterCrowd is the part of a mesh's room that origins with endless lines use, for as long as a status can wait after
// thousands of modest ones have stopped sending.
func usedAfterCrowd(lag time.Duration) (used float64) {
	const heavy, crowdEnds = 130, time.Minute
	mesh := Mesh{Sure: capacity / 5, Most: capacity, Lag: lag}
	gates, random := make([]Gate, heavy), rand.New(rand.NewPCG(1, 2))
	onTheWay := make([][]int, mesh.Lag/step) // the origins of each step's messages
	for now := step; now <= crowdEnds+longestWait; now += step {
		var saved []int
		if now <= crowdEnds {
			for range int(0.8 * capacity * step.Seconds() / messageBytes) {
				saved = append(saved, heavy+random.IntN(4096))
			}
		}
		for i := range gates {
			g := &gates[i]
			for _, origin := range onTheWay[0] {
				if origin != i {
					g.HearStatus(byte(origin*origin>>3), messageBytes)
				}
			}
			for g.Update(now, mesh); g.Wait(messageBytes, random.Float64()) == 0; saved = append(saved, i) {
				g.Spend(byte(i*i>>3), messageBytes)
			}
		}
		if onTheWay = append(onTheWay[1:], saved); now > crowdEnds {
			used += float64(len(saved)) * messageBytes / capacity / longestWait.Seconds()
		}
	}
	return used
}

// Word that the crowd has stopped takes 7 s, and the count of origins remembers it for longer.
func TestKnownBugHeavySendersLeaveALongValleyIdle(t *testing.T) {
	var idle error
	if used := usedAfterCrowd(7 * time.Second); used < 0.8 {
		idle = fmt.Errorf("they used %.2f of the mesh", used)
	}
	knownbug.Shows(t, idle)
}
