package wire

import (
	"encoding/binary"
	"math"
	"time"
)

const (
	// LongestWay is the most hops that a Claim goes up the tree.
	LongestWay = 64
	tripStep   = 8 * time.Millisecond
)

// Allowance is the status that a narrow place leaves room for in the whole mesh, and the kind of that place.
// The greater of two is the less room. Zero is no limit.
type Allowance uint16

// Allow gives the Allowance for some bytes a second.
func Allow(bytesPerSecond float64, cause uint8) Allowance {
	return Allowance(max(NarrowTo(bytesPerSecond), 1))<<8 | Allowance(cause)
}

// Narrow is its rate.
func (r Allowance) Narrow() Narrow { return Narrow(r >> 8) }

// Cause is the kind of its place.
func (r Allowance) Cause() uint8 { return uint8(r) }

// Claim asks the tree for credit in a FlowClaim, and comes back in a FlowGrant.
// It carries its own way back, so relays keep nothing.
type Claim struct {
	Bytes  uint16        // of one status
	Count  uint8         // of those that are asked for, or granted
	Weight uint8         // of its origin, in 255ths
	Trip   time.Duration // the round trip of the links so far, up to 2 s
	Way    []byte        // the slot that it came by, at each relay
}

// AppendClaim appends a payload of either kind.
func AppendClaim(to []byte, kind Flow, c Claim) []byte {
	to = binary.BigEndian.AppendUint16(append(to, byte(kind)), c.Bytes)
	return append(append(to, c.Count, c.Weight, byte(min((c.Trip+tripStep/2)/tripStep, math.MaxUint8))), c.Way...)
}

// ParseClaim reads what AppendClaim wrote. The way is part of the payload.
func ParseClaim(payload []byte) (Claim, error) {
	r := reader{rest: payload}
	r.fixed(1)
	c := Claim{Bytes: uint16(r.fixed(2)), Count: uint8(r.fixed(1)), Weight: uint8(r.fixed(1)), Trip: time.Duration(r.fixed(1)) * tripStep}
	if c.Way = r.rest[:len(r.rest):len(r.rest)]; len(c.Way) > LongestWay {
		r.fail()
	}
	return c, r.err
}
