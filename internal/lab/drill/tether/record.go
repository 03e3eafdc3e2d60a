// Package tether ties a node's process to a drill's simulated radio, over two pipes that it inherits.
//
// Each direction is a stream of records. The two ends are always the same binary, so there is no version.
//
//	kind 1 | medium 1 | link 8 | number 8 | length 2 | data
package tether

import (
	"encoding/binary"
	"math"

	"floodlight.example/floodlight/radio"
)

const (
	headBytes = 20
	// MaxDataBytes is the longest frame that a record carries.
	MaxDataBytes = math.MaxUint16
	// BufferBytes is room for any one record.
	BufferBytes = headBytes + MaxDataBytes
)

// Kind says what a Record is. Kinds below Hello are those of radio.EventKind.
type Kind uint8

// Records to the node, beside events, with the fields that each one sets.
const (
	Hello    Kind = iota + 32 // Data is radio.Limits as JSON
	Clock                     // Number is the wall clock's error in nanoseconds
	Sighting                  // Link is the peer, Number the signal and Data the beacon; Scanned follows
)

// Records from the node, one for each method of radio.Port.
const (
	SetBeacon Kind = iota + 64 // Data
	SetFilter                  // Data is the value and then the mask; Number is 1 for Differ
	Dial                       // Link, and the peer in Number
	Accept                     // Link
	Close                      // Link
	Send                       // Link, Data
)

// Record is one call or event.
type Record struct {
	Kind   Kind
	Link   radio.Link
	Number uint64
	Data   []byte
	Medium radio.MediumID
}

// Append encodes the record, whose Data must be within MaxDataBytes.
func (r Record) Append(to []byte) []byte {
	to = append(to, byte(r.Kind), byte(r.Medium))
	to = binary.LittleEndian.AppendUint64(to, uint64(r.Link))
	to = binary.LittleEndian.AppendUint64(to, r.Number)
	to = binary.LittleEndian.AppendUint16(to, uint16(len(r.Data)))
	return append(to, r.Data...)
}

// Cut takes the first record off a stream, if all of it is there. Its Data points into the stream.
func Cut(stream []byte) (r Record, rest []byte, ok bool) {
	if len(stream) < headBytes {
		return r, stream, false
	}
	end := headBytes + int(binary.LittleEndian.Uint16(stream[18:]))
	if len(stream) < end {
		return r, stream, false
	}
	return Record{
		Kind:   Kind(stream[0]),
		Medium: radio.MediumID(stream[1]),
		Link:   radio.Link(binary.LittleEndian.Uint64(stream[2:])),
		Number: binary.LittleEndian.Uint64(stream[10:]),
		Data:   stream[headBytes:end:end],
	}, stream[end:], true
}

// AppendEvent encodes an event for the node.
func AppendEvent(to []byte, e *radio.Event) []byte {
	for _, s := range e.Sightings {
		to = Record{Sighting, radio.Link(s.Peer), uint64(math.Float32bits(s.SignalDBm)), s.Beacon, s.Medium}.Append(to)
	}
	r := Record{Kind(e.Kind), e.Link, uint64(e.Peer), e.Frame, e.Medium}
	if e.Kind == radio.Drained {
		r.Number = uint64(e.Bytes)
	}
	if e.Kind == radio.Asked {
		r.Data = e.Beacon
	}
	return r.Append(to)
}

// Filter decodes a SetFilter record.
func (r Record) Filter() radio.Filter {
	half := len(r.Data) / 2
	return radio.Filter{Value: r.Data[:half], Mask: r.Data[half : 2*half], Differ: r.Number == 1}
}
