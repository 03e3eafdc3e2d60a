package wire

import (
	"crypto/ed25519"
	"encoding/binary"
	"hash/maphash"
	"time"
	"unique"

	"floodlight.example/floodlight/internal/mesh/compact"
	"floodlight.example/floodlight/internal/mesh/message"
)

// A link need not repeat an origin's key. Each message that travels whole adds its origin to a list of the latest
// ones, which both ends keep. A later message from a listed origin may replace its first 37 bytes with two:
//
//	1 | time 2 bits | the head's flags 2 bits | compact | how far back the origin is in the list, 10 bits
//
// The time is that of the link's last message, a second less, or a second more. Otherwise it follows in full.
// The same bit of a whole message's first byte also says that its body is in compact form. A message with spare bits in its
// head always travels whole.

const (
	timeAt, originAt, restAt          = 1, 5, 5 + ed25519.PublicKeySize // in a stored message
	nonceBytes                        = len(message.Nonce{})
	bodyAt                            = restAt + nonceBytes
	headFlags, compactFlag, plainHead = 3, 1 << 2, 1 << 4

	listedOrigins = 1 << 10
	packedBit     = 1 << 15
	timeFollows   = 3
)

type origin [ed25519.PublicKeySize]byte

var fingerprintSeed = maphash.MakeSeed()

// Packer is the sending end of one link. The zero Packer is ready.
type Packer struct {
	// places holds 48 bits of a secret hash of each origin, over its number. An origin has a choice of two places.
	places  []uint64
	listed  uint16 // origins so far, which wraps
	seconds uint32
}

// Append appends the record for a message that has waited for age in all. short, unless empty, is its body in compact form.
func (p *Packer) Append(to []byte, age time.Duration, m *message.Message, short []byte) []byte {
	var buffer [bodyAt]byte
	head, body := append(p.appendHead(buffer[:0], m), m.Raw[restAt:bodyAt]...), m.Body()
	signature := m.Raw[bodyAt+len(body):]
	if len(short) > 0 {
		head[0], body = head[0]|compactFlag, short
	}
	return appendMessage(to, age, head, body, signature)
}

func (p *Packer) appendHead(to []byte, m *message.Message) []byte {
	step := m.Key.UnixSeconds() - p.seconds + 1
	p.seconds = m.Key.UnixSeconds()
	back, listed := p.list(m.Origin(), m.Raw[0]&message.HeadSpare == 0)
	if !listed {
		return append(to, m.Raw[:restAt]...)
	}
	to = binary.BigEndian.AppendUint16(to, packedBit|uint16(min(step, timeFollows))<<13|uint16(m.Raw[0]&headFlags)<<11|back)
	if step >= timeFollows {
		to = append(to, m.Raw[timeAt:originAt]...)
	}
	return to
}

// list finds an origin in the list, or else adds it. It always adds that of a message which cannot be packed.
func (p *Packer) list(key []byte, packs bool) (back uint16, listed bool) {
	// Most links never carry more than a few messages. A larger table starts empty, and soon has the frequent origins again.
	if size := len(p.places); size < 2*listedOrigins && int(p.listed) >= size*3/4 {
		p.places = make([]uint64, min(max(8*size, 32), 2*listedOrigins))
	}
	hash, first := maphash.Bytes(fingerprintSeed, key)<<16, int(binary.BigEndian.Uint16(key))%len(p.places)
	oldest, oldestBack := first, uint16(0)
	for _, place := range [...]int{first, first ^ 1} {
		back := p.listed - uint16(p.places[place])
		if packs && p.places[place]&^0xffff == hash && back < listedOrigins {
			return back, true
		}
		if back >= oldestBack {
			oldest, oldestBack = place, back
		}
	}
	if p.listed++; p.listed == 0 { // an entry from before the wrap could pass for a recent one
		clear(p.places)
	}
	p.places[oldest] = hash | uint64(p.listed)
	return 0, false
}

// Unpacker is the receiving end of one link. The zero Unpacker is ready.
type Unpacker struct {
	origins []unique.Handle[origin] // a ring; links share the keys
	copies  []origin                // in its place, unless that is nil; see Unshared
	listed  int
	seconds uint32
	earlier *Unpacker // see Fork
}

// Unshared returns an Unpacker that keeps its own copies of the keys, in up to 32 KB. To share them costs a seventh
// of taking a message in, and pays only where a process has thousands of links.
func Unshared() Unpacker { return Unpacker{copies: []origin{}} }

// Fork returns an Unpacker that reads on from here, and leaves this one as it is.
func (u *Unpacker) Fork() Unpacker {
	fork := Unshared()
	fork.seconds, fork.earlier = u.seconds, u
	return fork
}

// Parse is ParseMessage for the link's next message record. It builds the message in scratch.
func (u *Unpacker) Parse(payload, scratch []byte) (age time.Duration, raw []byte, err error) {
	age, sent, err := ParseMessage(payload)
	if err != nil || len(sent) < restAt {
		return 0, nil, ErrMalformed
	}
	raw, listed := u.appendHead(scratch[:0], sent)
	rest, short := sent[headBytes(sent[0]):], CompactBody(payload)
	switch {
	case listed && sent[0]&compactFlag == 0:
		return age, append(raw, rest...), nil
	case !listed || short == nil:
		return 0, nil, ErrMalformed
	}
	if raw, err = compact.Expand(append(raw, rest[:nonceBytes]...), short); err != nil {
		return 0, nil, ErrMalformed
	}
	return age, append(raw, rest[nonceBytes+len(short):]...), nil
}

// CompactBody returns the body of a message record as it was sent, if that was in compact form.
func CompactBody(payload []byte) []byte {
	_, sent, _ := ParseMessage(payload)
	if len(sent) == 0 || sent[0]&compactFlag == 0 {
		return nil
	}
	from, to := headBytes(sent[0])+nonceBytes, len(sent)-ed25519.SignatureSize
	if from >= to {
		return nil
	}
	return sent[from:to]
}

// headBytes is how many stand for a message's first restAt, given the first of them.
func headBytes(first byte) int {
	switch {
	case first < packedBit>>8:
		return restAt
	case first>>5&3 == timeFollows:
		return 2 + originAt - timeAt
	}
	return 2
}

// appendHead appends a message's first restAt bytes.
func (u *Unpacker) appendHead(to, sent []byte) (_ []byte, listed bool) {
	if sent[0] < packedBit>>8 {
		if key := origin(sent[originAt:]); u.copies != nil {
			u.copies = putInRing(u.copies, u.listed, key)
		} else {
			u.origins = putInRing(u.origins, u.listed, unique.Make(key))
		}
		u.listed, u.seconds = u.listed+1, binary.BigEndian.Uint32(sent[timeAt:])
		return append(append(to, sent[0]&^compactFlag), sent[1:restAt]...), true
	}
	r := reader{rest: sent}
	packed := uint32(r.fixed(2))
	if step := packed >> 13 & 3; step == timeFollows {
		u.seconds = uint32(r.fixed(4))
	} else {
		u.seconds += step - 1
	}
	key, listed := u.origin(int(packed % listedOrigins))
	to = binary.BigEndian.AppendUint32(append(to, plainHead|byte(packed>>11)&headFlags), u.seconds)
	return append(to, key[:]...), listed
}

func putInRing[T any](ring []T, number int, value T) []T {
	if number < listedOrigins {
		return append(ring, value)
	}
	ring[number%listedOrigins] = value
	return ring
}

func (u *Unpacker) origin(back int) (key origin, listed bool) {
	switch {
	case back < u.listed && u.copies != nil:
		return u.copies[(u.listed-1-back)%listedOrigins], true
	case back < u.listed:
		return u.origins[(u.listed-1-back)%listedOrigins].Value(), true
	case u.earlier != nil:
		return u.earlier.origin(back - u.listed)
	}
	return key, false
}
