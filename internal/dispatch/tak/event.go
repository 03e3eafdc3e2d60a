package tak

import (
	"cmp"
	"encoding/xml"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/support/inert"
	"floodlight.example/floodlight/internal/web/api/schema"
)

// The types of event.
const (
	alertType, cancelType = "b-a-o-tbl", "b-a-o-can"
	pingType, pongType    = "t-x-c-t", "t-x-c-t-r"
)

const (
	unknown = "9999999"
	// mostRemarkRunes keeps an event within what servers take.
	mostRemarkRunes = 4000
)

type event struct {
	XMLName xml.Name `xml:"event"`
	Version string   `xml:"version,attr"`
	UID     string   `xml:"uid,attr"`
	Type    string   `xml:"type,attr"`
	How     string   `xml:"how,attr"`
	Time    string   `xml:"time,attr"`
	Start   string   `xml:"start,attr"`
	Stale   string   `xml:"stale,attr"`
	Opex    string   `xml:"opex,attr,omitempty"`
	Point   point    `xml:"point"`
	Detail  *detail  `xml:"detail"`
}

type point struct {
	Lat          string `xml:"lat,attr"`
	Lon          string `xml:"lon,attr"`
	Height       string `xml:"hae,attr"`
	WithinM      string `xml:"ce,attr"`
	HeightWithin string `xml:"le,attr"`
}

// link names the marker that an alert is about. ATAK lists and announces no alert without one.
type link struct {
	UID      string `xml:"uid,attr"`
	Type     string `xml:"type,attr"`
	Relation string `xml:"relation,attr"`
}

type detail struct {
	Link    link `xml:"link"`
	Contact struct {
		Callsign string `xml:"callsign,attr"`
	} `xml:"contact"`
	Emergency struct {
		Type     string `xml:"type,attr,omitempty"`
		Cancel   bool   `xml:"cancel,attr,omitempty"`
		Callsign string `xml:",chardata"`
	} `xml:"emergency"`
	Remarks string `xml:"remarks"`
}

// newEvent is dated by this machine's clock, since TAK drops one that seems stale and a caller's may be years wrong.
func newEvent(uid, kind string, now time.Time) event {
	const layout = "2006-01-02T15:04:05.000Z"
	sent := now.UTC().Format(layout)
	return event{
		Version: "2.0", UID: uid, Type: kind, How: "h-e", Time: sent, Start: sent, Stale: now.Add(staleTime).UTC().Format(layout),
		Point: point{"0", "0", unknown, unknown, unknown},
	}
}

// eventOf is an emergency while the call is open, and then its cancellation.
func eventOf(c *schema.Call, now time.Time) event {
	e, d := newEvent("floodlight-"+floodlight.ID(c.ID).String(), alertType, now), &detail{Remarks: remarks(c)}
	d.Link = link{e.UID, alertType, "p-p"}
	words := []string{"SOS", c.Code}
	if c.Exercise != "" {
		e.Opex, words[0] = "e-"+c.Exercise, "EXERCISE"
	}
	if c.Danger == call.Life {
		words = append(words, "LIFE IN DANGER")
	}
	if at := cmp.Or(c.At, c.WasAt); at != nil {
		e.Point.Lat, e.Point.Lon = strconv.FormatFloat(at.Lat, 'f', 6, 64), strconv.FormatFloat(at.Lon, 'f', 6, 64)
	}
	switch {
	case c.WasAt == nil && c.At == nil && c.Moved:
		words = append(words, "HAS MOVED", "NO POSITION")
	case c.WasAt != nil:
		words = append(words, "HAS MOVED")
	case c.At == nil:
		words = append(words, "NO POSITION")
	case c.WithinM > 0:
		e.Point.WithinM = strconv.Itoa(c.WithinM)
	}
	d.Contact.Callsign = strings.Join(words, " ")
	if d.Emergency.Callsign, e.Detail = d.Contact.Callsign, d; c.State == call.StateOpen {
		d.Emergency.Type = "911 Alert"
		return e
	}
	return e.cancelled("")
}

// cancelled ends an alert. ATAK briefly shows the reason, after the alert's name.
func (e event) cancelled(reason string) event {
	d := *e.Detail
	d.Emergency.Type, d.Emergency.Cancel = "", true
	d.Emergency.Callsign += reason
	e.Type, e.Detail = cancelType, &d
	return e
}

// remarks has the caller's latest words first, since the end may be cut.
func remarks(c *schema.Call) string {
	lines := []string{fmt.Sprintf("State: %s. On the way: %d.", c.State, c.Coming)}
	add := func(given bool, label string, value any) {
		if given {
			lines = append(lines, inert.Escape(fmt.Sprint(label, ": ", value), inert.AsJSON))
		}
	}
	add(c.People > 0, "People", c.People)
	add(c.Name != "", "Name, unverified", c.Name)
	add(c.Place != "", "Place", c.Place)
	add(!c.AtTime.IsZero(), "Position as of, by the caller's clock", c.AtTime.Format(time.RFC3339))
	add(c.Moved, "Moved", "the caller has left the place that was given earlier")
	add(c.Stale, "Doubt", "the caller has written since giving this position")
	add(c.ForOther, "For", "someone other than the sender")
	add(c.Partial, "Doubt", "some messages may be missing")
	add(c.JoinedTo != schema.ID{}, "Duplicate of", call.CodeOf(floodlight.ID(c.JoinedTo)))
	news := c.UpdateLines()
	if latest := c.Latest(); latest.Act == call.Note {
		news = append(news, latest.Line("note"))
	}
	slices.Reverse(news)
	all := strings.Join(slices.Concat(lines, c.AssignmentLines(), c.RivalLines(), news, []string{c.Line("call")}, c.ReplyLines()), "\n")
	return fmt.Sprintf("%.*s", mostRemarkRunes, all)
}
