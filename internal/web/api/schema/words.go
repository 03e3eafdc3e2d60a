package schema

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/support/inert"
)

// Latest is the last message in which the caller wrote something, as news or as a note.
func (c *Call) Latest() Post {
	latest := c.Post
	if i := slices.IndexFunc(c.Updates, func(p Post) bool { return p.Text != "" }); i >= 0 {
		latest = c.Updates[i]
	}
	for _, r := range slices.Backward(c.Replies) {
		if r.ByCaller && r.Act == call.Note && !r.Sent.Before(latest.Sent) {
			latest = r.Post
		}
	}
	return latest
}

// UpdateLines has the caller's news for people to read, earliest first.
func (c *Call) UpdateLines() (lines []string) {
	for _, update := range slices.Backward(c.Updates) {
		if update.Act != call.Note { // which is among the replies too
			lines = append(lines, update.Line(string(update.Act)))
		}
	}
	return lines
}

// ReplyLines has the replies for people to read.
func (c *Call) ReplyLines() (lines []string) {
	for _, reply := range c.Replies {
		lines = append(lines, reply.Line(fmt.Sprint(reply.Act, " by ", reply.Speaker())))
	}
	return lines
}

// AssignmentLines has the assignments for people to read.
func (c *Call) AssignmentLines() (lines []string) {
	for _, a := range c.Assignments {
		lines = append(lines, fmt.Sprintf("Assigned to %s: %s", inert.Escape(a.Name, inert.AsJSON), a.State))
	}
	return lines
}

// RivalLines says for people what else may be true of the call.
func (c *Call) RivalLines() (lines []string) {
	for _, r := range c.Rivals {
		var what string
		switch {
		case r.At != nil:
			what = fmt.Sprintf("the position %v,%v", r.At.Lat, r.At.Lon)
		case r.People > 0:
			what = fmt.Sprint(r.People, " people")
		default:
			what = inert.Escape(cmp.Or(r.Place, r.Name, "no position"), inert.AsJSON)
		}
		lines = append(lines, "The caller also gave, perhaps later: "+what)
	}
	return lines
}

// Line gives a message's words as they were written, after its time and a label. Further lines of
// them are indented, so that none passes for another person's.
func (p Post) Line(label string) string {
	line := p.Sent.Format(time.RFC3339) + " " + label
	if p.Text == "" {
		return line
	}
	return line + ": " + strings.ReplaceAll(inert.Lines(p.Text), "\n", "\n  ")
}

// Speaker says for people who sent a reply, in a form that no typed name can imitate.
func (r Reply) Speaker() string {
	who := r.Sender
	if r.Name != "" {
		who += ` "` + strings.ReplaceAll(inert.Escape(r.Name, inert.AsJSON), `"`, `""`) + `"`
	}
	if r.Verified != "" {
		who += " (verified as " + r.Verified + ")"
	} else if r.Role != "" {
		who += " (" + inert.Escape(r.Describe(), inert.AsJSON) + ")"
	}
	switch {
	case r.Lapsed:
		who += " (lapsed)"
	case r.Unconfirmed:
		who += " (unconfirmed)"
	case r.Outdated:
		who += " (outdated)"
	}
	return who
}
