package liveness

import (
	"time"

	"floodlight.example/floodlight/internal/mesh/link"
)

// The radio leaves a resting link to the two systems, and those answer each other for a program that has frozen.
// So while messages are on their way, a neighbour that has been quiet for quietFor is probed, and has as long again to be heard.
const quietFor = 6 * time.Second

// WatchResting closes the resting links whose neighbours have not answered. It probes none unless messages are on their way,
// so that a mesh at rest can sleep.
func (t *Table) WatchResting(traffic bool) {
	for s := range t.Up().All() {
		switch l := &t.slots[s]; {
		case !l.resting:
		case l.probedAt > l.HeardAt:
			if t.Now >= l.probedAt+quietFor+t.slack(s) {
				t.Views.Broken(t.Now, s)
			}
		case traffic && t.Now >= l.HeardAt+quietFor:
			t.probe(s)
		}
	}
}

func (t *Table) probe(s link.Slot) {
	t.slots[s].probedAt = t.Now
	t.Queue.Probe(t.Now, s)
}

// AliveSince reports whether a neighbour has answered a frame that the node sent after some time. Heartbeats show that soon
// enough, unless the link is resting. So that one is probed.
func (t *Table) AliveSince(s link.Slot, at time.Duration) bool {
	l := &t.slots[s]
	alive := l.aliveAt > at || l.resting && t.Queue.AnsweredAt(s) >= at
	if !alive && l.resting && l.probedAt < at && l.probedAt <= l.HeardAt {
		t.probe(s)
	}
	return alive
}
