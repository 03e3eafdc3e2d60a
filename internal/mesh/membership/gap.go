package membership

import (
	"slices"
	"time"

	"floodlight.example/floodlight/internal/mesh/wire"
)

// Strangers can give two phones one label, and pass nothing between them. A phone whose beacon shows that for long
// is taken to be in another piece. That needs no majority, since a liar gains no more by it than by a false label.

// gap is what a phone's beacons show of messages that do not cross between it and the node.
type gap struct {
	markedAt time.Duration // when it was first heard with its present mark
	openedAt time.Duration // since when each of them has shown one, or zero
	belied   bool          // its label is not believed
	old      bool          // the gap is of a message that is no longer fresh
}

// hunts spaces the node's dials for such old messages, ever wider until a link brings something. It may have the message,
// and not know it by its mark.
type hunts struct {
	hunted int
	huntAt time.Duration
}

// noteGap takes a phone's next beacon, and reports whether the gap has lasted long enough to belie its label.
// Only a node that no link feeds looks for one. Each end can tell, so the one that is called believes the other.
func (v *Views) noteGap(now time.Duration, p *peer, b *wire.Beacon) bool {
	n := &v.news
	known := p.missed < memoryScans && !v.up.Has(v.slotOf(p.addr, p.ID))
	if !known || b.Mark != p.Mark {
		p.markedAt = now
	}
	behind := p.markedAt < n.savedAt && now < n.savedAt+freshFor
	p.old = !behind && b.Flags&wire.Fresh == 0
	ahead := b.Flags&(wire.Fresh|wire.WasFresh) != 0 && !slices.Contains(n.marks[:], b.Mark)
	if p.openedAt == 0 {
		p.openedAt = now
	}
	if !known || n.fedAt+stallAfter > p.openedAt || !behind && !ahead {
		p.openedAt = 0
		return false
	}
	return now >= p.openedAt+gapFor && (behind || (!p.old || now >= n.huntAt) && !v.stores(b.Mark))
}

// noteHunt takes a dial to or from a phone.
func (v *Views) noteHunt(now time.Duration, p *peer) {
	const free, mostDoublings = 3, 9 // dials fail, and strangers name messages too
	if n := &v.news; p.belied && p.old {
		n.hunted++
		n.huntAt = now + time.Second<<min(max(n.hunted-free, 0), mostDoublings)
	}
}

// believeCaller takes a caller to be in another piece if the node's last message is its own, and the caller has long
// named another. The node does not dial for that alone, since a phone that has restarted names none that it has.
func (v *Views) believeCaller(now time.Duration, p *peer) {
	if n := &v.news; n.own && p.missed < memoryScans && !v.apart(p) && p.Mark != *n.newest() && now >= max(p.markedAt, n.savedAt)+gapFor {
		p.belied, p.old = true, false
		v.enlist(now, p, p.lot)
		p.apartSince = max(p.markedAt, n.savedAt)
	}
}
