package sendqueue

import (
	"slices"
	"time"

	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/internal/support/mark"
)

// entry refers to a message in the store.
type entry struct {
	key message.Key
	Stamp
	turn    uint64 // its place in its lane: round<<32 | arrival; zero until its origin's next is known
	origin  uint32
	bytes   uint16 // zero for a message that was asked for
	from    link.Slot
	undated bool // its age gives no deadline: the node has forgotten that, or only this neighbour has missed it
}

// turnAt places messages in the order of some time of theirs.
func turnAt(t time.Duration) uint64 {
	const round = 100 * time.Millisecond
	return uint64((t+2*wire.MaxAge)/round) << 32
}

func (e *entry) asked() bool { return e.bytes == 0 }

// lane holds what came in by one link. It goes by rounds: of time, or in which each origin gets one message.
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
	bytes  int // of pushed messages
}

func (q *fairQueue) empty() bool { return len(q.lanes) == 0 }

func (q *fairQueue) push(e entry) {
	i := slices.IndexFunc(q.lanes, func(l lane) bool { return l.from == e.from || mark.Off("links-take-turns") })
	if i < 0 {
		i, q.lanes = len(q.lanes), append(q.lanes, lane{from: e.from})
	}
	q.bytes += int(e.bytes)
	q.lanes[i].push(e)
}

// peek is the entry that pop would return.
func (q *fairQueue) peek() *entry { return &q.lanes[(q.cursor+1)%len(q.lanes)].heap[0] }

// favourAsked gives the next turn to what the neighbour has asked for, if that is older than all that is to be pushed.
// With equal turns, what it missed in a break would go no faster than new messages, and lose the race with its deadline.
func (q *fairQueue) favourAsked() {
	oldest := 0
	for i := range q.lanes {
		if q.lanes[i].heap[0].Born < q.lanes[oldest].heap[0].Born {
			oldest = i
		}
	}
	if q.lanes[oldest].heap[0].asked() {
		q.cursor = oldest - 1
	}
}

// favourEarliest gives the next turn to the lane whose first message has the earliest.
func (q *fairQueue) favourEarliest() {
	earliest := 0
	for i := range q.lanes {
		if q.lanes[i].heap[0].turn < q.lanes[earliest].heap[0].turn {
			earliest = i
		}
	}
	q.cursor = earliest - 1
}

func (q *fairQueue) pop() entry {
	q.cursor = (q.cursor + 1) % len(q.lanes)
	e := q.lanes[q.cursor].pop()
	q.bytes -= int(e.bytes)
	if len(q.lanes[q.cursor].heap) == 0 {
		q.lanes = slices.Delete(q.lanes, q.cursor, q.cursor+1)
		q.cursor--
	}
	return e
}

// nextTurn places a pushed message in the first round that its origin has none in. A long one takes several, so
// that long spam, which is slow to give itself away, holds up no ordinary call.
func (l *lane) nextTurn(origin uint32, bytes uint16) uint64 {
	const roundBytes = 256
	more := uint32(bytes / roundBytes)
	const fewEntries = 8 // not worth sorting out
	round := l.round + 1 // never the one being served, which a stream of new keys could keep from ending
	if l.next == nil && len(l.heap) >= fewEntries && mark.On("origins-take-turns") {
		l.next = map[uint32]uint32{}
	}
	if l.next != nil {
		round = max(round, l.next[origin])
		l.next[origin] = round + more + 1
	}
	return uint64(round+more) << 32
}

func (l *lane) push(e entry) {
	if e.turn == 0 {
		e.turn = l.nextTurn(e.origin, e.bytes)
	}
	l.arrivals++
	e.turn |= uint64(l.arrivals)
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
