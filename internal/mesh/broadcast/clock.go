package broadcast

import (
	"cmp"
	"slices"
	"time"

	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/part"
	"floodlight.example/floodlight/internal/mesh/sendqueue"
	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/internal/support/mark"
)

// Boats come back together, and each brings a few old messages that everybody lacks. No phone can tell how many there
// are in all, and shared air would show it only once it was full. So under traffic nobody passes an old message on before
// a time that follows from its key. Backlog then comes in evenly, and once let in it is early nowhere.

const (
	// mostPutOff bounds the messages that wait. Any more go at once.
	mostPutOff = 4096
	// clockStep is how much early a message may go, so that those of one wave share a wake-up.
	clockStep = 100 * time.Millisecond
)

// clock is the old messages that wait to be let in.
type clock struct {
	entries []entry // the soonest last
	lacks   map[message.Key]link.Set
}

type entry struct {
	at   time.Duration
	key  message.Key
	from link.Slot
}

// entryAt is when an old message may be let in. The less fresh traffic there is to protect, the sooner.
func (b *Broadcast) entryAt(key message.Key, born time.Duration) time.Duration {
	busy := min(b.flow.FreshRate()/part.BusyRate, 1)
	return born + wire.FreshFor + time.Duration(busy*float64(sendqueue.LetInAfter(key)))
}

// putOff returns the links that must wait for a new message. Phones that have come back together pass on at once what they missed.
func (b *Broadcast) putOff(key message.Key, stamp sendqueue.Stamp, from link.Slot, lacking link.Set) link.Set {
	if !b.Medium.Crowded() || b.Now < stamp.Born+wire.FreshFor || len(b.entries) == mostPutOff || mark.Off("let-in") {
		return 0
	}
	at := b.entryAt(key, stamp.Born)
	lacking = lacking.Where(func(s link.Slot) bool { return b.Queue.BackAt(b.Now, s) == link.Never || !b.presence.Returning() })
	if lacking == 0 || at <= b.Now+clockStep {
		return 0
	}
	if b.lacks == nil {
		b.lacks = map[message.Key]link.Set{}
	}
	i, _ := slices.BinarySearchFunc(b.entries, at, func(e entry, at time.Duration) int { return cmp.Compare(at, e.at) })
	b.entries, b.lacks[key] = slices.Insert(b.entries, i, entry{at, key, from}), lacking
	b.WakeBy(at)
	return lacking
}

// noteHas takes word that a neighbour has a message.
func (c *clock) noteHas(s link.Slot, key message.Key) {
	if lacking, waits := c.lacks[key]; waits {
		c.lacks[key] = lacking &^ link.Only(s)
	}
}

// forgetLacks forgets a link. The next in its slot begins with a search.
func (c *clock) forgetLacks(s link.Slot) {
	for key := range c.lacks {
		c.noteHas(s, key)
	}
}

// nextEntry is when the first of them is due.
func (c *clock) nextEntry() time.Duration {
	if len(c.entries) == 0 {
		return link.Never
	}
	return c.entries[len(c.entries)-1].at
}

// letIn passes on the messages whose time has come.
func (b *Broadcast) letIn() {
	for last := len(b.entries) - 1; last >= 0; last = len(b.entries) - 1 {
		e := b.entries[last]
		if b.Now+clockStep < e.at {
			return
		}
		lacking := b.lacks[e.key]
		b.entries = b.entries[:last]
		delete(b.lacks, e.key)
		if m := b.holdings.Get(e.key); m != nil && lacking != 0 {
			b.spread(m, b.births.find(b.Now, e.key), e.from, lacking, 0, false)
		}
	}
	b.clock = clock{}
}
