package desk

import (
	"cmp"
	"slices"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
	"floodlight.example/floodlight/internal/dispatch/notice"
	"floodlight.example/floodlight/internal/dispatch/roll"
	"floodlight.example/floodlight/internal/web/api/schema"
)

// mostLogged is how many of a call's updates a report has, and how many of its replies.
const mostLogged = 1000

// Report lists up to most open calls and as many ended ones, and counts them all.
func Report(v *index.View, notices *notice.List, own roll.Setting, most int) schema.Report {
	screen, orders := screen(v, notices, own, index.TriageQuery{Most: most})
	doc := schema.Report{Desk: screen, Node: v.Status().Fingerprint, Ended: cases(v, v.Triage(index.TriageQuery{Stage: index.Ended, Most: most}))}
	doc.SOSKeptSince, doc.Log = v.Status().SOSKeptSince, Log(v, time.Time{}, time.Time{})
	for _, rows := range [][]schema.Case{doc.Calls, doc.Ended} {
		for i := range rows {
			rows[i].Directions = directions(v, rows[i].Group)
			logAll(v, &rows[i].Call)
			for j := range rows[i].Duplicates {
				logAll(v, &rows[i].Duplicates[j])
			}
		}
	}
	for _, n := range notices.First(notice.Most) {
		order := roll.Order{Notice: &n}
		if i := slices.IndexFunc(orders, func(o roll.Order) bool { return o.Topic == n.Topic && o.Verified == n.Verified }); i >= 0 {
			order = orders[i]
		}
		doc.Orders = append(doc.Orders, orderOf(order))
	}
	return doc
}

// logAll gives a call the updates and replies that a screen does without.
func logAll(v *index.View, c *schema.Call) {
	id := floodlight.ID(c.ID)
	log := schema.FromCall(index.Call{Call: call.FoldLog(id, v.Posts(id), v.Reader(), mostLogged)})
	c.Updates, c.MoreUpdates, c.Replies, c.MoreReplies = log.Updates, log.MoreUpdates, log.Replies, log.MoreReplies
}

func directions(v *index.View, g schema.Group) (all []schema.Direction) {
	for _, c := range append([]schema.Call{g.Call}, g.Duplicates...) {
		whole, _ := v.Call(floodlight.ID(c.ID), 0)
		for _, p := range whole.Posts {
			if !p.Act.Directs() || p.Act == call.Parted || p.Verified == "" {
				continue
			}
			d := schema.Direction{Sent: p.Message.Sent.UTC(), By: p.Verified, Code: c.Code, Act: p.Act, To: string(p.Danger), Text: whole.TextOf(&p)}
			if p.Crew != 0 {
				crew, _ := v.Crew(p.Crew, 0)
				d.To = cmp.Or(crew.Name, p.Crew.String())
			} else if p.Act == call.Join {
				d.To = call.CodeOf(p.Into).String()
			}
			all = append(all, d)
		}
	}
	slices.SortStableFunc(all, func(a, b schema.Direction) int { return a.Sent.Compare(b.Sent) })
	return all
}
