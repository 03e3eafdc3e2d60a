//go:build ios || macos

package mobile

import "bytes"

// Two of gobind's choices are unsafe in Objective-C, so here strings and arrays travel in objects where they would meet
// those. journal/design/mobile.md has the options.

// Text is a string from a call that can fail. gobind declares a bare one non-null, so Swift would not throw.
type Text struct{ Value string }

// Bytes is an array that the node gives to a radio. Each read of Data is a copy, which the app may keep. gobind passes
// a bare one as Go's own memory, which is free to be reused once the call returns.
type Bytes struct{ Data []byte }

// Result is a string from a call that can fail.
type Result = *Text

type sender interface {
	SetBeacon(beacon *Bytes)
	Send(link int64, frame *Bytes)
}

var noText Result

func textOf(s string) Result  { return &Text{s} }
func arrayOf(b []byte) *Bytes { return &Bytes{bytes.Clone(b)} }
