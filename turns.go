package floodlight

import (
	"floodlight.example/floodlight/internal/dispatch/turn"
	"floodlight.example/floodlight/internal/mesh/message"
)

// recallTurns notes the words of earlier runs that the clock may have yet to pass, so that new ones are dated after them.
func (n *Node) recallTurns() {
	now := n.clock()
	n.store.LatestOwn(func(m *message.Message) {
		date := int64(m.Key.UnixSeconds())
		if n.dates.latest = max(n.dates.latest, date); date >= now.Add(-turn.MostLead).Unix() {
			n.turns.Note(turn.Of(m.Body()), date, now)
		}
	})
}
