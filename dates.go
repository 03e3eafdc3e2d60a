package floodlight

import (
	"floodlight.example/floodlight/internal/dispatch/turn"
	"floodlight.example/floodlight/internal/mesh/keyset"
	"floodlight.example/floodlight/internal/mesh/message"
)

// A node that has forgotten its keys takes a message for a repeat, unless that is dated after all that it has had from
// the sender. So a clock that has been set back must not take a node's dates back with it. But a fast clock that has
// been put right should, and only other nodes' clocks and dates tell the two apart.

const (
	// A clock that is further back than mostSetBack, in seconds, dates its messages before any time that is forgotten.
	leastSetBack, mostSetBack = 60, 30 * 24 * 3600
	// The last witnessArrivals are asked about it, at most once in witnessSpacing seconds.
	witnessArrivals, witnessSpacing = 256, 10
	// No folder has to forget a time while fewer than leastForgotten messages are dated after it.
	leastForgotten = 500
)

// dates is what a node keeps for that, in Unix seconds.
type dates struct {
	latest             int64 // of its own messages
	setBack            bool  // others bear that out, and the clock has yet to pass it
	askedAt, steppedAt int64 // by the clock
}

// dateOf gives the date of a message that is sent now.
func (n *Node) dateOf(word turn.Word) int64 {
	now, d := n.clock(), &n.dates
	date := n.turns.Date(word, now)
	since := func(then int64) int64 { return max(now.Unix()-then, then-now.Unix()) }
	switch back := d.latest - date; {
	case back < 0 || back > mostSetBack:
		d.setBack = false
	case back >= leastSetBack:
		switch agree, passed := n.askNeighbours(now.Unix(), date+back/2); {
		case agree && !n.mayBeForgotten(date):
			d.setBack = false
		case passed:
			d.setBack = true
		case !d.setBack && since(d.askedAt) >= witnessSpacing:
			d.setBack, d.askedAt = n.othersHavePassed(date+back/2), now.Unix()
		}
	}
	if d.setBack && !word.ShowsClock() {
		// Dates creep on, slowly enough for the clock to catch up. A word whose date gives its order needs one of its own.
		if word.Lead() > 0 || since(d.steppedAt) > 1 {
			d.latest, d.steppedAt = d.latest+1, now.Unix()
		}
		return d.latest
	}
	d.latest = max(d.latest, date)
	return date
}

// wallClock is the node's, for the mesh.
type wallClock struct{ n *Node }

func (c wallClock) UnixSeconds() int64 { return c.n.clock().Unix() }

func (c wallClock) InDoubt() bool {
	back := c.n.dates.latest - c.UnixSeconds()
	return back >= leastSetBack && back <= mostSetBack
}

// askNeighbours reports whether most of their clocks agree with the node's, or have passed a later time.
func (n *Node) askNeighbours(own, later int64) (agree, passed bool) {
	clocks, agreeing, passing := n.core.NeighboursClocks(n.now()), 0, 0
	for _, clock := range clocks {
		if clock > later {
			passing++
		} else if max(clock-own, own-clock) < leastSetBack/2 {
			agreeing++
		}
	}
	return 2*agreeing > len(clocks), 2*passing > len(clocks)
}

// mayBeForgotten reports whether a node that has had the same messages as this one could have forgotten a time.
// Clocks that agree can all have been set back, as by a power cut, and a wrong date is better than an SOS that is hidden.
func (n *Node) mayBeForgotten(unixSeconds int64) bool {
	count, forgotten := 0, n.store.Outlook().Forgotten
	for _, kind := range [...]message.Kind{message.Status, message.SOS} {
		since := keyset.OfKind(kind, uint32(max(unixSeconds, 0)))
		if count += since.Count(n.store); forgotten[kind].To > since.From {
			return true
		}
	}
	return count >= leastForgotten
}

// othersHavePassed reports whether most of the senders that were last heard have dated a message after some time.
func (n *Node) othersHavePassed(unixSeconds int64) bool {
	entries, _ := n.store.HistoryBefore(End, witnessArrivals)
	heard, passed := map[string]bool{}, map[string]bool{}
	for _, e := range entries {
		if origin := e.Message.Origin(); !n.store.SignsAs(origin) {
			if heard[string(origin)] = true; int64(e.Message.Key.UnixSeconds()) > unixSeconds {
				passed[string(origin)] = true
			}
		}
	}
	return 2*len(passed) > len(heard)
}
