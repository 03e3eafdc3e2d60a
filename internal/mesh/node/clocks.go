package node

import (
	"time"

	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/wire"
)

// The mesh itself goes by no wall clock. But a host that doubts its own can learn what its neighbours' say.

// askTimeEvery spaces the questions on one link.
const askTimeEvery = 5 * time.Second

// Clock is a host's wall clock.
type Clock interface {
	UnixSeconds() int64
	// InDoubt reports whether the neighbours are to be asked for theirs.
	InDoubt() bool
}

// theirClock is what a link has said of its own.
type theirClock struct {
	atZero int64 // its reading at the zero of the node's monotonic time
	known  bool
	askAt  time.Duration
}

func (n *Node) askTime() {
	if n.clock == nil || !n.clock.InDoubt() {
		return
	}
	for s := range n.base.Up().All() {
		if c := &n.slots[s].clock; n.base.Now >= c.askAt {
			c.askAt = n.base.Now + askTimeEvery
			n.base.Queue.Control(s, wire.TypeFlow, []byte{byte(wire.FlowAskTime)})
		}
	}
}

func (n *Node) tellTime(s link.Slot) {
	if n.clock != nil {
		n.base.Queue.Control(s, wire.TypeFlow, wire.AppendTime(nil, n.clock.UnixSeconds()))
	}
}

func (n *Node) onTime(s link.Slot, payload []byte) error {
	unixSeconds, err := wire.ParseTime(payload)
	c := &n.slots[s].clock
	c.atZero, c.known = unixSeconds-int64(n.base.Now/time.Second), err == nil
	return err
}

// NeighboursClocks is what the clocks of those that have answered read now, in Unix seconds.
func (n *Node) NeighboursClocks(now time.Duration) (clocks []int64) {
	for s := range n.base.Up().All() {
		if c := n.slots[s].clock; c.known {
			clocks = append(clocks, c.atZero+int64(now/time.Second))
		}
	}
	return clocks
}
