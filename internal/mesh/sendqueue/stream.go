package sendqueue

import (
	"slices"
	"sync"
	"time"

	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/radio"
)

// maxUnsentBytes bounds the control traffic held for a neighbour that takes nothing.
const maxUnsentBytes = 256 << 10

// Streams are empty nearly all the time, so they borrow their buffers.
var buffers = sync.Pool{New: func() any { return new([]byte) }}

// stream is the records committed to a link, in their final order.
type stream struct {
	id      radio.Link
	out     *[]byte // not yet given to the radio; nil if there is none
	inRadio int
	sentAt  time.Duration
	whole   bool // the hello has gone, and the last frame ended with a record

	held      bool // see Hold
	heldUntil time.Duration
}

func (st *stream) buffer() *[]byte {
	if st.out == nil {
		st.out, _ = buffers.Get().(*[]byte)
	}
	return st.out
}

func (st *stream) unsent() int {
	if st.out == nil {
		return 0
	}
	return len(*st.out)
}

// load leaves out what is held, which no news from the radio would free.
func (st *stream) load() int {
	if st.held {
		return st.inRadio
	}
	return st.inRadio + st.unsent()
}

// emit cuts a link's stream into frames, as far as the radio's queue allows.
func (q *Queue) emit(now time.Duration, slot link.Slot) {
	st := &q.outlets[slot].stream
	q.stamp(now, slot)
	rest := *st.out
	st.held = false
	q.held.Put(slot, false)
	for len(rest) > 0 {
		size := min(len(rest), q.frameBytes())
		if st.inRadio+size > radio.QueueBytes {
			break
		}
		q.port.Send(st.id, rest[:size])
		st.inRadio, st.sentAt, rest = st.inRadio+size, now, rest[size:]
		q.bytesSent += uint64(size)
		q.countFrame(slot, size)
		st.whole = len(rest) == 0
	}
	if len(rest) < len(*st.out) {
		*st.out = append((*st.out)[:0], rest...)
	}
	if len(rest) == 0 {
		buffers.Put(st.out)
		st.out, q.outlets[slot].bulk = nil, false
		q.unsent.Put(slot, false)
	} else if len(rest) > maxUnsentBytes {
		q.node.Overflowed(slot)
	}
}

func (q *Queue) frameBytes() int { return min(q.limits.FrameBytes, radio.QueueBytes/4) }

// stamp puts the time ahead of what a link is about to send.
func (q *Queue) stamp(now time.Duration, slot link.Slot) {
	var buffer [8]byte
	st := &q.outlets[slot].stream
	if !st.whole || q.elsewhere.Has(slot) || q.Path(slot).Narrow() || st.inRadio+q.frameBytes() > radio.QueueBytes {
		return
	}
	if timing, due := q.medium.Stamp(now, slot); due {
		*st.out = slices.Insert(*st.out, 0, wire.AppendTiming(buffer[:0], timing)...)
	}
}
