package liveness

import (
	"slices"
	"time"

	"floodlight.example/floodlight/internal/mesh/link"
)

func (t *Table) trips(s link.Slot) *link.Trips { return &t.Queue.Path(s).Trips }

// measureTrips finds the least and the median round trip. Waits go by them, because a neighbour can fake its own.
func (t *Table) measureTrips() {
	var buffer [8]time.Duration
	trips := buffer[:0]
	for s := range t.Up().All() {
		trips = append(trips, t.RoundTrip(s))
	}
	slices.Sort(trips)
	t.quickestTrip, t.typicalTrip = trips[0], trips[(len(trips)-1)/2]
}

// Trip is a link's round trip, as far as it is believable.
func (t *Table) Trip(s link.Slot) time.Duration {
	return min(t.RoundTrip(s), 3*max(t.typicalTrip, t.BridgeTrip(s)))
}

// BridgeTrip is the least round trip of a hub's bridge, or else zero. A hub must believe it, or it closes the link before
// anything has crossed. Other nodes need not, and would give a liar seconds with each message.
func (t *Table) BridgeTrip(s link.Slot) time.Duration {
	if least := t.MeasuredTrip(s); least != link.Never && t.Tree.Bridges().Has(s) && t.Views.Hub(t.Now) {
		return least
	}
	return 0
}

// Settled is the sound links whose least round trip is known.
func (t *Table) Settled() (settled link.Set) {
	const timedAfter = 2 * time.Second
	for s := range (t.Up() &^ t.silent).All() {
		_, since := t.Views.Peer(s)
		settled.Put(s, t.Now >= since+timedAfter)
	}
	return settled
}

// Far is the links that leave the node's own network, as over a line between two switches: their least round trip is
// several times the nearest link's. A busy machine needs a few heartbeats to show that.
func (t *Table) Far() link.Set {
	const timedAfter = 3 * time.Second
	return t.Up().Where(func(s link.Slot) bool {
		_, since := t.Views.Peer(s)
		return t.Now >= since+timedAfter && t.MeasuredTrip(s) != link.Never && t.MayBeFar(s)
	})
}

// MayBeFar reports whether a link has yet to show that it is not.
func (t *Table) MayBeFar(s link.Slot) bool {
	const farTimes, farBy = 4, 5 * time.Millisecond
	nearest := link.Never
	for other := range t.Up().All() {
		nearest = min(nearest, t.MeasuredTrip(other))
	}
	return nearest <= farBy && t.MeasuredTrip(s) >= farTimes*nearest+farBy // on a radio, such a difference is only a queue
}
