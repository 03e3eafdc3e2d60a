// Package wire encodes what nodes say to each other: beacons, and the records on a link.
//
// A link is a stream of records, cut into frames wherever the radio needs. A record is a varint
// (length<<4 | type) and that many bytes. docs/engineer/wire.md describes each type.
package wire

import (
	"encoding/binary"
	"errors"
	"time"

	"floodlight.example/floodlight/internal/mesh/link"
)

// Version is the version of the link protocol and of the beacon.
const Version = 3

// MaxRecordBytes is the longest payload of a record.
const MaxRecordBytes = 4096

// ErrMalformed is the cause of every refusal to decode. The link that carried the bytes is closed.
var ErrMalformed = errors.New("malformed record")

// Type says what a record holds. A node skips the types that it does not know.
type Type uint8

// The types of record.
const (
	TypeHello     Type = iota // the version, the sender's key and its Params, first on every link
	TypePulse                 // the longest gap that the sender will leave between frames
	TypeAdvert                // the sender's place in the tree
	TypeMessage               // a message, and how long it has waited
	TypeHaveFresh             // keys of fresh messages that the sender has
	TypeHaveOld               // keys of other messages that it has just got
	TypeWant                  // keys of messages to send
	TypeAsk                   // a range of keys, and the sender's summary of it
	TypeAnswer                // how the sender's keys differ in the oldest range not yet answered
	TypeProof                 // the sender's signature of both hellos
	TypeFlow      Type = 10   // a Flow, which is the kind of every rarer record, and what that has
	TypeGone      Type = 11   // keys of messages that the sender has no body for
	TypeStanding  Type = 12   // how far a search of the sender can be relied on
	TypeAside     Type = 14   // whether the fresh status that follows takes the side lanes
)

// LastType is the greatest that a record's header can hold. No record has it yet, nor 13.
const LastType Type = 15

// AppendHeader starts a record whose payload will have this length.
func AppendHeader(to []byte, t Type, length int) []byte {
	return binary.AppendUvarint(to, uint64(length)<<4|uint64(t))
}

// AppendRecord appends a whole record.
func AppendRecord(to []byte, t Type, payload []byte) []byte {
	return append(AppendHeader(to, t, len(payload)), payload...)
}

// Next splits the first record off a stream. size is zero if the record is not all there yet.
func Next(stream []byte) (t Type, payload []byte, size int, err error) {
	const maxHeaderBytes = 3
	header, n := binary.Uvarint(stream)
	switch length := header >> 4; {
	case n == 0 && len(stream) < maxHeaderBytes:
		return 0, nil, 0, nil
	case n <= 0 || n > maxHeaderBytes || length > MaxRecordBytes:
		return 0, nil, 0, ErrMalformed
	case len(stream) < n+int(length):
		return 0, nil, 0, nil
	default:
		return Type(header & 15), stream[n : n+int(length)], n + int(length), nil
	}
}

// AppendAside appends the record that says where the fresh status after it goes. Only "aside" has a payload.
func AppendAside(to []byte, aside bool) []byte {
	if aside {
		return AppendRecord(to, TypeAside, []byte{1})
	}
	return AppendRecord(to, TypeAside, nil)
}

// pulseUnit is the resolution of a pulse's promise.
const pulseUnit = 10 * time.Millisecond

// Pulse is the payload that promises gap, rounded up. Its greatest value stands for link.Unwatched.
func Pulse(gap time.Duration) byte { return byte(min((gap+pulseUnit-1)/pulseUnit, 255)) }

// ParsePulse reads a pulse's promise. Later releases may add fields at the end.
func ParsePulse(payload []byte) (time.Duration, error) {
	if len(payload) == 0 {
		return 0, ErrMalformed
	}
	if payload[0] == Pulse(link.Unwatched) {
		return link.Unwatched, nil
	}
	return time.Duration(payload[0]) * pulseUnit, nil
}

// AppendMessage appends the record for an encoded message that has waited for age in all.
func AppendMessage(to []byte, age time.Duration, raw []byte) []byte {
	return appendMessage(to, age, raw)
}

func appendMessage(to []byte, age time.Duration, parts ...[]byte) []byte {
	var buffer [binary.MaxVarintLen16]byte
	steps := binary.AppendUvarint(buffer[:0], ageSteps(age))
	length := len(steps)
	for _, part := range parts {
		length += len(part)
	}
	to = append(AppendHeader(to, TypeMessage, length), steps...)
	for _, part := range parts {
		to = append(to, part...)
	}
	return to
}

// ParseMessage splits a message record. Later releases may set bits above its age, which hold for one hop.
func ParseMessage(payload []byte) (age time.Duration, raw []byte, err error) {
	r := reader{rest: payload}
	age = ageOf(r.uvarint(1<<64-1) & mostSteps)
	return age, r.rest, r.err
}

// reader takes fields off a payload. After the first failure it yields zeros, and err is set.
type reader struct {
	rest []byte
	err  error
}

func (r *reader) fail() { r.rest, r.err = nil, ErrMalformed }

func (r *reader) uvarint(most uint64) uint64 {
	v, n := binary.Uvarint(r.rest)
	if n <= 0 || v > most {
		r.fail()
		return 0
	}
	r.rest = r.rest[n:]
	return v
}

// fixed reads a big-endian number of up to 8 bytes.
func (r *reader) fixed(size int) (v uint64) {
	if len(r.rest) < size {
		r.fail()
		return 0
	}
	if size == 8 {
		v = binary.BigEndian.Uint64(r.rest)
	} else {
		for _, b := range r.rest[:size] {
			v = v<<8 | uint64(b)
		}
	}
	r.rest = r.rest[size:]
	return v
}

// Scan visits the whole records in a stream, and reports whether no more bytes could add another.
func Scan(stream []byte, visit func(t Type, payload []byte)) (whole bool) {
	for len(stream) > 0 {
		t, payload, size, err := Next(stream)
		if err != nil || size == 0 {
			return err != nil
		}
		visit(t, payload)
		stream = stream[size:]
	}
	return true
}
