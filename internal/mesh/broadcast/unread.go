package broadcast

import (
	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/message"
)

// A message that the disk holds and cannot read just now is not gone. For a few seconds it waits to be sent. After that
// the store no longer serves it, and neighbours are told that the node has no body, so that they look elsewhere.

// maxUnread bounds those that wait on one link. A neighbour asks again for what does not come.
const maxUnread = 8192

// NotSent takes a queued message that Get did not give.
func (b *Broadcast) NotSent(s link.Slot, key message.Key) {
	l := &b.slots[s]
	switch {
	case !b.store.Holds(key):
		b.catchUp.Deny(b.Up(), key)
		return
	case !b.holdings.Holds(key):
		b.catchUp.Deny(link.Only(s), key)
	case len(l.unreadKeys) < maxUnread:
		l.unreadKeys = append(l.unreadKeys, key)
		b.TickSoon()
	}
	l.served = max(l.served-1, 0) // to ask again is no greed
}

// ReviewUnread sends what can be read by now.
func (b *Broadcast) ReviewUnread() {
	for s := range b.Up().All() {
		l := &b.slots[s]
		if len(l.unreadKeys) == 0 {
			continue
		}
		if first := l.unreadKeys[0]; b.holdings.Holds(first) && b.holdings.Get(first) == nil {
			b.TickSoon()
			continue
		}
		for _, key := range l.unreadKeys {
			b.Send(s, key)
		}
		l.unreadKeys = nil
	}
}
