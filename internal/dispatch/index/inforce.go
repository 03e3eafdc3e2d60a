package index

import (
	"iter"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
)

// Brief is what ranks a call among those that are to be fetched or kept first.
type Brief struct {
	ID     floodlight.ID
	Danger call.Danger
	Sender uint64    // stands for its key
	Sent   time.Time // by the caller's clock
	Ended  time.Time // zero while it is open
	// Places are those of all its messages, in order of history.
	Places []floodlight.Cursor
}

// InForce yields, in no order, the open calls, and those that were sent by one time and have ended since another.
// It reads no history.
func (v *View) InForce(sentBy, endedSince time.Time) iter.Seq[Brief] {
	by, since := secondOf(sentBy), secondOf(endedSince)
	return func(yield func(Brief) bool) {
		rows := rowsFrom(v.tx, floodlight.Start)
		if sentBy.IsZero() {
			rows = openRows(v.tx)
		}
		for r := range rows {
			if !r.open() && (!r.is(shown) || sentBy.IsZero() || r.sent > by || r.ended < since) {
				continue
			}
			b := Brief{ID: r.id, Danger: call.Dangers[r.danger], Sender: uint64(r.sender), Sent: time.Unix(int64(r.sent), 0), Places: r.places()}
			if !r.open() {
				b.Ended = time.Unix(int64(r.ended), 0)
			}
			if !yield(b) {
				return
			}
		}
	}
}
