package wire

import (
	"crypto/ed25519"
	"encoding/binary"

	"floodlight.example/floodlight/internal/mesh/link"
)

// Hello is the first record on a link, each way.
type Hello struct {
	Key    [ed25519.PublicKeySize]byte // that the sender goes on to prove
	Nonce  uint64                      // new for each link
	Params Params
}

// Params is what the sender can do and what it asks for: any number of tags, each with a value. It is how the protocol
// changes without a new Version. A node skips the tags that it does not know, and uses what a tag allows only towards a
// neighbour that has named it.
type Params string

// Param is the tag of one of them.
type Param uint64

// ParamCompact has a byte for each compact.Version in which the sender takes bodies.
const ParamCompact Param = 1

// With adds a tag.
func (p Params) With(tag Param, value ...byte) Params {
	head := binary.AppendUvarint(binary.AppendUvarint(nil, uint64(tag)), uint64(len(value)))
	return p + Params(append(head, value...))
}

// Get returns the first value that a tag has.
func (p Params) Get(tag Param) (value []byte, found bool) {
	for r := (reader{rest: []byte(p)}); len(r.rest) > 0; {
		if next, value := r.param(); next == tag && r.err == nil {
			return value, true
		}
	}
	return nil, false
}

func (r *reader) param() (tag Param, value []byte) {
	tag = Param(r.uvarint(1<<64 - 1))
	if size := int(r.uvarint(MaxRecordBytes)); size > len(r.rest) {
		r.fail()
	} else {
		value, r.rest = r.rest[:size], r.rest[size:]
	}
	return tag, value
}

// ID is the short form of the sender's key.
func (h Hello) ID() link.ID { return max(link.ID(binary.BigEndian.Uint32(h.Key[:])), 1) }

// AppendHello appends a hello's payload.
func AppendHello(to []byte, h Hello) []byte {
	return append(binary.BigEndian.AppendUint64(append(append(to, Version), h.Key[:]...), h.Nonce), h.Params...)
}

// ParseHello reads what AppendHello wrote.
func ParseHello(payload []byte) (h Hello, err error) {
	if len(payload) <= len(h.Key) || payload[0] != Version {
		return Hello{}, ErrMalformed
	}
	r := reader{rest: payload[1+copy(h.Key[:], payload[1:]):]}
	h.Nonce = r.fixed(8)
	for h.Params = Params(r.rest); len(r.rest) > 0; {
		r.param()
	}
	return h, r.err
}

// Proven is what a proof signs: both hellos whole, with the tags that neither end knows. It can pass for no message,
// and for no other link's or end's proof.
func Proven(signer, other Hello) []byte {
	text := []byte("floodlight link proof\x00")
	for _, h := range [...]Hello{signer, other} {
		text = AppendRecord(text, TypeHello, AppendHello(nil, h))
	}
	return text
}
