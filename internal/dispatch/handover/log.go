package handover

import (
	"cmp"
	"fmt"
	"io"
	"strconv"
	"time"

	"floodlight.example/floodlight/internal/dispatch/talk"
	"floodlight.example/floodlight/internal/web/api/schema"
)

// ICS309 is a node's threads as the Incident Command System's communications log. What is not given is left to be written in.
type ICS309 struct {
	schema.Log
	Incident, Operator string
	Zone               *time.Location
}

// HTML writes a page that needs no other file.
func (f ICS309) HTML(out io.Writer) error { return page.Execute(out, f.sheet()) }

// Text is like HTML.
func (f ICS309) Text(out io.Writer) error { return f.sheet().text(out) }

const blank = "______________________________"

func (f ICS309) sheet() sheet {
	c := clerk{zone: f.Zone}
	date := func(t time.Time) string { return t.In(f.Zone).Format("2 Jan 2006 15:04 MST") }
	from := f.Since
	if from.IsZero() && len(f.Lines) > 0 {
		from = f.Lines[0].Sent
	}
	number := f.Earlier
	record := tableOf("5. Communications log", len(f.Lines), f.Lines, func(l talk.Line) []string {
		number++
		return append([]string{strconv.Itoa(number)}, c.line(l)...)
	}, append([]string{"No."}, lineColumns...)...)
	s := sheet{
		Title: "Communications Log (ICS 309)",
		Summary: []string{
			"1. Incident name: " + cmp.Or(f.Incident, blank),
			fmt.Sprintf("2. Operational period: from %s to %s", date(cmp.Or(from, f.Now)), date(cmp.Or(f.Until, f.Now))),
			fmt.Sprintf("3. Net or position: Floodlight, at %s, node %s", f.Station, f.Node),
			"4. Operator: " + cmp.Or(f.Operator, blank),
		},
		Tables:  []table{record},
		Closing: []string{fmt.Sprintf("6. Prepared by: %s   Signature: %s", cmp.Or(f.Operator, blank), blank), "7. Date and time prepared: " + date(f.Now)},
	}
	if f.Earlier > 0 {
		s.Warnings = append(s.Warnings, leftOut(f.Earlier, "messages of the period")+" Print a shorter period for those.")
	}
	if f.Partial {
		s.Warnings = append(s.Warnings, "This node is catching up, or has had too little disk, so some messages may be missing.")
	}
	return s
}

var lineColumns = []string{"Time", "From", "To", "Message", "Receipt"}

func (c clerk) line(l talk.Line) []string {
	from, to, doubt := l.From, l.To, when(l.Doubted, "(NOT ENROLLED)")
	if l.FromDesk {
		to = join(" ", to, doubt)
	} else {
		from = join(" ", from, doubt)
	}
	return []string{c.time(l.Sent), from, to, LineText(l), Receipt(l, c.zone)}
}

// LineText says so if the node cannot read a line.
func LineText(l talk.Line) string {
	return cmp.Or(when(l.Locked, "[sealed, and this node has not been given the key]"), l.Text)
}

// Receipt says how far a line has got.
func Receipt(l talk.Line, zone *time.Location) string {
	c := clerk{zone: zone}
	switch {
	case !l.Read.IsZero():
		return "read " + c.time(l.Read)
	case !l.Received.IsZero():
		return "arrived " + c.time(l.Received) + ", NOT READ"
	}
	return "NO RECEIPT"
}
