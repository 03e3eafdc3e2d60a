// Package desk draws up what a county's desk and its crews are shown, from a view of the index.
package desk

import (
	"cmp"
	"fmt"

	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
	"floodlight.example/floodlight/internal/dispatch/notice"
	"floodlight.example/floodlight/internal/dispatch/roll"
	"floodlight.example/floodlight/internal/dispatch/talk"
	"floodlight.example/floodlight/internal/web/api/schema"
)

const (
	// Rows is how many calls a screen has, unless it asks for another number.
	Rows = 25

	mostReplies    = 30
	mostOrderRunes = 300
	mostLacking    = 100
	mostPeople     = 50
)

// Screen takes one pass over the calls. Its size does not depend on their number. Without notices, it says that it is still reading.
func Screen(v *index.View, notices *notice.List, own roll.Setting, q index.TriageQuery) schema.Desk {
	doc, orders := screen(v, notices, own, q)
	for _, o := range orders {
		if o.Withdrawal == nil {
			order := orderOf(o)
			order.Text = fmt.Sprintf("%.*s", mostOrderRunes, o.Text)
			order.Cut, order.EarlierText = len(order.Text) < len(o.Text), ""
			doc.Orders = append(doc.Orders, order)
		}
	}
	return doc
}

func screen(v *index.View, notices *notice.List, own roll.Setting, q index.TriageQuery) (doc schema.Desk, orders []roll.Order) {
	t, status := v.Triage(q), v.Status()
	doc = schema.Desk{
		Now: v.Now(), Office: v.Trusted(), Links: len(status.Links), CatchingUp: status.CatchingUp, Reading: v.Reading() || notices == nil, Cut: v.Cut(),
		Messages: status.Messages, Unread: v.Unread(), Missing: status.Missing,
		Counts: t.Counts, Total: t.Total, Calls: cases(v, t), Newest: t.Newest, NewestCall: schema.ID(t.NewestCall),
	}
	if own != (roll.Setting{}) {
		doc.Station = &own
	}
	if doc.Crews = Crews(v); !doc.Reading { // or a receipt that is yet to be read would raise an alarm
		doc.Stations, orders = roll.Call(v, notices)
		doc.Returned, doc.OverRation = returned(v), overRation(v)
		doc.Network, doc.Ground = network(v, doc.Stations), ground(v)
	}
	doc.Threads = talk.NewReader(v, "").Threads()
	return doc, orders
}

func orderOf(o roll.Order) schema.Order {
	return schema.Order{Notice: schema.FromNotice(*o.Notice), Held: len(o.Held), Lacking: o.Lacking[:min(len(o.Lacking), mostLacking)]}
}

func cases(v *index.View, t index.Triage) (all []schema.Case) {
	for _, c := range t.Cases {
		g, held := v.Group(c.ID, mostReplies)
		if !held {
			continue
		}
		if g.State != call.StateOpen { // its first reply ended it
			c.Wait = max(call.LapseOf(g.Replies[0].Entry()).Sub(call.LapseOf(g.First.Entry())), 0)
		}
		doc := schema.Case{Group: schema.FromGroup(g), Stage: c.Stage, WaitS: int64(c.Wait.Seconds()), WaitUnsure: c.WaitUnsure, Flood: c.Flood}
		if doc.Danger != c.Danger {
			doc.Danger, doc.DangerBy = c.Danger, ""
		}
		all = append(all, doc)
	}
	return all
}

// Pins folds only the calls whose exact place may be sealed, so it can give thousands.
func Pins(v *index.View, box index.Box, most int) schema.Pins {
	t := v.Triage(index.TriageQuery{Box: &box, Most: most})
	doc := schema.Pins{Total: t.Total}
	for _, c := range t.Cases {
		if c.Coarse && c.At != nil {
			c.At = unhidden(v, c)
		}
		if c.At != nil { // or only a duplicate that has ended had a position
			doc.Pins = append(doc.Pins, schema.Pin{
				ID: schema.ID(c.ID), Code: c.Code.String(), At: *c.At, Moved: c.Moved, Danger: c.Danger, Stage: c.Stage, Practice: c.Practice,
			})
		}
	}
	return doc
}

// unhidden is a call's sealed position, unless its row shows that of a call joined to it.
func unhidden(v *index.View, c index.Case) *call.Position {
	const rowGoodToM = 5
	if whole, _ := v.Call(c.ID, 0); whole.At != nil && whole.Hidden.Place && whole.AsSent().At != nil {
		if metres, _ := whole.AsSent().At.Toward(*c.At); metres < rowGoodToM {
			return whole.At
		}
	}
	return c.At
}

// People finds those who have checked in under a name.
func People(v *index.View, name string) schema.People {
	found, more := v.CheckIns(name, mostPeople)
	doc := schema.People{More: more, Reading: v.Reading()}
	for _, c := range found {
		doc.People = append(doc.People, schema.Person{
			ID: schema.ID(c.Message.ID), Name: c.Name, Text: c.Text, Via: c.Via, Sent: c.Message.Sent.UTC(), AgoS: int64(c.Age.Seconds()),
			CalledSince: c.CalledSince,
		})
	}
	return doc
}

// Find returns the call with a code, or whose id begins so.
func Find(v *index.View, name string, mostReplies int) (schema.Group, error) {
	id, err := v.Find(name)
	g, held := v.Group(id, mostReplies)
	if !held || err != nil {
		return schema.Group{}, cmp.Or(err, call.ErrNotFound)
	}
	doc := schema.FromGroup(g)
	doc.Trail = g.Trail()
	return doc, nil
}
