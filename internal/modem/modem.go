// Package modem is what a gateway needs of a real radio. The packages under it are the drivers.
package modem

import (
	"context"
	"errors"
	"time"

	"floodlight.example/floodlight/internal/gateway"
)

// ErrRubbish ends a connection that brings bytes which its driver cannot read.
var ErrRubbish = errors.New("the modem sends bytes that make no sense: check its mode, and the speed of its serial port")

// Open connects to a modem. It is called again after any failure.
type Open func(context.Context) (Modem, error)

// Modem is one connection. One goroutine may send while another receives, and Close ends both.
type Modem interface {
	Channel() gateway.Channel
	Send(packet []byte) error
	Receive() (Event, error)
	Close() error
}

// Texter is a Modem whose channel has handhelds too.
type Texter interface {
	// Answer sends up to MaxAnswerBytes to a handheld. An Event may later say that it was delivered.
	Answer(to Handheld, text string, number uint32) error
}

// MaxAnswerBytes is the longest text for a handheld.
const MaxAnswerBytes = 200

// Event is something that the modem has heard. Unless it has a Packet, a Text or a Delivered, it is others' traffic.
type Event struct {
	Bytes     int    // as for Channel.Airtime, or 0 if it took no air
	From      string // the sender, as an operator knows it
	Packet    []byte
	Text      *Text
	Delivered uint32 // the number of an Answer
}

// Handheld is a radio that a person types on. Nothing proves that it is who it says.
type Handheld struct {
	Node    uint32 `json:"node"`
	Channel uint32 `json:"channel,omitzero"`
	Public  bool   `json:"public,omitzero"` // it wrote to all, so it may be answered before all
}

// Text is what a handheld sent.
type Text struct {
	Handheld
	Number uint32 // the same in each repeat
	Words  string
	Name   string
	At     *Position // the last that it gave
}

// Position is where a handheld was. Taken and WithinM are zero if it did not say.
type Position struct {
	Lat, Lon float64
	Taken    time.Time
	WithinM  int
}
