package tree

import (
	"time"

	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/internal/support/mark"
)

// A heartbeat's number counts seconds, and a link carries only those that begin a period of its
// slower end. So a crowd, or a phone at rest, gets few of them, and slows nobody nearer the root.
// A node that needs one sooner asks, as in Babel. The root's answer comes down only the links that
// the question went up. journal/design/upkeep.md has the figures.

// Heartbeat is the shortest time between a root's heartbeats.
const Heartbeat = time.Second

// RestPeriod is the longest, which a node on a battery has while no message is on its way.
const RestPeriod = wire.MaxPeriod * Heartbeat

// pace is how often heartbeats come, in Heartbeats.
type pace struct {
	wish   uint8    // the period that the node can afford
	period uint8    // that, or its parent's if that is longer
	askers link.Set // neighbours that wait for the next heartbeat, whatever its number
	barred bool     // it would go back to a label that it has left, given a newer heartbeat
}

// Period is the time between the heartbeats that the node is sure to be sent.
func (t *Tree) Period() time.Duration { return time.Duration(t.period) * Heartbeat }

// SetPeriod takes the period that the node can afford: a power of two, up to wire.MaxPeriod.
func (t *Tree) SetPeriod(now time.Duration, wish uint8) {
	if wish != t.wish {
		t.wish = wish
		t.reviewPeriod(now)
	}
}

// SetPath gives the hops by which it is worth going round a link's path, and how often that can afford a heartbeat.
func (t *Tree) SetPath(s link.Slot, hops float64, every time.Duration) {
	const longest = 8 // or a slow liar would have its subtree wait as long as a phone at rest does
	n, period := &t.neighbours[s], uint8(1)
	for period < longest && time.Duration(2*period)*Heartbeat <= every*3/2 {
		period *= 2
	}
	if period != max(n.period, 1) {
		t.Owe(link.Only(s))
	}
	n.cost, n.period = uint32(hops*Hop), period
}

func (t *Tree) reviewPeriod(now time.Duration) {
	period := t.wish
	if t.parent != link.None {
		period = max(period, t.neighbours[t.parent].Period)
	} else if !t.root {
		return
	}
	if period < t.period && !t.root { // no heartbeat is late by a period that has only just begun
		t.hastenedAt = now
	}
	if period != t.period {
		t.period = period
		t.Owe(t.up)
	}
}

// begins reports whether a heartbeat is in a later period than an earlier one.
func begins(beat, earlier uint32, period uint8) bool {
	return beat/uint32(period) > earlier/uint32(period)
}

// awaiting is the links that carry a heartbeat.
func (t *Tree) awaiting(beat, earlier uint32) link.Set {
	links := t.askers
	for s := range (t.up &^ links).All() {
		links.Put(s, earlier == 0 || begins(beat, earlier, max(t.period, t.neighbours[s].Period, t.neighbours[s].period)))
	}
	return links
}

// asks reports whether the node wants a neighbour's next heartbeat, whatever its number.
func (t *Tree) asks(s link.Slot) bool {
	return t.adrift > 0 && mark.On("ask-for-heartbeat") || t.barred || s == t.parent && t.askers != 0
}

// hearAsk takes an advert before it replaces the neighbour's last.
func (t *Tree) hearAsk(s link.Slot, a *wire.Advert) {
	if t.adrift > 0 && a.Beat <= t.beat || t.barred { // the answer may be too old to help
		if a.Beat != t.neighbours[s].Beat && max(a.Period, t.period) > 1 {
			t.Owe(link.Only(s))
		}
	}
	asks := (a.Asks || a.Period == 0) && s != t.parent
	if asks && t.period > 1 && !t.asks(t.parent) {
		t.Owe(link.Only(t.parent))
	}
	t.askers.Put(s, asks)
}

// beatAt is when a root's next heartbeat is due.
func (t *Tree) beatAt() time.Duration {
	if size := rank(t.size); t.askers != 0 || size > t.label.Rank || size+1 < t.label.Rank {
		return t.advancedAt + Heartbeat
	}
	return t.advancedAt + t.Period() - time.Duration(t.beat%uint32(t.period))*Heartbeat
}

// expectedAt is when the node's next heartbeat is due.
func (t *Tree) expectedAt() time.Duration { return max(t.advancedAt, t.hastenedAt) + t.Period() }

// answeredAt is when an orphan should have one: by its neighbours' periods, or by the root's answer.
func (t *Tree) answeredAt() time.Duration {
	at := t.expectedAt() + 2*(t.Period()-Heartbeat) // a medium that makes them rare also holds them up
	for s := range t.kin().All() {
		at = max(at, t.advancedAt+time.Duration(t.neighbours[s].Period)*Heartbeat)
	}
	return min(at, t.orphanedAt+Heartbeat+time.Duration(t.Depth())*t.roundTrip)
}

// Gist is the part of an advert whose change cannot wait.
type Gist struct {
	label               wire.Label
	beat                uint32
	period              uint8
	child, orphan, asks bool
}

// Gist is that of a link's next advert.
func (t *Tree) Gist(s link.Slot) Gist {
	return Gist{t.label, t.beat, t.period, s == t.parent, t.orphan, t.asks(s)}
}
