package reconcile

import (
	"floodlight.example/floodlight/internal/inbox"
	"floodlight.example/floodlight/internal/message"
	"floodlight.example/floodlight/internal/protocol/wire"
	"floodlight.example/floodlight/internal/retention"
)

// Log is a node's messages in order of arrival, as an inbox.Store has them.
type Log interface {
	Back(bytes int64) inbox.Cursor
	Arrivals(from inbox.Cursor, visit func(*message.Message) bool) (next inbox.Cursor, more bool)
}

// Recall replies to a neighbour that cannot compare its keys. Like Answer, it takes no state.
func Recall(log Log, q wire.Recall) (a wire.Arrivals) {
	const mostRead = 1024
	from, read := inbox.Cursor(q.From-1), 0
	if q.From == 0 {
		from = log.Back(q.Depth)
	}
	from, a.More = log.Arrivals(from, func(m *message.Message) bool {
		if q.Spans[m.Kind()].Has(m.Key) {
			a.Keys, a.Senders = append(a.Keys, m.Key), append(a.Senders, retention.SentOf(m).Sender)
		}
		read++
		return read < mostRead && len(a.Keys) < wire.MaxArrivals
	})
	a.Next = uint64(from) + 1
	return a
}
