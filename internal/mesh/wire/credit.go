package wire

import (
	"encoding/binary"
	"math"
	"time"
)

const (
	// LongestWay is the most hops that a Claim goes up the tree.
	LongestWay = 64
	tripStep   = 4 * time.Millisecond
)

// Claim asks the tree for credit for one status, in a FlowClaim, and comes back in a FlowGrant or a FlowDeny.
// It carries its own way back, so relays keep nothing.
type Claim struct {
	Bytes  uint16
	Weight uint8         // of its origin, in 255ths
	Trip   time.Duration // the round trip of the links so far, up to a second
	Way    []byte        // the slot that it came by, at each relay
}

// AppendClaim appends a payload of one of those kinds.
func AppendClaim(to []byte, kind Flow, c Claim) []byte {
	to = binary.BigEndian.AppendUint16(append(to, byte(kind)), c.Bytes)
	return append(append(to, c.Weight, byte(min(c.Trip/tripStep, math.MaxUint8))), c.Way...)
}

// ParseClaim reads what AppendClaim wrote. The way is part of the payload.
func ParseClaim(payload []byte) (Claim, error) {
	r := reader{rest: payload}
	r.fixed(1)
	c := Claim{Bytes: uint16(r.fixed(2)), Weight: uint8(r.fixed(1)), Trip: time.Duration(r.fixed(1)) * tripStep}
	c.Way = r.rest[:len(r.rest):len(r.rest)]
	return c, r.err
}
