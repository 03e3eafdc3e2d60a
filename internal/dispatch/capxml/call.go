package capxml

import (
	"cmp"
	"encoding/xml"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
	"floodlight.example/floodlight/internal/support/inert"
	"floodlight.example/floodlight/internal/web/api/schema"
)

const (
	maxHeadlineRunes = 160
	// usualRadiusM is for a position that has no margin. Readers make a polygon of a circle, and lose one with no extent.
	usualRadiusM = 10
)

// FromCall describes a call as it stands, and needs its Trail. A call that nobody has added to is an Alert, whose
// identifier is the call's id. Any later version is an Update of all before it, or a Cancel once it is closed.
func FromCall(c schema.Call) Alert {
	now, earlier := versions(c)
	a := Alert{
		XMLName:    xml.Name{Space: namespace, Local: "alert"},
		Identifier: now.identifier(c.ID), Sender: "floodlight:" + c.Sender, Sent: formatTime(now.sent), Status: "Actual", MsgType: "Alert",
		Scope: "Restricted", Restriction: "For rescue services: it has personal details.", Incidents: floodlight.ID(c.ID).String(),
		Infos: blocks{describe(c)},
	}
	var references []string
	for _, v := range earlier {
		references = append(references, a.Sender+","+v.identifier(c.ID)+","+formatTime(v.sent))
	}
	if a.References = strings.Join(references, " "); a.References != "" {
		a.MsgType = "Update"
	}
	if c.State != call.StateOpen {
		a.MsgType, a.Infos[0].Urgency = "Cancel", "Past"
		a.Note = fmt.Sprintf("%s by %s", c.State, cmp.Or(c.ClosedBy, "the caller"))
	}
	if c.Exercise != "" {
		a.Status, a.Note = "Exercise", join(": ", "Exercise "+c.Exercise, a.Note)
	} else if endedAsPractice(c) {
		a.Status, a.Note = "Exercise", "Ended with an exercise: "+a.Note
	}
	return a
}

// ActualEnd is the twin of a call's Cancel, if only its end has shown it to be practice. Its earlier alerts were
// Actual, and a reader that drops exercises must hear of their end.
func ActualEnd(c schema.Call, end Alert) (twin Alert, due bool) {
	end.Identifier, end.Status = end.Identifier+"-actual", "Actual"
	return end, c.Exercise == "" && endedAsPractice(c)
}

// endedAsPractice reports whether the close that stands is part of the end of an exercise.
func endedAsPractice(c schema.Call) bool {
	return c.State == call.StateClosed && len(c.Replies) > 0 &&
		slices.ContainsFunc(c.Trail, func(step index.Step) bool { return step.Ending && schema.ID(step.ID) == c.Replies[0].ID })
}

func describe(c schema.Call) info {
	first := c.Post
	first.Sent = began(c).UTC()
	lines := slices.Concat([]string{first.Line("call")}, c.UpdateLines(), c.RivalLines(), c.ReplyLines())
	undated := c.StandIn && c.Began.IsZero()
	in := info{
		Category: []string{"Rescue"}, Event: "Call for help", Urgency: "Immediate", Severity: "Severe", Certainty: "Likely",
		Headline: fmt.Sprintf("%.*s", maxHeadlineRunes, join(": ", textIf(c.Exercise != "" || endedAsPractice(c), "EXERCISE ")+"SOS", plain(c.Text))),
		Description: strings.Join(lines, "\n") + textIf(c.Partial, "\nSome messages about this call may be missing.") +
			textIf(undated, "\nIts first message is missing, so it was made earlier than this says. Match its alerts by their incidents."),
		Parameters: slices.DeleteFunc([]parameter{
			{"state", string(c.State)}, {"on_the_way", strconv.Itoa(c.Coming)}, {"said_resolved", strconv.Itoa(c.SaidResolved)},
			{"people", textIf(c.People > 0, strconv.Itoa(c.People))}, {"name_unverified", plain(c.Name)}, {"via", plain(c.Via)},
			{"lapsed", textIf(c.Lapsed > 0, strconv.Itoa(c.Lapsed))}, {"reopened", textIf(c.Reopened, "true")},
			{"position_stale", textIf(c.Stale, "true")}, {"partial", textIf(c.Partial, "true")}, {"first_sent_unknown", textIf(undated, "true")},
		}, func(p parameter) bool { return p.Value == "" }),
	}
	switch c.Danger {
	case call.Life:
		in.Severity = "Extreme"
	case call.Minor:
		in.Severity = "Moderate"
	}
	if c.ForOther {
		in.Event = "Call for help for someone else"
	}
	given := "The position that the caller gave" + textIf(!c.AtTime.IsZero(), ", as of "+formatTime(c.AtTime))
	switch {
	case c.At != nil:
		in.Areas = []*area{{Description: given, Circles: []string{fmt.Sprintf("%.6f,%.6f %s", c.At.Lat, c.At.Lon, strconv.FormatFloat(float64(cmp.Or(c.WithinM, usualRadiusM))/1000, 'f', -1, 64))}}}
	case c.WasAt != nil: // with no circle, or a map would send crews there
		in.Areas = []*area{{Description: fmt.Sprintf("The caller has moved from %.6f,%.6f", c.WasAt.Lat, c.WasAt.Lon)}}
	case c.Moved:
		in.Areas = []*area{{Description: "The caller has moved from the place that was given earlier"}}
	}
	if c.Place != "" {
		in.Areas = append(in.Areas, &area{Description: plain(c.Place)})
	}
	return in
}

// plain puts text on one line.
func plain(text string) string {
	return inert.Lines(squeeze(text))
}
