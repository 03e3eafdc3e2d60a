package format

import (
	"encoding/binary"
	"hash/crc32"
	"iter"
	"sync"

	"floodlight.example/floodlight/internal/mesh/inbox"
	"floodlight.example/floodlight/internal/mesh/message"
)

// A file of messages is a row of records, whose numbers never fall. A record is
//
//	kind 1 | payload length 2 | head check 4 | check 4 | number 6 | payload
//
// and the payload of a message is
//
//	flags 2 | arrived 4 | with Placed: at 8, next 8 | the message as it travels
const (
	HeadBytes       = numberAt + 6
	MaxPayloadBytes = arrivalBytes + placeBytes + message.MaxBytes
	MaxRecordBytes  = int64(HeadBytes + MaxPayloadBytes)

	numberAt     = 11
	arrivalBytes = 2 + 4
	placeBytes   = 8 + 8
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	le         = binary.LittleEndian
)

// Kind is the kind of a record.
type Kind uint8

// The kinds. Only a log has any but the first.
const (
	Message Kind = iota + 1
	Seal         // a State. All before it had been synced when it was written
	Changes      // entries for the ledger that follow from no message
	Handed       // Words: the number and tag of each message of a hand-over, in case it is damaged
)

// Flags describe a stored message. The lowest are the Copies that it is meant for.
type Flags uint16

// The other flags.
const (
	CameLate Flags = 1 << (iota + 4) // by catch-up, or over a link under a key of the node's
	Mine                             // this node signed it, whatever key it has by now
	Twin                             // history has its id already, so it is never shown
	Waits                            // it was saved here, and waits for a neighbour to keep it
	Withheld                         // the node cannot tell whether it has handed it over before
	Found                            // its key had been noted as missed
	Placed                           // it has cursors from an earlier format
	Standing                         // it is about a standing order
	Returned                         // it was taken back from a stray file, so its arrival is no news of when it was sent
)

// Copies is the shelves that the message is meant for.
func (f Flags) Copies() Shelves { return Shelves(f) & Copies }

// Record is one record.
type Record struct {
	Kind Kind
	// Number counts the messages. Any other record has that of the next.
	Number  uint64
	Payload []byte // of a Message, only the message

	Flags    Flags
	Arrived  uint32       // in Unix seconds, or zero if that is not known
	At, Next inbox.Cursor // only with Placed

	Offset, End int64 // in the file that it was read from
}

// InHistory reports whether the record is a message that is to be shown.
func (r Record) InHistory() bool { return r.Kind == Message && r.Flags&Twin == 0 }

// After is the number of the record that follows.
func (r Record) After() uint64 {
	if r.Kind == Message {
		return r.Number + 1
	}
	return r.Number
}

// Cursors are those just before and after a message. Unless it is Placed, they are numbers.
func (r Record) Cursors() (at, next inbox.Cursor) {
	if r.Flags&Placed != 0 {
		return r.At, r.Next
	}
	return inbox.Cursor(r.Number), inbox.Cursor(r.After())
}

// Bytes is the room that the record takes in a file.
func (r Record) Bytes() int64 {
	bytes := HeadBytes + len(r.Payload)
	if r.Kind == Message {
		bytes += arrivalBytes
	}
	if r.Flags&Placed != 0 {
		bytes += placeBytes
	}
	return int64(bytes)
}

// checks returns a record's head check, and the seed of its other one. They depend on the file's
// name, which no sender knows, and on the offset. So neither a message's body nor a stray sector
// passes for a record when a reader searches for the next one.
func (n Name) checks(offset int64, kind Kind, length int) (head, seed uint32) {
	salt := Mix(n.Start + Mix(n.Segment<<8|uint64(n.Shelf)))
	x := Mix(Mix(salt+uint64(offset)) ^ uint64(kind)<<16 ^ uint64(length))
	return uint32(x), uint32(x >> 32)
}

// Mix is the finaliser of SplitMix64.
func Mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// Append encodes a record for an offset in the file of this name.
func (n Name) Append(to []byte, offset int64, r Record) []byte {
	first, length := len(to), int(r.Bytes())-HeadBytes
	head, seed := n.checks(offset, r.Kind, length)
	to = le.AppendUint16(append(to, byte(r.Kind)), uint16(length))
	to = le.AppendUint64(to, uint64(head))
	to = le.AppendUint16(le.AppendUint32(to, uint32(r.Number)), uint16(r.Number>>32))
	if r.Kind == Message {
		to = le.AppendUint32(le.AppendUint16(to, uint16(r.Flags)), r.Arrived)
	}
	if r.Flags&Placed != 0 {
		to = le.AppendUint64(le.AppendUint64(to, uint64(r.At)), uint64(r.Next))
	}
	to = append(to, r.Payload...)
	le.PutUint32(to[first+7:], crc32.Update(seed, castagnoli, to[first+numberAt:]))
	return to
}

// parse reads the record that b starts with, if one was written at this offset.
func (n Name) parse(b []byte, offset int64, r *Record) bool {
	if len(b) < HeadBytes || Kind(b[0]) < Message || Kind(b[0]) > Handed {
		return false
	}
	kind, length := Kind(b[0]), int(le.Uint16(b[1:]))
	head, seed := n.checks(offset, kind, length)
	if head != le.Uint32(b[3:]) || HeadBytes+length > len(b) {
		return false
	}
	if b = b[:HeadBytes+length]; crc32.Update(seed, castagnoli, b[numberAt:]) != le.Uint32(b[7:]) {
		return false
	}
	*r = Record{Kind: kind, Number: le.Uint64(b[numberAt-2:]) >> 16, Payload: b[HeadBytes:]}
	r.Offset, r.End = offset, offset+int64(len(b))
	if kind != Message {
		return true
	}
	if length < arrivalBytes+placeBytes {
		return false
	}
	p := r.Payload
	r.Flags, r.Arrived, p = Flags(le.Uint16(p)), le.Uint32(p[2:]), p[arrivalBytes:]
	if r.Flags&Placed != 0 {
		r.At, r.Next, p = inbox.Cursor(le.Uint64(p)), inbox.Cursor(le.Uint64(p[8:])), p[placeBytes:]
	}
	r.Payload = p
	return true
}

const mostWindowBytes = 32 << 10

var windows = sync.Pool{New: func() any { return new([mostWindowBytes]byte) }}

// Scan yields the sound records between any two offsets of the file of this name. It ends where a read
// has stopped short. A payload is valid only until the next record.
func (n Name) Scan(read func(b []byte, offset int64) int, from, to int64) iter.Seq[Record] {
	return func(yield func(Record) bool) {
		buffer := windows.Get().(*[mostWindowBytes]byte)
		defer windows.Put(buffer)
		var window []byte // the bytes from at on
		var r Record
		for at, step := from, int64(6<<10); at < to; {
			used := int64(1)
			if n.parse(window, at, &r) {
				if used = r.End - at; !yield(r) {
					return
				}
			} else if int64(len(window)) < min(MaxRecordBytes, to-at) {
				window, step = buffer[:min(step, to-at)], min(2*step, mostWindowBytes)
				if got := read(window, at); got < len(window) {
					window, to = window[:got], at+int64(got)
				}
				continue
			}
			window, at = window[used:], at+used
		}
	}
}
