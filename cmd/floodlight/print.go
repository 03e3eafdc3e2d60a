package main

import (
	"encoding/base64"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/go-json-experiment/json"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/support/inert"
)

// printMessage writes a message on one line.
func printMessage(out io.Writer, m floodlight.Message) error {
	body := call.Parse(m.Body)
	kind := m.Kind.String()
	switch {
	case body.Topic != "":
		kind = "notice"
	case body.Call == call.NoCall:
		kind = "roll"
	case body.Act != "":
		kind = "reply"
	case m.Kind == floodlight.KindSOS:
		kind = "SOS"
	}
	text := describeBody(body)
	if body.Binary {
		text = fmt.Sprintf("(%d bytes) %s", len(m.Body), base64.StdEncoding.EncodeToString(m.Body))
	}
	_, err := fmt.Fprintf(out, "%s  %.8s  %-6s  %s  %s\n", localTime(m.Sent), m.ID, kind, floodlight.Fingerprint(m.Origin), oneLine(text))
	return err
}

// zonedTime is the layout of a time that someone may act on.
const zonedTime = time.DateTime + " MST"

// localTime names the zone only if it is not the one that TZ asks for: Go takes a POSIX rule there for UTC.
func localTime(t time.Time) string {
	if asked := os.Getenv("TZ"); asked != "" && asked != "UTC" && time.Local.String() == "UTC" {
		return t.UTC().Format(zonedTime)
	}
	return t.Local().Format(time.DateTime)
}

// oneLine spells out line breaks, and whatever else a terminal would obey.
func oneLine(text string) string {
	return inert.Escape(text, func(r rune) string { return strings.Trim(strconv.QuoteRuneToASCII(r), "'") })
}

// printLines writes text with its line breaks, and each line after an indent.
func printLines(out io.Writer, indent, text string) error {
	for line := range strings.SplitSeq(text, "\n") {
		if _, err := fmt.Fprintln(out, indent+oneLine(line)); err != nil {
			return err
		}
	}
	return nil
}

// describeBody follows the text with what the page added to it.
func describeBody(body call.Body) string {
	var facts []string
	switch {
	case body.Topic != "": // anyone can send these, and only 'floodlight notice list' knows whom to trust
		facts = append(facts, fmt.Sprintf("unchecked %s: %s", body.Act, body.Topic))
	case body.Call == call.NoCall:
		facts = append(facts, string(body.Act))
	case body.Reopen:
		facts = append(facts, fmt.Sprintf("%s: %.8s", call.Reopen, body.Call))
	case body.Act != "":
		facts = append(facts, fmt.Sprintf("%s: %.8s", strings.ReplaceAll(string(body.Act), "_", " "), body.Call))
	}
	if body.Exercise != "" && body.Topic == "" {
		facts = append(facts, "PRACTICE")
	}
	if body.Parts > 1 {
		facts = append(facts, fmt.Sprintf("part %d of %d", body.Part, body.Parts))
	}
	if body.Danger != "" {
		facts = append(facts, fmt.Sprint("danger: ", body.Danger))
	}
	if body.People > 0 {
		facts = append(facts, fmt.Sprint("people: ", body.People))
	}
	if body.At != nil {
		facts = append(facts, fmt.Sprintf("at: %.5f, %.5f", body.At.Lat, body.At.Lon))
		if body.WithinM > 0 {
			facts[len(facts)-1] += fmt.Sprintf(", within %d m", body.WithinM)
		}
	}
	if body.Moved {
		facts = append(facts, "moved")
	}
	if body.Name != "" {
		facts = append(facts, "unverified name: "+body.Name)
	}
	if len(facts) == 0 {
		return body.Text
	}
	return strings.TrimPrefix(body.Text+" ["+strings.Join(facts, "; ")+"]", " ")
}

// printJSON writes a document on one line. JSON itself escapes only some of what a terminal obeys.
func printJSON(out io.Writer, doc any) error {
	line, err := json.Marshal(doc)
	if err == nil {
		_, err = fmt.Fprintln(out, inert.Escape(string(line), inert.AsJSON))
	}
	return err
}
