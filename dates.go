package floodlight

// A node that has forgotten its keys takes a message for a repeat, unless that is dated after all that it has had from
// the sender. So a clock that has been set back must not take a node's dates back with it. But a fast clock that has
// been put right should, and only other nodes' clocks and dates tell the two apart.

const (
	// A clock that is further back than mostSetBack, in seconds, dates its messages before any time that is forgotten.
	leastSetBack, mostSetBack = 60, 30 * 24 * 3600
	// The last witnessArrivals are asked about it, at most once in witnessSpacing seconds.
	witnessArrivals, witnessSpacing = 256, 10
)

// dates is what a node keeps for that, in Unix seconds.
type dates struct {
	latest             int64 // of its own messages
	setBack            bool  // others bear that out, and the clock has yet to pass it
	outrun             bool  // so did the clocks of the neighbours that it last had
	askedAt, steppedAt int64 // by the clock
}

// dateOf gives the date of a message that is sent now.
func (n *Node) dateOf(word Word) int64 {
	now, d := n.clock(), &n.dates
	date := n.turns.date(word, now)
	since := func(then int64) int64 { return max(now.Unix()-then, then-now.Unix()) }
	switch back := d.latest - date; {
	case back < 0 || back > mostSetBack:
		d.setBack, d.outrun = false, false
	case back >= leastSetBack:
		if !d.setBack && since(d.askedAt) >= witnessSpacing {
			d.setBack, d.askedAt = n.othersHavePassed(date+back/2), now.Unix()
		}
		n.askNeighbours(date + back/2)
	}
	if (d.setBack || d.outrun) && !word.ShowsClock {
		// Dates creep on, slowly enough for the clock to catch up. A word whose date gives its order needs one of its own.
		if word.lead() > 0 || since(d.steppedAt) > 1 {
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

// askNeighbours notes whether most of their clocks have passed some time, leaving out any that is far ahead.
// Clocks that agree with the node's show nothing, since a power cut can set them all back alike.
func (n *Node) askNeighbours(unixSeconds int64) {
	asked, passed := 0, 0
	for _, clock := range n.core.NeighboursClocks(n.now()) {
		if clock > n.dates.latest+mostSetBack {
			continue
		}
		if asked++; clock > unixSeconds {
			passed++
		}
	}
	if asked > 0 {
		n.dates.outrun = 2*passed > asked
	}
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
