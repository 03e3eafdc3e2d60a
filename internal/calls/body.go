// Package calls gives meaning to message bodies: calls for help, and what people say about them.
//
// A body is text, which may end in a trailer: the byte 0x1E and one JSON object.
//
//	Two on the roof␞{"floodlight":1,"people":2,"at":[38.31,-76.42],"name":"Ann"}
//	␞{"floodlight":1,"act":"on_my_way","call":"<the call's id>"}
//
// The text comes first so that an application that knows nothing of trailers still shows it. No
// keyboard types 0x1E, so plain text is never taken for an action. A body whose trailer is missing or
// wrong in any way is all text: every SOS is a call unless it is a well-formed reply.
package calls

import (
	"bytes"
	"encoding/json"
	"math"
	"strings"
	"unicode/utf8"

	"floodlight.example/floodlight/internal/message"
)

// Limits of a trailer.
const (
	MaxPeople    = 9999
	MaxNameRunes = 40
)

const (
	trailerMark    = 0x1e
	trailerVersion = 1
)

// Act is what a reply says about a call.
type Act string

// The acts. Cancel counts only from the call's sender.
const (
	OnMyWay  Act = "on_my_way"
	Cancel   Act = "cancel"
	Resolved Act = "resolved"
)

// Position is a place in WGS 84 degrees.
type Position struct {
	Lat float64 `json:"lat"`
	Lon float64 `json:"lon"`
}

// Valid reports whether the position is on Earth.
func (p Position) Valid() bool { return math.Abs(p.Lat) <= 90 && math.Abs(p.Lon) <= 180 }

// Toward returns the great-circle distance to q, and the bearing to set out on, clockwise from true north.
func (p Position) Toward(q Position) (metres, degrees float64) {
	const earthRadiusM, radian = 6_371_000, math.Pi / 180
	sinP, cosP := math.Sincos(p.Lat * radian)
	sinQ, cosQ := math.Sincos(q.Lat * radian)
	sinLon, cosLon := math.Sincos((q.Lon - p.Lon) * radian)
	east, north, up := cosQ*sinLon, cosP*sinQ-sinP*cosQ*cosLon, sinP*sinQ+cosP*cosQ*cosLon
	return earthRadiusM * math.Atan2(math.Hypot(east, north), up), math.Mod(math.Atan2(east, north)/radian+360, 360)
}

// Body is what a message says.
type Body struct {
	Text   string    `json:"text"`
	Binary bool      `json:"binary,omitempty"` // the body is not UTF-8, so Text is only what can be read of it
	Name   string    `json:"name,omitempty"`   // whatever the sender typed: nobody has checked it
	People int       `json:"people,omitempty"`
	At     *Position `json:"at,omitempty"`

	Act  Act        `json:"act,omitempty"` // empty unless the message is a reply
	Call message.ID `json:"-"`             // the call that a reply is about
}

// Parse reads any body, in time proportional to its length.
func Parse(raw []byte) Body {
	if !utf8.Valid(raw) {
		return Body{Text: strings.ToValidUTF8(string(raw), "\uFFFD"), Binary: true}
	}
	if mark := bytes.LastIndexByte(raw, trailerMark); mark >= 0 {
		if body, ok := parseTrailer(raw[mark+1:]); ok {
			body.Text = string(raw[:mark])
			return body
		}
	}
	return Body{Text: string(raw)}
}

// parseTrailer ignores keys that it does not know, so that later versions can add some.
func parseTrailer(raw []byte) (body Body, ok bool) {
	var t struct {
		Version int        `json:"floodlight"`
		Name    string     `json:"name"`
		People  int        `json:"people"`
		At      []*float64 `json:"at"` // pointers, or a null would pass for the equator
		Act     Act        `json:"act"`
		Call    string     `json:"call"`
	}
	if json.Unmarshal(raw, &t) != nil || t.Version != trailerVersion ||
		t.People < 0 || t.People > MaxPeople || utf8.RuneCountInString(t.Name) > MaxNameRunes {
		return Body{}, false
	}
	body = Body{Name: t.Name, People: t.People, Act: t.Act}
	if t.At != nil {
		if len(t.At) != 2 || t.At[0] == nil || t.At[1] == nil {
			return Body{}, false
		}
		body.At = &Position{*t.At[0], *t.At[1]}
		if !body.At.Valid() {
			return Body{}, false
		}
	}
	switch t.Act {
	case "":
		return body, true
	case OnMyWay, Cancel, Resolved:
		id, err := message.ParseID(t.Call)
		body.Call = id
		return body, err == nil
	}
	return Body{}, false
}
