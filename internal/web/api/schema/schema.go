// Package schema holds the JSON documents of the HTTP API, for both its server and its client.
package schema

import (
	"encoding/hex"
	"errors"
	"fmt"
	"strconv"
	"time"
	"unicode/utf8"

	"floodlight.example/floodlight"
)

// The API's default address, and the prefix that marks an address as a Unix socket.
const (
	DefaultAddr = "127.0.0.1:7911"
	UnixPrefix  = "unix:"
)

// RunHeader names one run of a node, from its start to its stop. Every answer has it, and a request that has it
// is refused by any other run.
const RunHeader = "Floodlight-Run"

// BinaryType is the media type of a request whose body is the message's body.
const BinaryType = "application/octet-stream"

// MaxWait is the longest that one request waits for a message.
const MaxWait = time.Minute

// FollowWait is what a follower asks for, since many proxies give up on a request after 30 or 60 s.
const FollowWait = 25 * time.Second

// ID is a message's id, as hex digits.
type ID floodlight.ID

// MarshalText implements encoding.TextMarshaler.
func (id ID) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, id[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *ID) UnmarshalText(text []byte) error {
	parsed, err := floodlight.ParseID(string(text))
	*id = ID(parsed)
	return err
}

// Draft is a message to send. It has Text or Base64, not both.
type Draft struct {
	Kind   string  `json:"kind"`
	Text   *string `json:"text"`
	Base64 []byte  `json:"base64"`
	// The node puts these in a trailer after the Text.
	Name   string `json:"name,omitzero"`
	Device string `json:"device,omitzero"`
}

// Saved answers a send.
type Saved struct {
	ID ID `json:"id"`
}

// Message has its body in Text if that is valid UTF-8, and in Base64 otherwise.
type Message struct {
	ID     ID        `json:"id"`
	Kind   string    `json:"kind"`
	Origin string    `json:"origin"`
	Sent   time.Time `json:"sent"`
	Text   string    `json:"text,omitzero"`
	Base64 []byte    `json:"base64,omitzero"`
}

// FromMessage makes a message's document.
func FromMessage(m floodlight.Message) Message {
	doc := Message{ID: ID(m.ID), Kind: m.Kind.String(), Origin: hex.EncodeToString(m.Origin), Sent: m.Sent}
	if utf8.Valid(m.Body) {
		doc.Text = string(m.Body)
	} else {
		doc.Base64 = m.Body
	}
	return doc
}

// Decode is the inverse of FromMessage.
func (doc Message) Decode() (floodlight.Message, error) {
	kind, kindErr := floodlight.ParseKind(doc.Kind)
	origin, originErr := hex.DecodeString(doc.Origin)
	m := floodlight.Message{ID: floodlight.ID(doc.ID), Kind: kind, Origin: origin, Sent: doc.Sent, Body: doc.Base64}
	if doc.Text != "" {
		m.Body = []byte(doc.Text)
	}
	return m, errors.Join(kindErr, originErr)
}

// Entry is a message in history. Cursors are strings, because JavaScript's numbers stop at 53 bits.
type Entry struct {
	Message
	At      floodlight.Cursor `json:"at,string"`
	Next    floodlight.Cursor `json:"next,string"`
	Arrived time.Time         `json:"arrived,omitzero"`
	Late    bool              `json:"late,omitzero"`
	GivenUp int               `json:"given_up,omitzero"`
}

// FromEntry makes an entry's document.
func FromEntry(e floodlight.Entry) Entry {
	return Entry{FromMessage(e.Message), e.At, e.Next, e.Arrived, e.Late, e.GivenUp}
}

// Page is a stretch of history.
type Page struct {
	Messages []Entry           `json:"messages"`
	Next     floodlight.Cursor `json:"next,string"`
	// GivenUp counts the messages between the last of these and Next that the node no longer has.
	GivenUp int `json:"given_up,omitzero"`
	// Restarted says that the cursor was from another history, so that the page is from the start of this one.
	Restarted bool `json:"restarted,omitzero"`
}

// Gap is a stretch of history that was handed over and never arrived.
type Gap struct {
	From floodlight.Cursor `json:"from,string"`
	To   floodlight.Cursor `json:"to,string"`
}

// Batch is one hand-over.
type Batch struct {
	Messages []Message          `json:"messages"`
	Receipt  floodlight.Receipt `json:"receipt"`
	Skipped  Gap                `json:"skipped,omitzero"`
	GivenUp  int                `json:"given_up,omitzero"`

	MaybeGivenUp int `json:"maybe_given_up,omitzero"`
}

// FromBatch makes a batch's document.
func FromBatch(b floodlight.Batch) Batch {
	doc := Batch{Messages: make([]Message, len(b.Messages)), Receipt: b.Receipt, GivenUp: b.GivenUp, MaybeGivenUp: b.MaybeGivenUp}
	for i, m := range b.Messages {
		doc.Messages[i] = FromMessage(m)
	}
	if !b.Skipped.Empty() {
		doc.Skipped = Gap(b.Skipped)
	}
	return doc
}

// Decode is the inverse of FromBatch.
func (doc Batch) Decode() (floodlight.Batch, error) {
	b := floodlight.Batch{Messages: make([]floodlight.Message, len(doc.Messages)), Receipt: doc.Receipt, Skipped: floodlight.Gap(doc.Skipped)}
	b.GivenUp, b.MaybeGivenUp = doc.GivenUp, doc.MaybeGivenUp
	for i, m := range doc.Messages {
		var err error
		if b.Messages[i], err = m.Decode(); err != nil {
			return floodlight.Batch{}, err
		}
	}
	return b, nil
}

// Resume lists every id that the application has, with the receipt that the node did not know.
type Resume struct {
	Receipt floodlight.Receipt `json:"receipt,omitzero"`
	Have    []ID               `json:"have"`
}

// Resumed answers a Resume.
type Resumed struct {
	Receipt floodlight.Receipt `json:"receipt"`
}

// ParseCursor reads a cursor, or the word "start" or "end".
func ParseCursor(text string) (floodlight.Cursor, error) {
	switch text {
	case "start":
		return floodlight.Start, nil
	case "end":
		return floodlight.End, nil
	}
	n, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return 0, fmt.Errorf("a cursor is start, end or a number from this node's history, not %.40q", text)
	}
	return floodlight.Cursor(n), nil
}
