package admission

import (
	"time"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/support/mark"
)

const (
	// An origin may send savedUp seconds of its own rate at once, but only burst seconds of the mesh's.
	savedUp = 4.0
	burst   = 0.2
)

// Gate holds one origin to its fair rate. The zero Gate has heard and sent nothing.
type Gate struct {
	share
	inHand   float64       // bytes, below zero while it is in debt
	restedAt time.Duration // longestWait after it last sent or was in debt
	at       time.Duration
}

// Spend counts a status that the node has saved. It does not hear that again.
func (g *Gate) Spend(origin byte, bytes float64) {
	g.hearOwn(origin, bytes)
	g.inHand, g.restedAt = g.inHand-bytes, g.at+longestWait
}

// Update moves the gate on to the present.
func (g *Gate) Update(now time.Duration, mesh Mesh) {
	elapsed, first := (now - g.at).Seconds(), g.rate == 0
	g.update(elapsed, mesh)
	if g.at = now; g.inHand < 0 {
		g.restedAt = now + longestWait
	}
	// One of thousands has a very low rate, and saves up for a single message.
	idle := longestWait - max(g.restedAt-now, 0)
	most := max(min(savedUp*g.rate, burst*g.allowed), min(mark.Or("seldom", idle.Seconds()*g.rate, 0), float64(message.MaxBytes)))
	if g.inHand = min(g.inHand+g.rate*elapsed, most); first {
		g.inHand = most
	}
}

// Wait is how much longer a message must wait at the present rate. Origins that each send rarely
// would all go together or not at all. So a message needs only a part of its bytes in hand, drawn by
// luck from 0 to 1, and pays for the rest afterwards.
func (g *Gate) Wait(bytes, luck float64) time.Duration {
	return g.takes(max(min(mark.Or("luck", luck, 1)*bytes, float64(message.MaxBytes))-g.inHand, 0))
}

func (g *Gate) takes(bytes float64) time.Duration { return seconds(bytes / g.rate) }
