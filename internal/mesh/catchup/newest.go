package catchup

import (
	"cmp"
	"math"
	"slices"

	"floodlight.example/floodlight/internal/mesh/keyset"
	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/message"
)

// Each link offers its newest first, but one link's oldest may come before another's newest. So when a catch-up
// has used up its room, only the messages that are no older count against the next.

// turn is what becomes of a key that is offered then.
type turn uint8

const (
	takenNow turn = iota
	putOff        // until the link has brought what it offered before, whose size is only a guess
	doneWithout
)

func (c *CatchUp) turnOf(s link.Slot, key message.Key, keeps int64) turn {
	if c.affords(key.Kind(), keeps) {
		return takenNow
	}
	older, others := c.dated[key.Kind()].around(key.UnixSeconds())
	switch left := c.fits(keeps/2 - others); {
	case left > int64(c.Puller.BacklogOf(s, key.Kind())):
		return takenNow
	case left > 0 && older > 0:
		return putOff
	}
	return doneWithout
}

// wanted is the keys of one kind that are worth seeking. After a catch-up that has had to do without some, it
// includes those that would have come first, had a link offered them in time.
func (c *CatchUp) wanted(kind message.Kind) keyset.Span {
	outlook := c.holdings.Outlook()
	span := outlook.Wanted(kind)
	if c.Now < c.overrunUntil {
		from := keyset.OfKind(kind, c.dated[kind].reach(outlook.Keeps/2)).From
		span.From = min(span.From, max(from, outlook.Forgotten[kind].To))
	}
	return span
}

// mostPeriods bounds a tally. Past that, they become twice as long.
const mostPeriods = 64

// tally is the room that some messages take, by their senders' clocks.
type tally struct {
	periods []period // in order
	shift   uint8    // from a second to the number of its period
}

type period struct {
	number uint32
	bytes  int64
}

func (t *tally) add(unixSeconds uint32, bytes int64) {
	number := unixSeconds >> t.shift
	at, found := slices.BinarySearchFunc(t.periods, number, func(p period, n uint32) int { return cmp.Compare(p.number, n) })
	if !found {
		t.periods = slices.Insert(t.periods, at, period{number: number})
	}
	if t.periods[at].bytes += bytes; len(t.periods) > mostPeriods {
		coarser := tally{shift: t.shift + 1}
		for _, p := range t.periods {
			coarser.add(p.number<<t.shift, p.bytes)
		}
		*t = coarser
	}
}

// around divides the room between the messages that are surely older than a time, and the others.
func (t *tally) around(unixSeconds uint32) (older, others int64) {
	for _, p := range t.periods {
		if p.number < unixSeconds>>t.shift {
			older += p.bytes
		} else {
			others += p.bytes
		}
	}
	return older, others
}

// reach is the earliest time that some message is surely older than, and from which they take less than some room.
func (t *tally) reach(room int64) uint32 {
	for i, p := range slices.Backward(t.periods) {
		if room -= p.bytes; room <= 0 || i == 0 {
			return uint32(min((uint64(p.number)+1)<<t.shift, math.MaxUint32))
		}
	}
	return math.MaxUint32
}
