package gateway

import (
	"crypto/sha256"
	"encoding/binary"
	"time"

	"floodlight.example/floodlight/internal/mesh/message"
)

// A piece is what one packet carries: a whole message if that fits, and otherwise a fragment of it.
//
//	fragment  1 bit, set, which no message begins with | the message's tag 23 | index 8 | count 8 | its share of the bytes
const (
	fragmentMark = 1 << 23
	fragmentHead = 5
)

// cut is the same at every gateway, so that any of them can send the fragment that another's neighbour lacks.
func (g *Gateway) cut(m *message.Message) [][]byte {
	most := g.channel.PacketBytes - headBytes - 1
	if len(m.Raw) <= most {
		return [][]byte{m.Raw}
	}
	// Fragments leave room for a digest, where the packets are large enough for that to pay.
	share := most - fragmentHead - most/16
	pieces := make([][]byte, (len(m.Raw)+share-1)/share)
	for i := range pieces {
		head := append(appendUint(nil, mix(m.Key.Tag^m.Key.Stamp)%fragmentMark|fragmentMark, 3), byte(i), byte(len(pieces)))
		pieces[i] = append(head, m.Raw[i*len(m.Raw)/len(pieces):(i+1)*len(m.Raw)/len(pieces)]...)
	}
	return pieces
}

// hashOf names a piece by its bytes, so that a forged one never stands in for the true one.
func hashOf(piece []byte) uint64 {
	sum := sha256.Sum256(piece)
	return binary.BigEndian.Uint64(sum[:])
}

func nameOf(hash uint64) uint16 { return uint16(hash >> 48) }

// age is how long a message has been on the channel, as a packet gives it.
type age byte

const (
	ageUnit = 4 * time.Second
	oldest  = 127

	// recentFor is how long a message is news. After that it is history, which only a survey finds.
	recentFor = (oldest - 1) * ageUnit
	longAgo   = -History
)

func ageOf(d time.Duration) age { return age(min((d+ageUnit/2)/ageUnit, oldest)) }

// before returns the time that lies this age before t.
func (a age) before(t time.Duration) time.Duration {
	if a >= oldest {
		return longAgo
	}
	return t - time.Duration(a)*ageUnit
}
