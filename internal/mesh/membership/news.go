package membership

import (
	"slices"
	"time"

	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/internal/support/mark"
)

// Labels say who is joined to whom, and not whether messages get across. So a beacon also names its sender's
// newest message. That shows who has something to exchange, and whether the node is starved.

// news is what the node has lately got.
type news struct {
	count    uint32        // of new messages
	fedAt    time.Duration // when a link last brought one, and the time that the next may lie unread
	born     time.Duration // of the newest
	wasFresh bool          // that was, when it came
	own      bool          // and is the node's own
	savedAt  time.Duration // of the node's own newest
	signs    int           // the lead of beacons whose message the node lacks, less two for each of the others
	starveAt time.Duration // from when that counts, or zero
	stored   []wire.Mark   // see lacksForSure
	hunts

	marks [512]wire.Mark // of the latest, as a ring
}

// level says where two phones stand: the other's mark, and the node's count. While neither changes after they
// have reconciled, they have nothing to exchange.
type level struct {
	mark  wire.Mark
	count uint32
}

// hasNews reports whether a link to a phone might carry something. Marks can collide and disks can lose messages,
// so the answer is yes once in a while.
func (v *Views) hasNews(now time.Duration, p *peer) bool {
	return p.level != level{p.Mark, v.news.count} || now >= p.levelAt+levelFor || p.belied
}

// Summon has the phones that wait for a turn call again, though they are level with the node.
func (v *Views) Summon() {
	if n := &v.news; v.foreign > 0 && !v.inCrowd() {
		n.count, n.wasFresh, n.own = n.count+1, false, false
		*n.newest() = wire.Mark(v.cfg.Rand.Uint32())
	}
}

func (n *news) newest() *wire.Mark { return &n.marks[n.count%uint32(len(n.marks))] }

// lacks reports whether a beacon names a fresh message that the node has not had.
func (n *news) lacks(b *wire.Beacon) bool {
	return b.Flags&wire.Fresh != 0 && !slices.Contains(n.marks[:], b.Mark)
}

// lacksForSure also looks on the disk. The ring misses messages after a restart or a catch-up,
// and under heavy traffic it is shorter than a beacon's lag.
func (v *Views) lacksForSure(b *wire.Beacon) bool { return v.news.lacks(b) && !v.stores(b.Mark) }

// stores reports whether a mark is that of one of the latest messages on the disk, which it reads once in each stall.
func (v *Views) stores(mark wire.Mark) bool {
	n := &v.news
	if n.stored == nil {
		n.stored = []wire.Mark{}
		for _, key := range slices.Concat(v.cfg.Node.Latest(message.Status, latestKeys), v.cfg.Node.Latest(message.SOS, latestKeys)) {
			n.stored = append(n.stored, wire.MarkOf(key))
		}
	}
	return slices.Contains(n.stored, mark)
}

// Got notes a message that is new to the node, from a neighbour or from None.
func (v *Views) Got(now time.Duration, from link.Slot, key message.Key, born time.Duration) {
	n := &v.news
	n.count, n.born, n.wasFresh, n.own = n.count+1, born, now < born+freshFor, from == link.None
	*n.newest() = wire.MarkOf(key)
	if from == link.None {
		n.savedAt = now
	} else {
		v.slots[from].brought++
		v.slots[from].level.count++
		if v.slots[from].brought > 0 { // a neighbour that withholds more than it brings does not feed the node
			n.fedAt, n.signs, n.starveAt, n.stored, n.hunts = now+v.cfg.Tree.Load().ReadLag, 0, 0, nil, hunts{}
		}
	}
}

// Unserved notes that a neighbour has failed to send messages that it offered.
func (v *Views) Unserved(s link.Slot, count int) {
	v.slots[s].brought -= unservedCost * float64(min(count, mostUnserved))
}

// Brings reports whether a link has lately brought a fair share of the node's new messages.
func (v *Views) Brings(s link.Slot) bool {
	var all float64
	for other := range v.up.All() {
		all += max(v.slots[other].brought, 0)
	}
	return v.slots[s].brought >= max(1, bringsShare*all)
}

// weighSigns takes the marks of a scan, in a crowd. Two thirds must be of messages that the node lacks, which a
// few liars cannot feign.
func (v *Views) weighSigns(now time.Duration) {
	n := &v.news
	if v.filtering || now < n.fedAt+stallAfter || v.kin+v.foreign < crowdPhones {
		return
	}
	for i := range v.passive {
		if p := &v.passive[i]; p.missed == 0 && v.lacksForSure(&p.Beacon) {
			n.signs++
		} else if p.missed == 0 {
			n.signs -= 2
		}
	}
	if n.signs = min(max(n.signs, 0), 2*leastSigns); n.signs < leastSigns {
		n.starveAt = 0
	} else if n.starveAt == 0 && mark.On("starvation") {
		n.starveAt = now + signsWait + starveIntervals*v.cfg.Tree.Load().Interval
	}
}

// starved reports whether beacons prove that the node's links bring it nothing.
func (v *Views) starved(now time.Duration) bool {
	return v.news.starveAt != 0 && now >= v.news.starveAt && v.up != 0
}
