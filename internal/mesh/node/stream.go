package node

import (
	"slices"
	"sync"
	"time"

	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/radio"
)

// A link's frames are read together where they come together, so that their signatures are checked together.

// mostUnread bounds the bytes of a link that wait for its next frame.
const mostUnread = 4 * radio.QueueBytes

// Links have nothing unread nearly all the time, so they borrow their buffers.
var unreadBuffers = sync.Pool{New: func() any { return new([]byte) }}

// RadioAll takes events that came at once. It is like Radio for each, and quicker.
func (n *Node) RadioAll(now time.Duration, events []radio.Event) {
	for i := range events {
		event := &events[i]
		n.radio(now, event, event.Kind == radio.Received && slices.ContainsFunc(events[i+1:], func(later radio.Event) bool {
			return later.Kind == radio.Received && later.Link == event.Link
		}))
	}
}

// Gathering reports whether the radio's events may wait until the time that Flush returned.
func (n *Node) Gathering() bool { return n.base.Queue.Gathering() }

// Collecting comes before the events that have waited so.
func (n *Node) Collecting(now time.Duration) { n.flow.Collecting(now) }

// read acts on the records that a link's next frame completes. more says that another frame has come already.
func (n *Node) read(s link.Slot, stream []byte, more bool) {
	if n.flow.Behind().Has(s) || n.flow.TakesSOSAhead() && n.slots[s].greeted {
		n.putBehind(s, stream, more)
		return
	}
	buffer := n.slots[s].unread
	mayWait := (n.broadcast.Batched() || n.base.Throttled()) && len(stream) >= radio.MinFrameBytes // tiny frames would each cost a scan
	if n.slots[s].unread = nil; buffer != nil {
		*buffer = append(*buffer, stream...)
		stream = *buffer
	}
	// A sender sends all of a batch at once, so a record that is cut short means that the rest is on its way.
	if len(stream) >= mostUnread || !more && (!mayWait || endsWhole(stream)) {
		stream = n.readRecords(s, stream)
	}
	if len(stream) == 0 {
		if buffer != nil {
			unreadBuffers.Put(buffer)
		}
		return
	}
	if buffer == nil {
		buffer, _ = unreadBuffers.Get().(*[]byte)
	}
	*buffer, n.slots[s].unread = append((*buffer)[:0], stream...), buffer
}

// readRecords returns the start of an unfinished record, unless the link has ended.
func (n *Node) readRecords(s link.Slot, stream []byte) (rest []byte) {
	n.broadcast.Expect(s, stream)
	for len(stream) > 0 && n.base.Up().Has(s) {
		t, payload, size, err := wire.Next(stream)
		if err == nil && size == 0 {
			return stream
		}
		if err == nil {
			err = n.record(s, t, payload)
		}
		if err != nil {
			n.base.Views.Ban(n.base.Now, s)
			break
		}
		stream = stream[size:]
	}
	return nil
}

func endsWhole(stream []byte) bool { return wire.Scan(stream, func(wire.Type, []byte) {}) }
