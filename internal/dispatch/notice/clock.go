package notice

import (
	"crypto/ed25519"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/skew"
)

// An end that was given as a span of time is by the clock of the desk that set it. If that is behind the node's,
// the end is moved by as much. It is never brought forward, since the node's own clock may yet be put right.

// How far two clocks may differ and count as the same, and two readings of one.
const slackS, jitterS = 5 * 60, 60

// clock is how far a desk's was behind the node's, at the last of its messages that was heard live.
type clock struct {
	at   floodlight.Cursor
	lagS int64
}

type clocks map[key]clock

// hear takes live messages in any order, and reports whether a clock is not as it was thought to be.
func (all clocks) hear(e floodlight.Entry, when float64) (changed bool) {
	c, known := all[key(e.Origin)]
	if known && e.At < c.at {
		return false
	}
	lagS := int64(when) - e.Sent.Unix()
	if changed = !known || max(lagS-c.lagS, c.lagS-lagS) > jitterS; changed {
		c.lagS = lagS
	}
	all[key(e.Origin)] = clock{e.At, c.lagS}
	return changed
}

// term is an edition's end, and what its message shows of the clock that set it.
type term struct {
	seq, untilS int64
	by          key
	ageS        int64 // by its date, when it arrived
	lagS        int64 // as in call.NoticeKeys
	live, fixed bool
}

// termOf takes a relayed alert's end for fixed, since that is by its issuer's clock.
func termOf(e floodlight.Entry, body call.Body, when float64) term {
	t := term{
		seq: seqOf(e.Message, body), untilS: body.UntilS, by: key(e.Origin), ageS: e.Arrived.Unix() - e.Sent.Unix(), lagS: body.LagS,
		live: skew.Live(e), fixed: body.Fixed || body.Source != "" || body.UntilS == 0 || e.Arrived.IsZero(),
	}
	if t.live {
		t.ageS = int64(when) - e.Sent.Unix()
	}
	return t
}

// lag is how far the clock that set the end is behind the node's, if that is known.
func (t term) lag(desks clocks) (lagS int64, known bool) {
	switch c, heard := desks[t.by]; {
	case t.fixed:
		return 0, false
	case t.live:
		return t.ageS + t.lagS, true
	case heard && c.lagS <= t.ageS+slackS: // or it was not yet so slow
		return c.lagS + t.lagS, true
	}
	return min(t.ageS, 0) + t.lagS, false
}

// ending is when a notice ends.
type ending struct {
	set, last term  // the earliest edition that has the latest one's end, and the latest
	lagS      int64 // zero within the slack
	known     bool
}

func (x *ending) add(t term, latest bool) {
	if latest {
		if t.untilS != x.last.untilS || t.seq == x.set.seq {
			x.set = t
		}
		x.last = t
	} else if t.untilS == x.set.untilS && t.seq < x.set.seq {
		x.set = t
	}
}

// reckon goes by the edition that set the end, since an update of an earlier release does not say that it only keeps it.
// If that came late, a note is better evidence, as the desk's clock is no longer the one that set it.
func (x *ending) reckon(desks clocks, note term) {
	if note.seq != 0 && !x.set.live && !x.set.fixed {
		x.lagS, x.known = note.lag(desks)
	} else if x.lagS, x.known = x.set.lag(desks); !x.known && !x.set.fixed {
		x.lagS, x.known = x.last.lag(desks)
	}
	if max(x.lagS, -x.lagS) <= slackS {
		x.lagS = 0
	}
}

// latestS is the end if the order was given just as it arrived, or zero if the node need not guess.
func (x *ending) latestS() int64 {
	if x.known || x.set.fixed || x.set.ageS <= slackS {
		return 0
	}
	return x.last.untilS + x.set.ageS + x.set.lagS
}

// KeepEnd gives an update the notice's end, and says whose clock that is by. One that the node cannot tell is left as it is.
// A desk whose own clock has been set since gives the end by the new one, as earlier releases know no lag.
func (n Notice) KeepEnd(update *call.Body, desk ed25519.PublicKey) {
	update.UntilS, update.LagS, update.Fixed = n.UntilS, n.end.lagS, !n.end.known && n.end.lagS <= 0
	if set := n.end.set; set.live && set.by == key(desk) && set.ageS > slackS && n.BehindS > 0 {
		update.UntilS, update.LagS = n.EndS(), 0
	}
}

// Over reports whether it has expired by both the node's clock and its desk's.
func (n Notice) Over(nowS int64) bool {
	if n.end.last.live {
		n.BehindS = max(n.BehindS, n.end.last.ageS)
	}
	return n.UntilS != 0 && n.EndS() < nowS
}
