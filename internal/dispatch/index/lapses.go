package index

import (
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index/tables"
)

// lapse orders the lapses of claims and assignments, which change a call with no message. So does the loss of a claim,
// or a message that is back at its old place, which is filed as a lapse too. That changes no call: it only has followers given the call again.
type lapse struct {
	when    second
	changed floodlight.Cursor
}

// ofLostClaim is the value of such a lapse.
var ofLostClaim = []byte{1}

func lapsesOf(c *call.Call) (links []link) {
	for i := range c.Replies {
		if reply := &c.Replies[i]; reply.Lapsed || !reply.Lapses.IsZero() {
			links = append(links, link{lapseTable, uint64(secondOf(call.LapseOf(reply.Entry()))), []byte{}})
		}
	}
	for i := range c.Assignments {
		if a := &c.Assignments[i]; a.Answer == call.JobWaiting {
			links = append(links, link{lapseTable, uint64(secondOf(a.Due)), []byte{}})
		}
	}
	return links
}

// doubted stands for the claims that a node may have given up before some tables were begun.
type doubted struct {
	Before second // they were on calls that were sent before this
	When   second // a follower that last asked before this may hold one
}

func doubtedBy(status floodlight.Status, now time.Time) doubted {
	kept := max(secondOf(status.KeptSince), secondOf(status.SOSKeptSince))
	return doubted{kept, min(secondOf(now)+1, kept+second((call.ClaimTime+clockSlack)/time.Second))}
}

// lostLapse is when followers are to hear that a call may have lost a claim, or has got a message back, or zero.
func (c *callTables) lostLapse(tx *tables.Tx, p *progress, r *revision, d *digest) second {
	if p.refilling && !r.shrunk && d.is(shown) && !p.sifting() {
		return min(c.viewed, secondOf(c.folder.reader.Now)) + 1
	}
	if !d.open() {
		return 0
	}
	if r.was != nil && d.changed <= r.was.changed { // of a later message they hear anyway
		for table, key := range linksOf(tx, r.was) {
			switch {
			case table != lapseTable:
			case r.shrunk:
				return min(c.viewed, secondOf(c.folder.reader.Now)) + 1
			case len(tx.Get(table, key)) > 0:
				return second(key.A)
			}
		}
	}
	if d.changed < p.Began && min(date(d.sent), p.Clock.date(d.made)) < date(p.Doubted.Before) && p.Doubted.Before != 0 {
		return p.Doubted.When
	}
	return 0
}

// returned is when the last of some messages came back to its old place, or zero. Such a one arrived after some that follow it.
func (c *clock) returned(posts []call.Post) (when second) {
	for i := range posts {
		p := &posts[i]
		limit, ok := c.limitAfter(p.Cursor)
		before := i+1 < len(posts) && !posts[i+1].Arrived.IsZero() && p.Arrived.After(posts[i+1].Arrived) // by too little for a setback
		if p.Late && (before || ok && dateOf(p.Arrived) > limit+clockStep) {
			when = max(when, secondOf(p.Arrived))
		}
	}
	return when
}

// returnLapse is like lostLapse, for a message that was back before the tables were begun.
func (c *callTables) returnLapse(p *progress, d *digest) second {
	if d.returned == 0 || d.changed >= p.Began || !d.is(shown) {
		return 0
	}
	return c.lapseAfter(d.returned)
}

// rosterLapse is like lostLapse, for a grant, a revocation or a key that came after the call's last message.
func (c *callTables) rosterLapse(d *digest) second {
	if d.regraded == 0 {
		return 0
	}
	return c.lapseAfter(d.regraded)
}

// lapseAfter is one that every follower is yet to hear of who asked before some message showed.
func (c *callTables) lapseAfter(arrival second) second {
	const saveSeconds = 60 // it shows in history a little after its arrival
	return min(arrival+saveSeconds, min(c.viewed, secondOf(c.folder.reader.Now))+1)
}
