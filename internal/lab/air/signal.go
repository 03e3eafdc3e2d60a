package air

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"floodlight.example/floodlight/radio"
)

// Kind says what a Signal does. Hosts need not look at it.
type Kind uint8

// Signals that pass between two phones, with the fields that each one uses.
const (
	kindAsk    Kind = iota + 1 // a dial that ends at Due, on the medium in Bytes; Frame is the caller's beacon, if addresses rotate
	kindAccept                 // the dial was accepted
	kindClose                  // the sender closed its end at Due
	kindBreak                  // the link goes silent at Due
	kindCarry                  // Frame left the sender at Due, after Tries, or none on a line; acknowledge Bytes for it
	kindDrain                  // Bytes have had their airtime at both ends
)

// Signals that a phone sends itself.
const (
	kindScan     Kind = iota + kindDrain + 1 // a scan period has ended
	kindHalfway                              // it is time to ask the other side of a dial
	kindDialled                              // a dial has run its course
	kindDown                                 // this end learns that its link has ended
	kindArrive                               // Frame is due at the node
	kindSpent                                // Bytes were sent into a dead link
	kindNudge                                // the node waits for a Drained event that was held back
	kindBuffered                             // the node's frames have entered a hidden buffer
	kindBeacon                               // the beacon may change again
	kindBurst                                // the phone may begin its next burst on shared air
)

// FirstHostKind and the kinds above it are free for a host's own timers, which it can then queue with the signals.
const FirstHostKind Kind = 128

// Signal is something that happens to phone To at time At. It is all that phones' radios know
// of each other, and it fills one cache line.
type Signal struct {
	At       time.Duration
	Due      time.Duration
	Link     radio.Link
	Frame    []byte
	To, From int32
	Seq      uint32 // counts From's signals, which orders those of one instant
	Bytes    uint16
	Tries    uint8
	Kind     Kind
}

// Compare gives the order in which a phone must handle its signals.
func (s *Signal) Compare(other *Signal) int {
	switch {
	case s.At != other.At:
		return cmp.Compare(s.At, other.At)
	case s.From != other.From:
		return cmp.Compare(s.From, other.From)
	}
	return int(int32(s.Seq - other.Seq)) // the counter may wrap
}

// HeaderBytes is the size of an encoded signal without its frame.
const HeaderBytes = 40

// ErrBadSignal is what decoding returns for bytes that no phone can have sent to another.
var ErrBadSignal = errors.New("not a radio signal")

// AppendBinary encodes the signal. The encoding does not hold its own length.
func (s *Signal) AppendBinary(to []byte) ([]byte, error) {
	for _, field := range [...]uint64{uint64(s.At), uint64(s.Due), uint64(s.Link)} {
		to = binary.LittleEndian.AppendUint64(to, field)
	}
	for _, field := range [...]uint32{uint32(s.To), uint32(s.From), s.Seq} {
		to = binary.LittleEndian.AppendUint32(to, field)
	}
	to = binary.LittleEndian.AppendUint16(to, s.Bytes)
	return append(append(to, s.Tries, byte(s.Kind)), s.Frame...), nil
}

// UnmarshalBinary decodes a signal from one phone to another, and copies its frame, which is at most
// radio.QueueBytes long. The caller checks that To and From are phones of its scenario.
func (s *Signal) UnmarshalBinary(data []byte) error {
	if len(data) < HeaderBytes || len(data) > HeaderBytes+radio.QueueBytes {
		return ErrBadSignal
	}
	le := binary.LittleEndian
	*s = Signal{
		At: time.Duration(le.Uint64(data)), Due: time.Duration(le.Uint64(data[8:])),
		Link: radio.Link(le.Uint64(data[16:])),
		To:   int32(le.Uint32(data[24:])), From: int32(le.Uint32(data[28:])), Seq: le.Uint32(data[32:]),
		Bytes: le.Uint16(data[36:]), Tries: data[38], Kind: Kind(data[39]),
	}
	if s.Kind < kindAsk || s.Kind > kindDrain || s.To < 0 || s.From < 0 {
		return ErrBadSignal
	}
	if len(data) > HeaderBytes {
		s.Frame = slices.Clone(data[HeaderBytes:])
	}
	return nil
}
