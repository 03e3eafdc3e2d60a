package index

import (
	"time"

	"floodlight.example/floodlight"
)

// Tally counts the calls that still ask for help.
type Tally struct {
	Open, Untaken int
	// OldestOpen and OldestUntaken are how long the first of each has waited. A call that the node cannot date has no wait.
	OldestOpen, OldestUntaken time.Duration
}

// Tally takes one pass over the open calls, and reads no history.
func (v *View) Tally() (t Tally) {
	groups, _ := v.groups()
	helped := v.takenTogether(groups, v.End(), v.now)
	for r := range openRows(v.tx) {
		wait := v.wait(r)
		t.Open, t.OldestOpen = t.Open+1, max(t.OldestOpen, wait)
		if r.untaken(v.now) && !helped[r.id] {
			t.Untaken, t.OldestUntaken = t.Untaken+1, max(t.OldestUntaken, wait)
		}
	}
	return t
}

// Reopened returns up to most calls that a trusted key had closed, and that are open and untaken again, latest first.
func (v *View) Reopened(most int) []floodlight.ID {
	latest := newLatest(most)
	for r := range openRows(v.tx) {
		if r.is(reopened) && r.untaken(v.now) {
			latest.offer(made{r.made.At, r.changed})
		}
	}
	return v.idsOf(latest)
}
