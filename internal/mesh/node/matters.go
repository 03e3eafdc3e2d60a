package node

import (
	"time"

	"floodlight.example/floodlight/internal/mesh/catchup"
)

// AwaitsRanking reports whether the neighbour for which the Ranker was given a ticket is still there.
func (n *Node) AwaitsRanking(ticket uint64) bool { return n.catchUp.AwaitsRanking(ticket) }

// Ranked answers the Ranker's ask.
func (n *Node) Ranked(now time.Duration, ticket uint64, list catchup.List) {
	n.at(now)
	n.catchUp.Ranked(ticket, list)
}
