package node

import (
	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/support/mark"
	"floodlight.example/floodlight/internal/support/xp"
)

// A throttled relay has most of a second's work in each link, and an SOS would wait for that at every hop. So it reads on,
// takes the SOS out of turn, and works through the rest in slices. Probes are answered in their turn, so windows still hold.

const (
	// sliceBytes has about as many messages as are checked together.
	sliceBytes = 14 << 10
	// mostBehind bounds the bytes of a link that wait for a slice.
	mostBehind = 256 << 10
)

func (n *Node) slice() int {
	if n.base.Tree.Load().OneLane {
		return xp.Slice
	}
	return sliceBytes
}

// putBehind adds a frame to what waits. more says that another has come already.
func (n *Node) putBehind(s link.Slot, frame []byte, more bool) {
	l := &n.slots[s]
	if l.unread == nil {
		l.unread, _ = unreadBuffers.Get().(*[]byte)
		*l.unread = (*l.unread)[:0]
	}
	*l.unread = append(*l.unread, frame...)
	n.flow.SetBehind(s, true)
	switch waiting := len(*l.unread); {
	case waiting >= mostBehind:
		n.readSlice(s, waiting)
	case more:
	case waiting <= n.slice() && n.flow.Behind() == link.Only(s): // there is little to pass
		n.readSlice(s, waiting)
	default:
		seen, err := n.broadcast.TakeSOS(s, *l.unread, l.seen)
		if err != nil {
			n.base.Views.Ban(n.base.Now, s)
		} else if n.flow.Behind().Has(s) {
			l.seen = seen
		}
	}
}

// readsOn reports whether a slice is due. Each step of a sync would wait for the CPU behind one. And the application gets
// messages in order, so while it is behind, each that is taken would put off the next SOS. A disk that hangs holds up no slice for long.
func (n *Node) readsOn() bool {
	return n.flow.Behind() != 0 && (!n.keeper.Awaited() || n.flow.DiskHangs() || mark.Off("slices-give-way"))
}

// readBehind acts on one slice of each link that is behind.
func (n *Node) readBehind() {
	for s := range n.flow.Behind().All() {
		if n.flow.Behind().Has(s) { // one link's records may end another
			n.readSlice(s, n.slice())
		}
	}
}

// readSlice acts on the whole records in some of the first bytes that wait.
func (n *Node) readSlice(s link.Slot, most int) {
	l := &n.slots[s]
	buffer := l.unread
	waiting := *buffer
	slice := waiting[:min(most, len(waiting))]
	done := len(slice) - len(n.readRecords(s, slice))
	if !n.flow.Behind().Has(s) {
		return
	}
	n.flow.SetBehind(s, len(slice) < len(waiting))
	if *buffer, l.seen = waiting[:copy(waiting, waiting[done:])], max(l.seen-done, 0); len(*buffer) == 0 {
		l.unread = nil
		unreadBuffers.Put(buffer)
	}
}
