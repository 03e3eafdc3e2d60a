package schema

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/go-json-experiment/json"

	"floodlight.example/floodlight"
)

// A packed batch is its JSON document with no messages, a line feed, and then each message as
//
//	id 16 | origin 32 | Unix seconds 4 | kind 1 | length 2 | body
//
// Writing and reading a message as JSON costs a quarter as much as checking its signature.
const (
	originAt = len(floodlight.ID{})
	sentAt   = originAt + ed25519.PublicKeySize
	kindAt   = sentAt + 4
	lengthAt = kindAt + 1
	bodyAt   = lengthAt + 2
)

var errCutShort = errors.New("a packed message is cut short")

// Pack encodes a batch for a client that accepts BinaryType.
func Pack(batch floodlight.Batch) ([]byte, error) { return AppendBatch(nil, batch) }

// AppendBatch is Pack into a buffer.
func AppendBatch(packed []byte, batch floodlight.Batch) ([]byte, error) {
	messages := batch.Messages
	batch.Messages = nil
	head, err := json.Marshal(FromBatch(batch))
	size := len(head) + 1
	for _, m := range messages {
		size += bodyAt + len(m.Body)
	}
	packed = append(append(slices.Grow(packed, size), head...), '\n')
	for _, m := range messages {
		packed = AppendMessage(packed, m)
	}
	return packed, err
}

// Unpack is the inverse of Pack. The messages point into packed.
func Unpack(packed []byte) (floodlight.Batch, error) {
	head, rest, _ := bytes.Cut(packed, []byte{'\n'})
	var doc Batch
	if err := json.Unmarshal(head, &doc); err != nil {
		return floodlight.Batch{}, err
	}
	batch, err := doc.Decode()
	batch.Messages = slices.Grow(batch.Messages, countMessages(rest))
	for len(rest) > 0 && err == nil {
		var m floodlight.Message
		m, rest, err = CutMessage(rest)
		batch.Messages = append(batch.Messages, m)
	}
	if err != nil {
		return floodlight.Batch{}, err
	}
	return batch, nil
}

func countMessages(packed []byte) (count int) {
	for at := 0; at+bodyAt <= len(packed); count++ {
		at += bodyAt + int(binary.BigEndian.Uint16(packed[at+lengthAt:]))
	}
	return count
}

// AppendMessage packs one message.
func AppendMessage(packed []byte, m floodlight.Message) []byte {
	packed = append(append(packed, m.ID[:]...), m.Origin...)
	packed = append(binary.BigEndian.AppendUint32(packed, uint32(m.Sent.Unix())), byte(m.Kind))
	return append(binary.BigEndian.AppendUint16(packed, uint16(len(m.Body))), m.Body...)
}

// CutMessage unpacks the first message, which points into packed.
func CutMessage(packed []byte) (m floodlight.Message, rest []byte, err error) {
	if len(packed) < bodyAt {
		return m, nil, errCutShort
	}
	end := bodyAt + int(binary.BigEndian.Uint16(packed[lengthAt:]))
	if len(packed) < end {
		return m, nil, errCutShort
	}
	return floodlight.Message{
		ID: floodlight.ID(packed), Origin: packed[originAt:sentAt:sentAt], Kind: floodlight.Kind(packed[kindAt]),
		Sent: time.Unix(int64(binary.BigEndian.Uint32(packed[sentAt:])), 0).UTC(), Body: packed[bodyAt:end:end],
	}, packed[end:], nil
}

// A packed page of history is written as it is read, so its JSON document with no messages comes last. Each entry is
//
//	late 1 | at 8 | next 8 | arrived 4 | given up 4 | message
//
// The first byte is 0 or 1, and will never be a brace. An arrival that is not known is 0.
const (
	atAt      = 1
	nextAt    = atAt + 8
	arrivedAt = nextAt + 8
	givenUpAt = arrivedAt + 4
	messageAt = givenUpAt + 4
)

// AppendEntry packs one entry of a page.
func AppendEntry(packed []byte, e floodlight.Entry) []byte {
	var late byte
	if e.Late {
		late = 1
	}
	packed = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(append(packed, late), uint64(e.At)), uint64(e.Next))
	packed = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(packed, uint32(max(e.Arrived.Unix(), 0))), uint32(e.GivenUp))
	return AppendMessage(packed, e.Message)
}

// UnpackPage reads a packed page. The messages point into packed.
func UnpackPage(packed []byte) (page floodlight.Page, err error) {
	for len(packed) > messageAt && packed[0] != '{' {
		e := floodlight.Entry{
			At: floodlight.Cursor(binary.BigEndian.Uint64(packed[atAt:])), Next: floodlight.Cursor(binary.BigEndian.Uint64(packed[nextAt:])),
			Late: packed[0] == 1, GivenUp: int(binary.BigEndian.Uint32(packed[givenUpAt:])),
		}
		if arrived := binary.BigEndian.Uint32(packed[arrivedAt:]); arrived != 0 {
			e.Arrived = time.Unix(int64(arrived), 0).UTC()
		}
		if e.Message, packed, err = CutMessage(packed[messageAt:]); err != nil {
			return floodlight.Page{}, err
		}
		page.Entries = append(page.Entries, e)
	}
	var doc Page
	if err := json.Unmarshal(packed, &doc); err != nil {
		return floodlight.Page{}, err
	}
	if len(doc.Messages) > 0 {
		return floodlight.Page{}, errors.New("the page is not packed, so the node is older than this program")
	}
	if doc.Restarted {
		return floodlight.Page{}, floodlight.ErrOtherHistory
	}
	page.Next, page.GivenUp = doc.Next, doc.GivenUp
	return page, nil
}
