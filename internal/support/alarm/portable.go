//go:build !linux

package alarm

import "time"

// Stopwatch returns a function that gives the time since this call.
func Stopwatch() func() time.Duration { return goStopwatch() }

// New returns an alarm that is not set.
func New(ring func()) Alarm { return newGoTimer(ring) }

// Boot has no name here, since the stopwatch does not outlast the process.
func Boot() (name string, began time.Time) { return "", time.Time{} }
