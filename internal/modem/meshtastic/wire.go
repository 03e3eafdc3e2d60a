package meshtastic

import (
	"bufio"
	"encoding/binary"
	"io"

	"google.golang.org/protobuf/encoding/protowire"

	"floodlight.example/floodlight/internal/modem"
)

// A frame is two marks, a length of 16 bits, and a protocol buffer. A serial port has the device's log between frames.
const (
	firstMark, secondMark = 0x94, 0xc3
	longestFrame          = 512
	// mostRubbish is how many bytes may be neither a frame nor the log's text, with no sound frame between them.
	mostRubbish = 1024
)

// Message is a protocol buffer, read or written with no schema. A field that is absent, or of another type, reads as zero.
type Message []byte

// Field numbers a part of a Message.
type Field = protowire.Number

// WithNumber appends a varint.
func (m Message) WithNumber(field Field, value uint64) Message {
	return protowire.AppendVarint(protowire.AppendTag(m, field, protowire.VarintType), value)
}

// WithFixed appends 32 bits.
func (m Message) WithFixed(field Field, value uint32) Message {
	return protowire.AppendFixed32(protowire.AppendTag(m, field, protowire.Fixed32Type), value)
}

// With appends bytes, a text or another Message.
func (m Message) With(field Field, value []byte) Message {
	return protowire.AppendBytes(protowire.AppendTag(m, field, protowire.BytesType), value)
}

// find returns a field's encoded value, or nil.
func (m Message) find(field Field, kind protowire.Type) (value []byte) {
	for len(m) > 0 {
		number, has, length := protowire.ConsumeField(m)
		if length < 0 {
			return nil
		} else if number == field && has == kind {
			_, _, tag := protowire.ConsumeTag(m)
			value = m[tag:length]
		}
		m = m[length:]
	}
	return value
}

// Number reads a varint.
func (m Message) Number(field Field) uint64 {
	value, _ := protowire.ConsumeVarint(m.find(field, protowire.VarintType))
	return value
}

// Fixed reads 32 bits.
func (m Message) Fixed(field Field) uint32 {
	value, _ := protowire.ConsumeFixed32(m.find(field, protowire.Fixed32Type))
	return value
}

// Part reads what With wrote, or nil.
func (m Message) Part(field Field) Message {
	value, _ := protowire.ConsumeBytes(m.find(field, protowire.BytesType))
	return value
}

// Framed is the message as it goes on the wire.
func (m Message) Framed() []byte {
	return append(binary.BigEndian.AppendUint16([]byte{firstMark, secondMark}, uint16(len(m))), m...)
}

// ReadFrame skips to the next frame, and returns its message.
func ReadFrame(in *bufio.Reader) (Message, error) {
	const headBytes = 4
	for rubbish := 0; rubbish < mostRubbish; {
		head, err := in.Peek(headBytes)
		if err != nil {
			return nil, err
		}
		if length := int(binary.BigEndian.Uint16(head[2:])); head[0] == firstMark && head[1] == secondMark && length <= longestFrame {
			frame := make([]byte, headBytes+length)
			_, err := io.ReadFull(in, frame)
			return frame[headBytes:], err
		}
		if b, _ := in.ReadByte(); b == '\n' { // it has been peeked at
			rubbish = max(0, rubbish-32) // a line of the log may have a name in any script
		} else if b >= 0x80 || b == 0 {
			rubbish++
		}
	}
	return nil, modem.ErrRubbish
}
