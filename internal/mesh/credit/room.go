// Package credit shares the room of the mesh's narrowest place among origins, before they send.
//
// One origin's part of that room may be far less than a message, so credit is pooled. The tree's sizes cut it into
// pools that do not overlap, the node at the head of each keeps its purse, and a status asks upwards until one pays.
// The purses together fill no faster than the room, however many origins begin at once.
// journal/design/credit.md has the trials.
//
// Plain numbers are seconds, bytes, or bytes a second. Nothing here reads a clock or does any I/O.
package credit

import (
	"time"

	"floodlight.example/floodlight/internal/mesh/link"
)

// Cause is the kind of a narrow place. Its number is on the wire.
type Cause uint8

// The kinds of place.
const (
	Air Cause = iota
	Line
	Processor
)

const (
	// LeastRoom is what no report takes from status, whether it is true or false.
	LeastRoom = 200.0
	// A place has all of its room with a queue of up to calmQueue, and none at shutQueue.
	calmQueue, shutQueue = 2 * time.Second, 10 * time.Second
)

// Room is what a place that messages must pass has measured of itself. It gives Bytes or Messages: the fresh traffic
// that it can get through in a second, SOS included, after upkeep, the floor for backlog and its own margin.
type Room struct {
	Cause    Cause
	Link     link.Slot // only for a Line, whose figures are those of what the node sends on it
	Bytes    float64
	Messages float64
	Queued   time.Duration // how long the fresh messages that wait there will take
}

// Open is the bytes a second that the place takes just now, so that its queue clears.
func (r Room) Open(meanBytes float64) float64 {
	return (r.Bytes + r.Messages*meanBytes) * min(max(float64(shutQueue-r.Queued)/float64(shutQueue-calmQueue), 0), 1)
}
