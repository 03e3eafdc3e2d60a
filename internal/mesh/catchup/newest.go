package catchup

import (
	"cmp"
	"slices"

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
	switch left := c.fits(keeps/2 - c.dated[key.Kind()].since(key.UnixSeconds())); {
	case left > int64(c.Puller.BacklogOf(s, key.Kind())):
		return takenNow
	case left > 0:
		return putOff
	}
	return doneWithout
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

// since leaves out the messages that are surely older than a time.
func (t *tally) since(unixSeconds uint32) (bytes int64) {
	for _, p := range t.periods {
		if p.number >= unixSeconds>>t.shift {
			bytes += p.bytes
		}
	}
	return bytes
}
