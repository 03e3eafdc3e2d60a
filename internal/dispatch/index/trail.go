package index

import (
	"maps"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
)

const (
	// MostSteps bounds a trail.
	MostSteps = 1000
	// fastClock is how far ahead of the node's clock, and of the caller's, a step's must be to count as wrong.
	fastClock = 5 * time.Minute
)

// Step is a message that changed a call, whether or not it still counts.
type Step struct {
	ID       floodlight.ID `json:"id"`
	Sent     time.Time     `json:"sent"`
	Act      call.Act      `json:"act"`
	Reopen   bool          `json:"reopen,omitzero"`
	Ending   bool          `json:"ending,omitzero"`   // it is part of the end of an exercise
	Verified bool          `json:"verified,omitzero"` // its key is trusted
	Office   string        `json:"office,omitzero"`   // under that name
	Lapsed   bool          `json:"lapsed,omitzero"`   // it is a claim, and too old to count
	Fast     bool          `json:"fast,omitzero"`     // it is dated after its arrival, and by more than its call is
	// Judged marks the first step of each speaker in call.Call.Judged, and Unheeded that of one who is disbelieved.
	Judged   bool `json:"judged,omitzero"`
	Unheeded bool `json:"unheeded,omitzero"`
}

// Trail returns the latest messages about a call, but for the one that made it, in the order of this node's history.
// Someone who followed the call may have been told of it after each.
func (c *Call) Trail() (steps []Step) {
	listed := map[floodlight.ID]bool{} // history has a message twice if it was damaged for a while
	unmet := maps.Clone(c.Judged)
	for i := range c.Posts {
		if p := &c.Posts[i]; p.Act != "" && !listed[p.Message.ID] {
			listed[p.Message.ID] = true
			steps = append(steps, Step{
				ID: p.Message.ID, Sent: p.Message.Sent, Act: p.Act, Reopen: p.Reopen, Verified: p.Verified != "", Office: p.Verified,
				Lapsed: p.Act.Claims() && !pending(secondOf(call.LapseOf(p.Entry())), c.now),
				Ending: p.Batch != 0,
				Fast:   ahead(p)-fastClock > ahead(&c.First),
			})
			if last := &steps[len(steps)-1]; len(unmet) > 0 && p.RestsOnRoster() {
				last.Unheeded, last.Judged = unmet[p.Speaker()]
				delete(unmet, p.Speaker())
			}
		}
	}
	return steps[max(len(steps)-MostSteps, 0):]
}

// ahead is how long after its arrival a message is dated, if at all.
func ahead(p *call.Post) time.Duration {
	if p.Arrived.IsZero() {
		return 0
	}
	return max(p.Message.Sent.Sub(p.Arrived), 0)
}
