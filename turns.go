package floodlight

import (
	"time"

	"floodlight.example/floodlight/internal/message"
	"floodlight.example/floodlight/internal/store"
	"floodlight.example/floodlight/internal/turn"
)

// recallTurns notes the words of earlier runs that the clock has yet to pass, so that new ones are dated after them.
func (n *Node) recallTurns() {
	now := n.clock()
	for _, kind := range []Kind{KindStatus, KindSOS} {
		keyAt := func(t time.Time) message.Key { return message.NewKey(kind, uint32(min(max(t.Unix(), 0), 1<<32-1)), 0) }
		for below := keyAt(now.Add(turn.MostLead + time.Second)); below.Compare(keyAt(now)) > 0; {
			var entries []store.Entry
			entries, below = n.store.HistoryBelow(below, readStep)
			for _, e := range entries {
				if n.store.SignsAs(e.Message.Origin()) {
					n.turns.Note(turn.Of(e.Message.Body()), int64(e.Message.Key.UnixSeconds()), now)
				}
			}
		}
	}
}
