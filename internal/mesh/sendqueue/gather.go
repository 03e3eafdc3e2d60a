package sendqueue

import (
	"time"

	"floodlight.example/floodlight/internal/mesh/link"
)

// Under a wave of backlog, a slow radio would give a frame to each want, acknowledgement and small message. So a link
// that has less than gatheredBytes to send leaves gatherFor between its frames. journal/design/return.md has the figures.
const gatheredBytes, gatherFor = 500, 500 * time.Millisecond

// SetGathering turns that on or off.
func (q *Queue) SetGathering(gathering bool) { q.gathering = gathering }

// gathers reports whether a link's records are to wait for more. A fresh SOS never does, nor does
// a bridge, whose pace is that of every phone beyond it.
func (q *Queue) gathers(now time.Duration, slot link.Slot) bool {
	o := &q.outlets[slot]
	if !q.gathering || o.urgent || q.bridges.Has(slot) || o.unsent() >= gatheredBytes || now >= o.sentAt+gatherFor {
		return false
	}
	q.due = min(q.due, o.sentAt+gatherFor)
	return true
}
