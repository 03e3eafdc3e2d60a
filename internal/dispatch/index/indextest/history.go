// Package indextest has a history in memory, for the tests of whatever reads calls.
package indextest

import (
	"crypto/ed25519"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
)

// BeforeGrants is the index.Options.Upgraded of a history that is all from a release with no grants, so every claim in it counts.
var BeforeGrants = call.Upgrade{End: floodlight.End, At: time.Unix(1<<40, 0)}

// History is an index.Source. A message's cursor is its index.
type History struct {
	Entries []floodlight.Entry
	// Node is what Status starts from. By default the node's key is all zeros.
	Node floodlight.Status
	// Steps are the jumps of its clock.
	Steps []floodlight.ClockStep
	gone  map[floodlight.Cursor]bool
}

// Of makes a history of messages that have no times of arrival.
func Of(messages ...floodlight.Message) *History {
	h := new(History)
	h.Add(messages...)
	return h
}

// Add appends messages that have no times of arrival.
func (h *History) Add(messages ...floodlight.Message) {
	for _, m := range messages {
		h.Arrive(m, time.Time{}, false)
	}
}

// Arrive appends a message.
func (h *History) Arrive(m floodlight.Message, when time.Time, late bool) {
	h.Entries = append(h.Entries, floodlight.Entry{Message: m, At: h.end(), Next: h.end() + 1, Arrived: when, Late: late})
}

// GiveUp removes the messages that it is told to, as a full node does that has every SOS since a time.
func (h *History) GiveUp(keptSince time.Time, unwanted func(floodlight.Entry) bool) {
	if h.gone == nil {
		h.gone = map[floodlight.Cursor]bool{}
	}
	for _, e := range h.Entries {
		if unwanted(e) {
			h.gone[e.At], h.Node.KeptSince, h.Node.SOSKeptSince = true, keptSince, keptSince
		}
	}
}

func (h *History) end() floodlight.Cursor { return floodlight.Cursor(len(h.Entries)) }

// Status implements index.Source.
func (h *History) Status() floodlight.Status {
	status := h.Node
	if status.End, status.GivenUp = h.end(), len(h.gone); status.Identity == nil {
		status.Identity = make([]byte, ed25519.PublicKeySize)
	}
	status.Messages = len(h.Entries) - len(h.gone)
	return status
}

// History implements index.Source.
func (h *History) History(from floodlight.Cursor, most int) (floodlight.Page, error) {
	page := floodlight.Page{Next: from}
	for ; page.Next < h.end() && len(page.Entries) < most; page.Next++ {
		if e := h.Entries[page.Next]; h.gone[e.At] {
			page.GivenUp++
		} else {
			e.GivenUp, page.GivenUp = page.GivenUp, 0
			page.Entries = append(page.Entries, e)
		}
	}
	return page, nil
}

// Newest implements index.Source.
func (h *History) Newest(before floodlight.Cursor, most int) (floodlight.Page, error) {
	page := floodlight.Page{Next: min(before, h.end())}
	for ; page.Next > 0 && len(page.Entries) < most; page.Next-- {
		if !h.gone[page.Next-1] {
			page.Entries = append(page.Entries, h.Entries[page.Next-1])
		}
	}
	return page, nil
}

// Bookmark implements index.Source. It tells histories apart by the message before the place.
func (h *History) Bookmark(at floodlight.Cursor) floodlight.Cursor {
	if at == floodlight.Start || at > h.end() {
		return at
	}
	return at.Checked(h.Entries[at-1].ID.Tag())
}

// Stretches implements index.Source.
func (h *History) Stretches() []floodlight.Stretch {
	const length = 16
	all := make([]floodlight.Stretch, 1+len(h.Entries)/length)
	for i := range all {
		all[i].From = floodlight.Cursor(i * length)
	}
	for at := range h.gone {
		all[at/length].Version++
	}
	return all
}

// ClockSteps is as for a node.
func (h *History) ClockSteps() []floodlight.ClockStep { return h.Steps }

// StepClock notes a jump of the node's clock, now.
func (h *History) StepClock(by time.Duration) {
	h.Steps = append(h.Steps, floodlight.ClockStep{At: h.end(), By: by})
}

// Folder implements index.Source.
func (h *History) Folder() string { return "" }

// Passed is for the page, and says that no neighbour has the message.
func (h *History) Passed(floodlight.Message) bool { return false }

// GetBack has all that was given up come back at its old place, as once a full disk has room again.
func (h *History) GetBack() {
	h.gone, h.Node.KeptSince, h.Node.SOSKeptSince = nil, time.Time{}, time.Time{}
}
