package broadcast

import (
	"slices"
	"time"

	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/sendqueue"
	"floodlight.example/floodlight/internal/mesh/wire"
)

// A thin link owes no status. But the host may offer it a few that matter, whenever it has nothing else to do.
// They are announced and pulled as old messages are, and no search makes up for one that is lost.

// MostSpare is how many may be offered at once. Their keys go ahead of any SOS.
const MostSpare = 16

// spare is the last that a thin link was offered.
type spare struct {
	spareKeys []message.Key
	spareAt   time.Duration // when they were offered, or last asked for
}

// OfferSpare announces some status on a thin link of the tree, and reports whether it has. It does not until the neighbour has
// had what it wants of the last, and nothing else waits.
func (b *Broadcast) OfferSpare(s link.Slot, keys []message.Key) bool {
	const leastWait = 2 * time.Second
	l := &b.slots[s]
	if b.Queue.Queued(s) > 0 || b.Queue.Choked(s) {
		l.spareAt = b.Now
	}
	quietAt := l.spareAt + leastWait + 2*b.links.RoundTrip(s)
	if !(b.Queue.Thin() & b.Tree.Branches()).Has(s) || b.Now < quietAt || !b.links.AliveSince(s, quietAt) {
		return false
	}
	if l.spare = (spare{slices.Clone(keys), b.Now}); len(keys) > 0 {
		b.Queue.Control(s, wire.TypeHaveOld, wire.AppendKeys(nil, keys))
	}
	return true
}

// serve queues a message that a link has asked for, unless that is too thin for it.
func (b *Broadcast) serve(s link.Slot, key message.Key, stamp sendqueue.Stamp) {
	if l := &b.slots[s]; slices.Contains(l.spareKeys, key) {
		l.spareAt = b.Now
	} else if !b.Queue.Carries(s, key.Kind()) {
		return
	}
	b.Queue.Serve(b.Now, s, key, stamp)
}
