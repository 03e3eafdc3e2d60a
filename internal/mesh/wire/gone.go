package wire

import (
	"encoding/binary"

	"floodlight.example/floodlight/internal/mesh/message"
)

// Gone names messages that the sender has no body for.
type Gone struct {
	// Listed keys belong to the answer that follows, so the messages exist. The others were asked for.
	Listed bool
	Keys   []message.Key
}

// AppendGone appends the payload for at most MaxKeys keys.
func AppendGone(to []byte, g Gone) []byte {
	return AppendKeys(append(to, bit(g.Listed)), g.Keys)
}

// ParseGone reads what AppendGone wrote, and appends the keys to to, which is empty.
func ParseGone(payload []byte, to []message.Key) (g Gone, err error) {
	if len(payload) == 0 || payload[0] > 1 {
		return Gone{}, ErrMalformed
	}
	g.Keys, err = ParseKeys(payload[1:], to)
	g.Listed = payload[0] == 1
	return g, err
}

// StandingFlags qualify what a search of the sender proves.
type StandingFlags uint8

// The flags of a standing.
const (
	// Doubtful says that the sender may lack messages whose keys it cannot name, since its disk, or that of
	// its only source, has failed.
	Doubtful StandingFlags = 1 << iota
	// Vouching answers Doubtful: the sender is current.
	Vouching
	// Declining says that the sender has had no room for some of the receiver's messages.
	Declining
	// Short says that the sender does without messages for lack of room, and so needs to be told of orders. It is a pipe.
	Short
	// MissedMore says, once, that the sender has new keys that it has not announced, and which only a search would show.
	MissedMore
)

// Standing is sent when it changes. Until the first, it is zero.
type Standing struct {
	Flags  StandingFlags
	Queued int // messages that wait to go to the receiver, if they are many
	// Hidden is, for each kind, the stamp below which the sender, or a full phone on its side, has forgotten its keys.
	Hidden [2]uint64
}

// AppendStanding appends a standing's payload.
func AppendStanding(to []byte, s Standing) []byte {
	if to = binary.AppendUvarint(append(to, byte(s.Flags)), uint64(s.Queued)); s.Hidden != [2]uint64{} {
		to = binary.AppendUvarint(binary.AppendUvarint(to, s.Hidden[0]), s.Hidden[1])
	}
	return to
}

// ParseStanding reads what AppendStanding wrote.
func ParseStanding(payload []byte) (Standing, error) {
	r := reader{rest: payload}
	s := Standing{Flags: StandingFlags(r.fixed(1)), Queued: int(r.uvarint(maxCount))}
	if len(r.rest) > 0 {
		s.Hidden = [2]uint64{r.uvarint(message.EndKey.Stamp), r.uvarint(message.EndKey.Stamp)}
	}
	return s, r.err
}
