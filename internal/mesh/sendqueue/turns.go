package sendqueue

import (
	"time"

	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/support/mark"
)

// Links take turns at a slow radio. With equal turns, a phone that has five neighbours to fetch from would be done
// in half the time of one that has a single gateway. So a link's share grows with the square of what its
// neighbour lacks, and all finish together. journal/design/need.md has the figures.

const (
	// A neighbour that lacks needStep messages weighs four times as much as one that lacks none.
	needStep = 300
	// From farBehind on, its link may have as many frames in the radio as a bridge.
	farBehind = 800
	// savedTurn is the most bytes by which a link that was idle may go ahead of the others.
	savedTurn = 3000
)

// need is a link's claim on a slow radio.
type need struct {
	missing int     // as the neighbour says
	turn    float64 // the bytes that it has been sent, over its weight; the least goes next
}

// SetMissing takes a neighbour's word of how many messages it lacks.
func (q *Queue) SetMissing(slot link.Slot, messages int) { q.outlets[slot].missing = messages }

func (q *Queue) takeTurn(o *outlet, bytes int) {
	root := 1 + mark.Or("turns-by-need", float64(o.missing)/needStep, 0)
	o.turn = max(o.turn, q.turn)
	q.turn = max(q.turn, o.turn-savedTurn)
	o.turn += float64(bytes) / (root * root)
}

// drainInTurn serves links that compete for a slow radio.
func (q *Queue) drainInTurn(now time.Duration, links link.Set) {
	for links != 0 {
		next := link.None
		for slot := range links.All() {
			if next == link.None || q.outlets[slot].turn < q.outlets[next].turn {
				next = slot
			}
		}
		q.drain(now, next)
		links.Put(next, false)
	}
}
