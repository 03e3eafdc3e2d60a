// Package carry is the rule for what crosses a path that is too slow for all messages, and in what order.
package carry

import (
	"bytes"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
)

// Class is a message's claim on a slow path. The lowest goes first. Which messages cross does not depend on who is trusted.
type Class uint8

// The classes. Those from Receipt on take only the room that is left.
const (
	Official Class = iota // a trusted key's orders, assignments, enrolments and changes of key
	Life                  // a caller's word that a life is in danger
	Call                  // any other SOS, and any act
	Practice              // a call of an exercise, and what no open call may wait for: a sealed part, a crew's copy of a key, or a thread's receipt
	Receipt               // a desk's word on which calls it has
	Sign                  // a station's or a crew's word that it is there, of which only the latest matters
	CheckIn
	Home // it does not cross
)

// Of classes a message, and returns what it says.
func Of(m floodlight.Message, trust call.Trust) (Class, call.Body) {
	if m.Kind != floodlight.KindSOS && bytes.IndexByte(m.Body, call.TrailerMark) < 0 {
		return Home, call.Body{}
	}
	b := call.Parse(m.Body)
	official := b.Topic != "" || b.Act == call.Assign || b.Act == call.Unassign || b.Call == call.NoCall && b.Act != call.SignOn && b.Act != call.Strike
	switch {
	case b.Act == call.Here && b.Got != "":
		return Receipt, b
	case b.Act == call.Here, b.Act == call.SignOn && m.Kind != floodlight.KindSOS:
		return Sign, b
	case b.Act == call.Say && b.Kind == call.SayText:
		return Call, b
	case b.Act == call.Say, b.Act == call.Sealed, b.IsKey(call.KeysOfReader) && b.Seen != floodlight.ID{}:
		return Practice, b
	case official && trust.Of(m.Origin, b) != "":
		return Official, b
	case b.Act == "" && m.Kind != floodlight.KindSOS && b.Safe && b.Name != "":
		return CheckIn, b
	case b.Act == "" && m.Kind != floodlight.KindSOS:
		return Home, b
	case b.Exercise != "":
		return Practice, b
	case b.Danger == call.Life:
		return Life, b
	}
	return Call, b
}

// Obscured reports whether a body hides its meaning from some who hear it, which amateur bands forbid.
// One that is not text may be a program's own cipher.
func Obscured(b call.Body) bool {
	return b.Binary || b.Act == call.Sealed || b.Act == call.Key || b.Act == call.Say && (b.Cipher.Box != nil || b.Cipher.Wraps != nil)
}
