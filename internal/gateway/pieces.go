package gateway

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"floodlight.example/floodlight/internal/gateway/squeeze"
	"floodlight.example/floodlight/internal/mesh/message"
)

// A piece is what one packet carries: a whole message if that fits, and otherwise a fragment of it.
//
//	fragment  1 bit, set, which no message begins with | the message's tag 23 | index 8 | count 8 | its share of the bytes
const (
	fragmentMark = 1 << 23
	fragmentHead = 5
)

func isFragment(piece []byte) bool { return piece[0]&(fragmentMark>>16) != 0 }

// squeezedMark is a bit of a message's first byte that no message sets. It says that the body has been squeezed.
const squeezedMark = 1 << 2

const bodyAt = message.OverheadBytes - ed25519.SignatureSize

// shrink returns a message as it goes on the air.
func shrink(m *message.Message) []byte {
	packed := squeeze.Pack(m.Body())
	if packed == nil {
		return m.Raw
	}
	return withBody(m.Raw, packed)
}

// expand is the reverse of shrink.
func expand(raw []byte) []byte {
	if len(raw) <= message.OverheadBytes || raw[0]&squeezedMark == 0 {
		return raw
	}
	return withBody(raw, squeeze.Unpack(raw[bodyAt:len(raw)-ed25519.SignatureSize], message.MaxBodyBytes))
}

func withBody(raw, body []byte) []byte {
	other := slices.Concat(raw[:bodyAt], body, raw[len(raw)-ed25519.SignatureSize:])
	other[0] ^= squeezedMark
	return other
}

// cut is the same at every gateway, so that any of them can send the fragment that another's neighbour lacks.
func (g *Gateway) cut(m *message.Message) [][]byte {
	raw, most := shrink(m), g.channel.PacketBytes-headBytes-1
	if len(raw) <= most {
		return [][]byte{raw}
	}
	// Fragments leave room for a digest, where the packets are large enough for that to pay.
	share := most - fragmentHead - most/16
	pieces := make([][]byte, (len(raw)+share-1)/share)
	for i := range pieces {
		head := append(appendUint(nil, mix(m.Key.Tag^m.Key.Stamp)%fragmentMark|fragmentMark, 3), byte(i), byte(len(pieces)))
		pieces[i] = append(head, raw[i*len(raw)/len(pieces):(i+1)*len(raw)/len(pieces)]...)
	}
	return pieces
}

// hashOf names a piece by its bytes, so that a forged one never stands in for the true one.
func hashOf(piece []byte) uint64 {
	sum := sha256.Sum256(piece)
	return binary.BigEndian.Uint64(sum[:])
}

// nameOf is a piece's name in one packet. Whoever has another of that name cannot open the mixture, so it changes with the salt.
func nameOf(hash, salt uint64) uint16 { return uint16(mix(hash^salt) >> 48) }

// age is how long a message has been on the channel, as a packet gives it.
type age byte

const (
	ageUnit = 4 * time.Second
	oldest  = 255

	// recentFor is how long a message is news, which outlasts a DutyPeriod. After that it is history, which only a survey finds.
	recentFor = (oldest - 1) * ageUnit
	longAgo   = -History

	// lately is how long a fleeting message lasts, and about how long a catch-up does.
	lately = 504 * time.Second
)

func ageOf(d time.Duration) age { return age(min((d+ageUnit/2)/ageUnit, oldest)) }

// before returns the time that lies this age before t.
func (a age) before(t time.Duration) time.Duration {
	if a >= oldest {
		return longAgo
	}
	return t - time.Duration(a)*ageUnit
}
