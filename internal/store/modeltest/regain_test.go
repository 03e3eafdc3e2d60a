package modeltest

import (
	"slices"

	"floodlight.example/floodlight/internal/mesh/message"
)

// had is Has, but true too of a message that a full disk has cost, and that the store is asking for again.
func (l *life) had(key message.Key) bool { return l.store.Has(key) || l.store.WantsBack(key) }

// noteReturn comes before a message is offered.
func (l *life) noteReturn(key message.Key) {
	if l.store.WantsBack(key) {
		l.counts["message fetched again"]++
		l.app.returning = append(l.app.returning, key)
	}
}

// settleReturns comes before a batch is asked for. One that is back only later may be counted as given up.
func (l *life) settleReturns() {
	if len(l.app.returning) > 0 {
		l.disk.watch(func() { l.app.returning = slices.DeleteFunc(l.app.returning, l.store.Holds) })
	}
}
