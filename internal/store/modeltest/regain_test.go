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
		l.app.returning, l.regained[key] = append(l.app.returning, key), true
	}
}

// settleReturns comes before a batch is asked for. One that is back only later may be counted as given up.
func (l *life) settleReturns() {
	if len(l.app.returning) > 0 {
		l.disk.watch(func() { l.app.returning = slices.DeleteFunc(l.app.returning, l.store.Holds) })
	}
}

// noteRegained learns which message an arrival had, that a start gave up unseen and that has been fetched again.
func (l *life) noteRegained() {
	for i, e := range l.history {
		if e.m != nil || len(l.regained) == 0 {
			continue
		}
		if got, _ := l.store.History(e.at, 1); len(got) > 0 && got[0].Next == e.next && l.regained[got[0].Message.Key] {
			l.identify(&l.history[i], got[0].Message)
		}
	}
}

// identify gives an unseen arrival its message. If that was fetched again, a batch may have counted it as given up.
func (l *life) identify(e *entry, m *message.Message) {
	if first := l.latest(m.ID); first != nil && first.exposed && first.at < e.at { // as it was in another history
		first.replaced = true
	}
	e.m, l.arrived[m.ID] = m, true
	e.replaced = l.latest(m.ID) != e
	l.app.told[m.ID] = l.app.told[m.ID] || l.regained[m.Key] && e.next <= l.app.at
}
