package sendqueue

import (
	"floodlight.example/floodlight/internal/mesh/link"
	"fmt"
)

func (q *Queue) Debug(s link.Slot) string {
	o := &q.outlets[s]
	var n [classes]int
	for c := range classes {
		if o.backlog != nil {
			for _, l := range o.backlog.queues[c].lanes {
				n[c] += len(l.heap)
			}
		}
	}
	return fmt.Sprint(n) + fmt.Sprintf("q %d pace %.0f old %.0f win %d/%d radio %d beyond %d", q.Queued(s), o.statusRate, o.oldRate, o.window.unacked, o.window.size, o.inRadio, o.beyond)
}
