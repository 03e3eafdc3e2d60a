package core

import (
	"time"

	"floodlight.example/floodlight/internal/broadcast"
	"floodlight.example/floodlight/internal/link"
	"floodlight.example/floodlight/internal/schedule"
	"floodlight.example/floodlight/internal/tree"
	"floodlight.example/floodlight/internal/wire"
)

const (
	// fullAt is the backlog at which status is refused. Word takes a while to spread, and a message may
	// meet several backlogs, so one accepted just before takes up to three times this long.
	fullAt = 8500 * time.Millisecond
	// fillingAt is the backlog from which an overloaded mesh refuses some.
	fillingAt = 5 * time.Second
	// swampedAt is the demand on a radio, as a part of its rate, at which the node turns to pulling.
	// In a deep mesh it holds out for longer. It turns back below relievedAt of that.
	swampedAt, deepSwampedAt, relievedAt = 0.95, 1.3, 0.75
	// pullingFor keeps a node from switching back and forth.
	pullingFor = 3 * time.Second
	// A node whose traffic takes joinShare of its radio joins in when the mesh's backlog reaches joinAt.
	joinShare, joinAt = 0.2, 2 * time.Second
	// strainedAt is the share of fresh traffic at which a third child costs more.
	strainedAt = 0.15
	// overloadAt is the wait of fresh messages which shows that more is offered than can be carried.
	overloadAt = schedule.FreshFor / 2
	// unseenBacklog allows for the part of a backlog that has not yet reached the node's neighbours.
	unseenBacklog = 1.5
	// oldDiscount divides a backlog of old messages while fresh ones still get through.
	oldDiscount = 6
)

// relief is one of the two steps by which a node stops taking pushes: first of old status, then of fresh.
//
// A tree link carries every message, so a node needs a copy's worth of airtime for each. When it has
// not got that, it and its tree neighbours pull instead, from any link with room. That is slower, but
// it uses the lazy links too, and no pull races a push to make a duplicate.
type relief struct {
	swamped, pulling           bool
	pullingUntil               time.Duration
	swampedPeers, pullingPeers link.Set
}

// strain is how the node's radio is coping with the traffic.
type strain struct {
	old, fresh relief
	overloaded bool          // fresh messages have been kept waiting, and what they left behind has not cleared
	history    int           // old messages that it had yet to pull when that began
	backlog    time.Duration // how near saved messages are to missing their deadline here
}

// takeStock measures the load, and decides whether to pace backlog and whether to pull.
func (n *Node) takeStock() {
	if elapsed := (n.now - n.tickedAt).Seconds(); elapsed > 0 {
		n.measureTraffic(elapsed)
		n.reviewFloods(elapsed)
	}
	n.reviewPacing()
	queued := n.scheduler.Measure(n.now)
	n.measureBacklog(queued.Fresh, queued.All)

	copies, limit := float64((n.tree.Branches() &^ n.scheduler.Guests).Len()), swampedAt
	if n.deep() { // pulling costs a long path more than a short queue does
		limit = deepSwampedAt
	}
	n.setSwamped(&n.fresh, copies*n.freshShare/limit, queued.Fresh)
	oldDemand := copies * (n.freshShare + n.oldShare) / limit
	if n.scheduler.Paced { // pulls would go round the pacing
		oldDemand, queued.All = 0, queued.All-queued.Fresh
	}
	n.setSwamped(&n.old, oldDemand, queued.All)
	n.reviewPulling()
	n.changed = n.changed || n.load() != n.tree.Load
}

// measureBacklog adds what the node has yet to pull to what it has yet to push. A wave of old messages,
// from phones that have returned, has twice the time and no more coming, so it counts for little.
func (n *Node) measureBacklog(fresh, all time.Duration) {
	// Beyond the first full radio every message is old, so a node there goes by the mesh.
	lately, since := all, n.overloaded || n.fresh.pulling && !n.scheduler.Paced
	if n.old.pulling || n.fresh.pulling {
		// The rate is not known yet when a burst begins, and a radio can be counted on for this much.
		const copies = 6
		rate := max(n.statusRate, 1/n.airtime(broadcast.TypicalBytes*copies).Seconds())
		behind := func(messages int) time.Duration {
			return time.Duration(unseenBacklog * float64(messages) / rate * float64(time.Second))
		}
		freshNews, oldNews := n.puller.News()
		if !since || oldNews < n.history {
			n.history = oldNews
		}
		fresh, all = max(fresh, behind(freshNews)), max(all, behind(freshNews+oldNews))
		lately = max(lately, behind(freshNews+oldNews-n.history))
	}
	if n.overloaded = fresh > overloadAt || since && lately > time.Second; !n.overloaded {
		lately = fresh
	}
	n.backlog = max(lately, all/oldDiscount)
}

// setSwamped takes the demand on the radio, as a part of what it can carry, and the wait in its queues.
func (n *Node) setSwamped(r *relief, demand float64, queued time.Duration) {
	if swamped := demand > 1 || r.swamped && demand > relievedAt || queued > time.Second; swamped != r.swamped {
		r.swamped, n.changed = swamped, true
		n.tree.Owe(n.views.Up())
	}
}

func (n *Node) reviewPulling() {
	// Pushes and pulls side by side waste both, so in a mesh that is filling up everyone pulls.
	filling := n.freshShare+n.oldShare > joinShare && n.tree.MeshPressure() >= joinAt && !n.deep()
	n.setPulling(&n.fresh, n.overloaded || filling && n.tree.MeshPressure() >= 2*joinAt)
	n.setPulling(&n.old, (n.overloaded || filling) && !n.scheduler.Paced)
}

func (n *Node) setPulling(r *relief, must bool) {
	if must || r.swamped || r.swampedPeers&n.tree.Branches() != 0 {
		r.pullingUntil = n.now + pullingFor
	}
	if pulling := n.now < r.pullingUntil && !n.cfg.PushOnly; pulling != r.pulling {
		r.pulling, n.changed = pulling, true
		n.tree.Owe(n.views.Up())
		n.puller.Wake()
	}
}

// relief is the step for fresh or for old messages.
func (st *strain) relief(fresh bool) *relief {
	if fresh {
		return &st.fresh
	}
	return &st.old
}

func (r *relief) flags(swamped, pulling wire.AdvertFlags) (flags wire.AdvertFlags) {
	if r.swamped {
		flags |= swamped
	}
	if r.pulling {
		flags |= pulling
	}
	return flags
}

func (st *strain) strainFlags() wire.AdvertFlags {
	return st.old.flags(wire.Swamped, wire.Pulling) | st.fresh.flags(wire.Overrun, wire.PullingFresh)
}

// hearStrain takes a neighbour's flags.
func (st *strain) hearStrain(s link.Slot, flags wire.AdvertFlags) {
	st.old.swampedPeers.Put(s, flags&wire.Swamped != 0)
	st.old.pullingPeers.Put(s, flags&wire.Pulling != 0)
	st.fresh.swampedPeers.Put(s, flags&wire.Overrun != 0)
	st.fresh.pullingPeers.Put(s, flags&wire.PullingFresh != 0)
}

func (n *Node) load() tree.Load {
	load := tree.Load{Strained: n.peakShare > strainedAt, Pressure: uint8(min(n.backlog*4/time.Second, 255))}
	n.views.Load(n.now, &load)
	return load
}

// pressure is the worst backlog in the mesh. Every message passes every node, so word of one far away
// is believed only if the fresh traffic here could plausibly fill a radio.
func (n *Node) pressure() time.Duration {
	const plausibleShare = 1.0 / 12
	if n.peakShare < plausibleShare {
		return n.backlog
	}
	return max(n.backlog, n.tree.MeshPressure())
}

// meshFull says why a status would be refused now, or nil. In an overloaded mesh each status draws its own
// limit, by luck from 0 to 1. If all origins stopped and started together, the backlog would swing to twice fullAt.
func (n *Node) meshFull(luck float64) *MeshFullError {
	backlog, limit := n.pressure(), fullAt
	if n.fresh.pulling && !n.deep() {
		limit -= time.Duration((1 - luck) * float64(fullAt-fillingAt))
	}
	if backlog < limit || n.views.Up() == 0 {
		return nil
	}
	return &MeshFullError{RetryAfter: (backlog - limit + 2*time.Second).Truncate(time.Second)}
}
