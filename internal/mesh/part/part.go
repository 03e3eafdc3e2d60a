// Package part is the ground that the parts of a node stand on: its time and timers, and the
// services that all of them call. It holds no state of any one part.
package part

import (
	"time"

	"floodlight.example/floodlight/internal/mesh/gossip"
	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/medium"
	"floodlight.example/floodlight/internal/mesh/membership"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/reason"
	"floodlight.example/floodlight/internal/mesh/sendqueue"
	"floodlight.example/floodlight/internal/mesh/tree"
	"floodlight.example/floodlight/internal/support/mark"
)

const (
	// ShortestTick spaces announcements and pulses while there is traffic.
	ShortestTick = 100 * time.Millisecond
	// IdleTick takes its place without any.
	IdleTick = time.Second
	// throttledTick is the shortest that a throttled node has.
	throttledTick = 500 * time.Millisecond
	// frugalTick is that of one which gathers its events, or is starved in a large cluster. Each tick wakes its neighbours too.
	frugalTick = 300 * time.Millisecond
	// upkeepBytes is about an advert and a tick's announcements.
	upkeepBytes = 150
	// BusyRate is the messages a second above which a silent link is worth watching for closely.
	BusyRate = 8
	// HeldUpAfter is the age from which a message has probably got round by other ways.
	HeldUpAfter = 3 * time.Second
)

// Base is shared by the parts of one node.
type Base struct {
	Now     time.Duration // only the router sets it, and the next two
	WakeAt  time.Duration // of the next upkeep
	TickAt  time.Duration
	Changed bool // the neighbours or the beacon may have to be told something at the next Flush
	Resting bool // it runs on a battery, and no message is within its deadline

	Medium *medium.Medium
	Views  *membership.Views
	Tree   *tree.Tree
	Queue  *sendqueue.Queue
	Puller *gossip.Puller

	Counters Counters
}

// Counters only ever grow, from the node's start.
type Counters struct {
	Received, Duplicates, Invalid uint64 // message bodies from links: new, already held, and badly signed
	Pulled                        uint64 // messages asked for by key
	Refused                       uint64 // status sends, because the mesh was full
	Dials                         uint64
	BytesSent, BytesReceived      uint64 // in frames
	Reasons                       reason.Counts
}

// Send is a message from the application that is signed, and not yet written.
type Send struct {
	*message.Message
	Ticket uint64
	At     time.Duration
}

// Up is the links that are up.
func (b *Base) Up() link.Set { return b.Views.Up() }

// WakeBy has the upkeep run no later than some time.
func (b *Base) WakeBy(t time.Duration) { b.WakeAt = min(b.WakeAt, t) }

// TickSoon has the next tick come as soon as it would under traffic.
func (b *Base) TickSoon() {
	b.TickAt = min(b.TickAt, b.Now+b.BusyTick())
	b.WakeBy(b.TickAt)
}

// Interval is how often the node can afford a frame on every link. All upkeep goes by it, and so
// stays a small part of what the medium gives.
func (b *Base) Interval() time.Duration {
	return b.Medium.Period(upkeepBytes)
}

// BusyTick is the tick under traffic.
func (b *Base) BusyTick() time.Duration {
	if b.Throttled() && mark.On("throttled-tick") {
		return min(max(throttledTick, b.Interval()), IdleTick)
	}
	if (b.Queue.Gathering() || b.Queue.Starved() && b.Tree.Wide()) && mark.On("frugal-tick") {
		return min(max(frugalTick, b.Interval()), IdleTick)
	}
	return min(max(ShortestTick, b.Interval()), IdleTick)
}

// Throttled reports whether the node keeps standing still under traffic, for want of CPU. Package flow decides that.
func (b *Base) Throttled() bool { return b.Queue.Throttled() }

// ReadLag is how long a frame may lie in the radio before the node gets to it.
func (b *Base) ReadLag() time.Duration {
	if b.Throttled() && mark.On("read-lag") {
		return 2 * time.Second
	}
	return 0
}

// Stretch is the spacing of some upkeep, given what it is while the node is not Resting.
func (b *Base) Stretch(spacing time.Duration) time.Duration {
	if b.Resting {
		return 8 * spacing
	}
	return spacing
}
