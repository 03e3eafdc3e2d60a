package core

import (
	"time"

	"floodlight.example/floodlight/internal/link"
	"floodlight.example/floodlight/internal/message"
	"floodlight.example/floodlight/internal/schedule"
	"floodlight.example/floodlight/internal/tree"
	"floodlight.example/floodlight/internal/wire"
)

var PaceDepth uint32 = 60
var FullAt = 6 * time.Second
var SwampedAt, RelievedAt, StrainedAt = 0.95, 0.7, 0.6
var JoinShare = 0.2
var BehindX = 1.5
var PullingFor = 3 * time.Second

// strain is how the node's radio is coping with the traffic.
//
// A tree link carries every message, so a node needs a copy's worth of airtime for each. When it has
// not got that, it and its tree neighbours stop taking pushes and pull instead, from any link with room.
// That is slower, but it uses the lazy links too, and no pull races a push to make a duplicate.
type strain struct {
	arrivals, statusArrivals int // messages since the last tick
	freshBytes               int
	newsBytes                int // of those that spread along the tree

	rate, statusRate float64 // messages a second
	share, peakShare float64 // of the radio, for one copy of the traffic
	freshShare       float64
	measured         schedule.Load

	swamped, pulling           bool
	pullingUntil               time.Duration
	swampedPeers, pullingPeers link.Set
}

// noteTraffic counts a new message. Paced backlog cannot swamp anyone, and nor can the node's own catching up.
func (n *Node) noteTraffic(m *message.Message, k uint8, fresh, searchedFor bool) {
	const framingBytes = 30
	if fresh || !searchedFor && !n.scheduler.Paced {
		n.newsBytes += len(m.Raw) + framingBytes
		n.carried[k] += float64(len(m.Raw))
	}
	if fresh {
		n.freshBytes += len(m.Raw) + framingBytes
	}
	if m.Kind() == message.Status {
		n.statusArrivals++
	}
	if n.arrivals++; n.arrivals == 1 {
		n.tickSoon()
	}
}

// smooth moves an average toward a new reading, with a memory given in seconds.
func smooth(average *float64, reading, elapsed, memory float64) {
	*average += (reading - *average) * elapsed / (elapsed + memory)
}

func (n *Node) takeStock() {
	const retries = 1.1
	if elapsed := (n.now - n.tickedAt).Seconds(); elapsed > 0 {
		smooth(&n.rate, float64(n.arrivals)/elapsed, elapsed, 1)
		smooth(&n.statusRate, float64(n.statusArrivals)/elapsed, elapsed, 1)
		smooth(&n.share, retries*n.airtime(n.newsBytes).Seconds()/elapsed, elapsed, 0.5)
		smooth(&n.freshShare, retries*n.airtime(n.freshBytes).Seconds()/elapsed, elapsed, 1.5)
		smooth(&n.peakShare, n.freshShare, elapsed, 10)
		n.peakShare = max(n.peakShare, n.freshShare)
		n.arrivals, n.statusArrivals, n.newsBytes, n.freshBytes = 0, 0, 0, 0
		n.reviewFloods(elapsed)
	}
	n.measured = n.scheduler.Measure(n.now)
	queued := n.measured.Backlog
	if n.pulling {
		// The rate is not known yet when a burst begins, and a radio can be counted on for this much.
		const typicalBytes, copies = 600, 6
		leastRate := 1 / n.airtime(typicalBytes*copies).Seconds()
		behind := BehindX * float64(n.puller.News()) / max(n.statusRate, leastRate)
		n.measured.Backlog = max(n.measured.Backlog, time.Duration(behind*float64(time.Second)))
	}
	demand := n.share * n.copies()
	if swamped := demand > SwampedAt || n.swamped && demand > RelievedAt || queued > time.Second && !n.scheduler.Paced; swamped != n.swamped {
		n.swamped, n.changed = swamped, true
		n.tree.Owe(n.views.Up())
	}
	n.reviewPulling()
	n.changed = n.changed || n.load() != n.tree.Load
	n.scheduler.Paced = n.tree.Depth() >= PaceDepth && n.measured.Backlog < FullAt*3/4
}

func (n *Node) reviewPulling() {
	if n.swamped || n.swampedPeers&n.branches() != 0 || n.pulling && n.measured.Backlog > time.Second/2 ||
		n.share > JoinShare && n.tree.MeshPressure() >= time.Second && !n.scheduler.Paced {
		n.pullingUntil = n.now + PullingFor
	}
	if pulling := n.now < n.pullingUntil; pulling != n.pulling {
		n.pulling, n.changed = pulling, true
		n.tree.Owe(n.views.Up())
		n.puller.Wake()
	}
}

func (n *Node) strainFlags() (flags wire.AdvertFlags) {
	if n.swamped {
		flags |= wire.Swamped
	}
	if n.pulling {
		flags |= wire.Pulling
	}
	return flags
}

func (n *Node) load() tree.Load {
	const wideFanOut = 4
	load := tree.Load{Strained: n.peakShare*wideFanOut > StrainedAt, Pressure: uint8(min(n.measured.Backlog*4/time.Second, 255))}
	n.views.Load(n.now, &load)
	return load
}

// pressure is the worst backlog in the mesh. Every message passes every node, so word of one far away
// is believed only if the traffic here could plausibly fill a radio.
func (n *Node) pressure() time.Duration {
	const plausibleShare = 1.0 / 12
	if n.peakShare < plausibleShare {
		return n.measured.Backlog
	}
	return max(n.measured.Backlog, n.tree.MeshPressure())
}

// meshFull says why a status would be refused now, or nil.
func (n *Node) meshFull() *MeshFullError {
	backlog := n.pressure()
	if backlog < FullAt || n.views.Up() == 0 {
		return nil
	}
	return &MeshFullError{RetryAfter: (backlog - FullAt + 2*time.Second).Truncate(time.Second)}
}
