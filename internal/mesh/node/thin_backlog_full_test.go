//go:build full

package node_test

import (
	"fmt"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/lab/sim"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/support/draws"
	"floodlight.example/floodlight/internal/support/knownbug"
)

// The line has room for about one SOS in 2 s, and should carry half of that.
func TestKnownBugThinLineFetchesABacklogSlowly(t *testing.T) {
	t.Parallel()
	knownbug.Shows(t, draws.FirstMiss(t, 8, func(t *testing.T, draw int64) error {
		const kbit, upAt, withinS = 2, 70 * time.Second, 120
		s := twoLANs(draw+1, kbit, 100, 30)
		s.LongLinks[0].From, s.DurationS = upAt, upAt.Seconds()+withinS
		for i := range s.Sends {
			if s.Sends[i].Phone %= lanNodes; i%5 == 0 {
				s.Sends[i].Kind = message.SOS
			}
		}
		var crossed uint64
		simulate(t, s, sim.Options{Factory: routedNodes, Observe: func(view sim.View) {
			far, now := view.Node(lanNodes)
			crossed = far.Status(now).Received
		}})
		if crossed < withinS/4 {
			return fmt.Errorf("%d of 600 SOS have crossed in %d s", crossed, withinS)
		}
		return nil
	}))
}
