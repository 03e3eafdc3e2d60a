package core

import "time"

// hunger notices that the messages stopped when a link ended. Heartbeats cannot show that, if the
// neighbours that are left pass them on and swallow everything else.
type hunger struct {
	fedRate   float64 // messages a second before the link ended; zero if the node is not watching
	fedSince  time.Duration
	fedCount  uint64 // counters.Received then
	hungerDue time.Duration
}

const (
	hungerAfter = 600 * time.Millisecond
	hungerRetry = time.Second
	hungerFor   = 8 * time.Second // after which the traffic has probably just ended
)

func (n *Node) watchForHunger() {
	if n.fedRate == 0 && n.rate >= busyRate {
		n.hunger = hunger{n.rate, n.now, n.counters.Received, n.now + hungerAfter}
	}
}

func (n *Node) reviewHunger() {
	const leastShare = 0.1
	if n.fedRate == 0 || n.now < n.hungerDue {
		return
	}
	elapsed := n.now - n.fedSince
	if float64(n.counters.Received-n.fedCount) >= leastShare*n.fedRate*elapsed.Seconds() || elapsed > hungerFor {
		n.fedRate = 0
		return
	}
	n.hungerDue = n.now + hungerRetry
	n.views.Seek(n.now)
}
