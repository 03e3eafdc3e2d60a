package handover

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/roll"
	"floodlight.example/floodlight/internal/web/api/schema"
)

type clerk struct {
	schema.Report
	zone *time.Location
}

func (c clerk) sheet() sheet {
	n := c.Counts
	s := sheet{
		Title: "Floodlight log: " + c.Now.In(c.zone).Format("Mon 2 Jan 2006 15:04 MST"),
		Summary: []string{
			fmt.Sprintf("From node %s.", join(", ", c.Node, c.Office)),
			fmt.Sprintf("Open calls: %d. People: at least %d. Life in danger: %d. Practice: %d.", n.Open, n.People, n.Life, n.Practice),
			fmt.Sprintf("Waiting: %d. Assigned: %d. Taken: %d. Overdue: %d. Ended: %d.", n.Waiting, n.Assigned, n.Taken, n.Overdue, n.Ended),
		},
		Tables: []table{
			tableOf("Stations", len(c.Stations), c.Stations, c.station, "Station", "State", "Place", "Last heard", "Lacks", "Power and people", "Hears"),
			tableOf("Orders", len(c.Orders), c.Orders, c.order, "Topic", "State", "Sent", "Words", "Receipts"),
			tableOf("Crews", len(c.Crews), c.Crews, c.crew, "Crew", "State", "Place", "Last heard", "Jobs"),
			tableOf("Threads with stations and crews, the earliest first", len(c.Log.Lines), c.Log.Lines, c.line, lineColumns...),
			tableOf("Open calls, by danger and wait", n.Open, c.Calls, c.call, callColumns...),
			tableOf("Ended calls, the latest first", n.Ended, c.Ended, c.call, callColumns...),
		},
	}
	if s.Warnings = c.net().Cuts(); c.Log.Earlier > 0 {
		s.Warnings = append(s.Warnings, leftOut(c.Log.Earlier, "lines of threads"))
	}
	if c.Links == 0 || c.CatchingUp {
		s.Warnings = append(s.Warnings, "This node has no link or is catching up, so the mesh may have calls and answers that are not here.")
	}
	if !c.SOSKeptSince.IsZero() {
		s.Warnings = append(s.Warnings, fmt.Sprintf("A node with too little disk, this one or another, has given up calls from before about %s, so some that are open may be missing here.", c.time(c.SOSKeptSince)))
	}
	if c.Cut {
		s.Warnings = append(s.Warnings, "Older calls are left out, since no disk has room for their index.")
	}
	return s
}

func tableOf[T any](title string, total int, items []T, row func(T) []string, columns ...string) table {
	t := table{Title: fmt.Sprintf("%s: %d", title, total), Columns: columns}
	if len(items) < total {
		t.Title = fmt.Sprintf("%s: the first %d of %d", title, len(items), total)
	}
	for _, item := range items {
		t.Rows = append(t.Rows, row(item))
	}
	return t
}

// join leaves out the empty ones.
func join(between string, texts ...string) string {
	return strings.Join(slices.DeleteFunc(texts, func(text string) bool { return text == "" }), between)
}

func when(is bool, text string) string {
	if is {
		return text
	}
	return ""
}

// Span is a number of seconds for people.
func Span(seconds int64) string {
	return when(seconds >= 3600, fmt.Sprintf("%d h ", seconds/3600)) + fmt.Sprintf("%d min", seconds/60%60)
}

func (c clerk) time(t time.Time) string { return t.In(c.zone).Format("2 Jan 15:04") }

func (c clerk) heard(t time.Time, quietS int64) string {
	return fmt.Sprintf("%s, %s ago", c.time(t), Span(quietS))
}

func position(at *call.Position) string {
	if at == nil {
		return ""
	}
	return join("\n", at.Grid(), fmt.Sprintf("%.5f, %.5f", at.Lat, at.Lon))
}

// doubts is why a caller may not be at the place that she gave.
func doubts(c schema.Call, between string) string {
	return join(between, when(c.At != nil && c.WithinM > 0, fmt.Sprintf("within %d m", c.WithinM)), when(c.Stale, "from before the latest news"), moved(c))
}

// Lacks names what a station has given no receipt for.
func Lacks(s roll.Station) (lines []string) {
	for _, lack := range s.Lacks {
		lines = append(lines, fmt.Sprintf("%s%s: %s", when(lack.Withdrawn, "the withdrawal of "), lack.Topic, lack.Text))
	}
	if s.MoreLacks > 0 {
		lines = append(lines, fmt.Sprint(s.MoreLacks, " more"))
	}
	return lines
}

func (c clerk) station(s roll.Station) []string {
	return []string{
		fmt.Sprintf("%s (%s, %s)", s.Name, s.Kind, s.ID), cmp.Or(c.net().State(s), when(s.Own, "this node"), "heard"),
		join("\n", s.Place, position(s.At)), c.heard(s.Heard, s.QuietS), join("\n", Lacks(s)...), Vitals(s), c.net().Hears(s),
	}
}

func (c clerk) net() Net { return Net{c.Stations, c.Network} }

func (c clerk) order(o schema.Order) []string {
	state, receipts := "in force"+when(!o.Until.IsZero(), " until "+c.time(o.Until)), fmt.Sprintf("%d of %d stations", o.Held, len(c.Stations))
	if o.Withdrawal != nil {
		state, receipts = join(": ", "withdrawn "+c.time(o.Withdrawal.Sent), o.Withdrawal.Text), ""
	} else if !o.InForce(c.Now) {
		state, receipts = "expired "+c.time(o.Until), ""
	}
	var lacking []string
	for _, s := range c.Stations {
		lacking = append(lacking, when(slices.Contains(o.Lacking, s.ID), s.Name))
	}
	return []string{
		o.Topic, join("\n", state, when(o.Question != nil, "OPEN QUESTION: has it ended?")), c.time(o.Sent) + " by " + o.Verified, o.Text,
		join("\n", receipts, when(len(o.Lacking) > 0, "NONE FROM "+join(", ", lacking...))),
	}
}

func (c clerk) crew(crew schema.Crew) []string {
	var jobs []string
	for _, job := range crew.Jobs {
		jobs = append(jobs, fmt.Sprint(job.Code, " ", job.State))
	}
	jobs = append(jobs, when(crew.MoreJobs > 0, fmt.Sprint(crew.MoreJobs, " more")))
	return []string{join(" ", crew.Name, when(crew.Role != "", "("+crew.Describe()+")")), string(crew.State), position(crew.At), c.heard(crew.Heard, crew.QuietS), join(", ", jobs...)}
}

func people(n int) string { return when(n > 0, "people: "+strconv.Itoa(n)) }

var callColumns = []string{"Code", "Danger", "State", "Waited", "Who", "Where", "Words", "Answers"}

func (c clerk) call(row schema.Case) []string {
	state, words := string(row.Stage), c.words(row.Call)
	if row.State != call.StateOpen {
		state = join(" by ", string(row.State), row.ClosedBy)
	}
	most := row.People
	for _, d := range row.Duplicates {
		words = join("\n", words, fmt.Sprintf("Duplicate %s (%s):", d.Code, join(", ", string(d.State), overruled(d), d.Name, people(d.People), d.Place, d.Grid, doubts(d, ", "))), c.words(d))
		if d.State == row.State {
			most = max(most, d.People)
		}
	}
	return []string{
		join(" ", row.Code, when(row.Exercise != "", "PRACTICE")), join("\n", strings.ToUpper(string(row.Danger)), overruled(row.Call)), state,
		join(" ", Span(row.WaitS), when(row.WaitUnsure, "by the caller's clock")),
		join("\n", row.Name, people(most), when(row.ForOther, "for someone else"), when(row.Via != "", "via "+row.Via)),
		join("\n", row.Place, position(row.At), doubts(row.Call, "\n")), words, c.answers(row),
	}
}

func moved(help schema.Call) string {
	if help.WasAt != nil {
		return "MOVED from " + position(help.WasAt)
	}
	return when(help.Moved, "MOVED from the place that was given earlier")
}

func (c clerk) said(p schema.Post, label string) string {
	return join(": ", join(" ", c.time(p.Sent), label), strings.ReplaceAll(p.Text, "\n", "\n  "))
}

func overruled(help schema.Call) string {
	return when(help.SaidDanger == call.Life && help.Danger != call.Life, "The caller says: LIFE IN DANGER")
}

func leftOut(count int, what string) string {
	return when(count > 0, fmt.Sprintf("Earlier %s that are left out: %d.", what, count))
}

func (c clerk) words(help schema.Call) string {
	lines := []string{c.said(help.Post, ""), leftOut(help.MoreUpdates, "updates")}
	var before schema.Post
	for _, update := range slices.Backward(help.Updates) {
		if update.Act != call.Note {
			lines, before = append(lines, c.said(update, news(update, before))), update
		}
	}
	return join("\n", append(append(lines, help.RivalLines()...), when(help.Partial, "Some messages may be missing."))...)
}

// news is what an update says beside its words. Each repeats the details of the one before.
func news(update, before schema.Post) string {
	danger := when(update.Danger != before.Danger, string(update.Danger))
	at := position(update.At)
	return join(", ",
		when(update.Text == "" && danger != string(call.Usual), "still needs help"),
		when(danger == string(call.Life), "LIFE IN DANGER"), when(danger == string(call.Usual), "no life in danger"),
		when(update.People != before.People, people(update.People)),
		when(at != "" && at != position(before.At), "at "+update.At.Grid()),
		when(update.Moved && !before.Moved, "has left her earlier position"))
}

// answers has those of a row's calls and what desks did to them, in the order of their senders' clocks.
func (c clerk) answers(row schema.Case) string {
	type answer struct {
		schema.Post
		label string
	}
	var lines []string
	var all []answer
	for _, d := range row.Directions {
		what := join(" ", string(d.Act), when(d.Code != row.Code, d.Code), d.To, when(d.Act == call.Triage && d.To == "", "undone"), "by", d.By)
		all = append(all, answer{schema.Post{Sent: d.Sent, Text: d.Text}, what})
	}
	for _, help := range append([]schema.Call{row.Call}, row.Duplicates...) {
		lines = append(append(lines, help.AssignmentLines()...), leftOut(help.MoreReplies, "answers"))
		for _, reply := range slices.Backward(help.Replies) {
			act := cmp.Or(when(reply.Reopen, string(call.Reopen)), strings.ReplaceAll(string(reply.Act), "_", " "))
			all = append(all, answer{reply.Post, join(" ", act, when(help.Code != row.Code, help.Code), "by", cmp.Or(when(reply.ByCaller, "the caller"), reply.Speaker()))})
		}
	}
	slices.SortStableFunc(all, func(a, b answer) int { return a.Sent.Compare(b.Sent) })
	for _, a := range all {
		lines = append(lines, c.said(a.Post, a.label))
	}
	return join("\n", lines...)
}
