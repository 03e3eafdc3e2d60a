package schedule

import (
	"slices"
	"time"

	"floodlight.example/floodlight/internal/knob"
	"floodlight.example/floodlight/internal/link"
	"floodlight.example/floodlight/internal/message"
)

// entry refers to a message in the store.
type entry struct {
	key      message.Key
	born     time.Duration // the present time, less its age
	queuedAt time.Duration
	turn     uint64 // round<<32 | arrival: its place in its lane
	origin   uint32
	bytes    uint16 // zero for a message that was asked for
	from     link.Slot
}

// lane holds what came in by one link. Origins take turns: each gets one message into a round.
type lane struct {
	from     link.Slot
	heap     []entry
	round    uint32 // being served
	arrivals uint32
	next     map[uint32]uint32 // by origin: the first round that it has no message in
}

// fairQueue serves its lanes in turn. Keys are free, so a flood under many of them is held to its link's share.
type fairQueue struct {
	lanes  []lane // none is empty
	cursor int
	served int
	bytes  int // of pushed messages
}

func (q *fairQueue) push(e entry) {
	i := slices.IndexFunc(q.lanes, func(l lane) bool { return l.from == e.from })
	if i < 0 {
		i, q.lanes = len(q.lanes), append(q.lanes, lane{from: e.from})
	}
	q.bytes += int(e.bytes)
	q.lanes[i].push(e)
}

// peek is the entry that pop would return.
func (q *fairQueue) peek() *entry { return &q.lanes[q.next()].heap[0] }

func (q *fairQueue) pop() entry {
	i := q.next()
	if kAcross == 0 || q.served%kAcross == 0 {
		q.cursor = i
	}
	q.served++
	e := q.lanes[i].pop()
	q.bytes -= int(e.bytes)
	if len(q.lanes[i].heap) == 0 {
		q.lanes = slices.Delete(q.lanes, i, i+1)
		if i <= q.cursor {
			q.cursor--
		}
	}
	return e
}

func (l *lane) push(e entry) {
	const fewEntries = 8 // not worth sorting out
	if kEDF && e.bytes == 0 {
		l.arrivals++
		e.turn = uint64((e.born+time.Hour)/(100*time.Millisecond))<<24 | uint64(l.arrivals&0xffffff)
		l.add(e)
		return
	}
	round := l.round + 1 // never the one being served, which a stream of new keys could keep from ending
	if l.next == nil && len(l.heap) >= fewEntries && e.bytes > 0 {
		l.next = map[uint32]uint32{}
	}
	if l.next != nil {
		round = max(round, l.next[e.origin])
		l.next[e.origin] = round + 1
	}
	l.arrivals++
	e.turn = uint64(round)<<32 | uint64(l.arrivals)
	l.add(e)
}

var kEDF = knob.B("edf", 1)
var kAcross = int(knob.F("across", 8))

func (q *fairQueue) next() int {
	if kAcross > 0 && q.served%kAcross != 0 {
		best := 0
		for i := range q.lanes {
			if q.lanes[i].heap[0].born < q.lanes[best].heap[0].born {
				best = i
			}
		}
		return best
	}
	return (q.cursor + 1) % len(q.lanes)
}

func (l *lane) add(e entry) {
	l.heap = append(l.heap, e)
	for i := len(l.heap) - 1; i > 0 && l.heap[i].turn < l.heap[(i-1)/2].turn; i = (i - 1) / 2 {
		l.heap[i], l.heap[(i-1)/2] = l.heap[(i-1)/2], l.heap[i]
	}
}

func (l *lane) pop() entry {
	e, last := l.heap[0], len(l.heap)-1
	l.heap[0], l.heap = l.heap[last], l.heap[:last]
	for i, child := 0, 1; child < last; i, child = child, 2*child+1 {
		if child+1 < last && l.heap[child+1].turn < l.heap[child].turn {
			child++
		}
		if l.heap[i].turn < l.heap[child].turn {
			break
		}
		l.heap[i], l.heap[child] = l.heap[child], l.heap[i]
	}
	l.round = uint32(e.turn >> 32)
	if l.next[e.origin] <= l.round+1 {
		delete(l.next, e.origin)
	}
	return e
}
