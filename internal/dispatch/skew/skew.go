// Package skew reads how far a sender's clock is from the node's. Every rule about wrong clocks starts from this one reading.
//
// journal/design/one-reading-of-clocks.md says why those rules do not share one estimate for each sender.
package skew

import (
	"time"

	"floodlight.example/floodlight"
)

// Slack is longer than a live message is on its way, so clocks that differ by less cannot be told apart.
const Slack = 2 * time.Minute

// Live reports whether a message shows what its sender's clock said when it arrived.
func Live(e floodlight.Entry) bool { return !e.Late && !e.Arrived.IsZero() }

// Lead is how far a message's date is ahead of its arrival. Unless it is Live, its sender's clock may be further ahead.
type Lead time.Duration

// Of reads a message that has an arrival.
func Of(e floodlight.Entry) Lead { return Lead(e.Sent.Sub(e.Arrived)) }

// Is reports whether the sender's clock is ahead by as much, as far as can be told.
func (l Lead) Is(ahead time.Duration) bool { return (time.Duration(l) - ahead).Abs() <= Slack }

// Ahead reports whether it is surely ahead of the node's.
func (l Lead) Ahead() bool { return l > Lead(Slack) }

// Behind reports whether it is surely behind, if the message was Live.
func (l Lead) Behind() bool { return l < -Lead(Slack) }
