package rescue

import (
	"cmp"
	"context"
	"fmt"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/act"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/desk"
	"floodlight.example/floodlight/internal/dispatch/index"
	"floodlight.example/floodlight/internal/dispatch/notice"
	"floodlight.example/floodlight/internal/dispatch/roll"
	"floodlight.example/floodlight/internal/web/api/schema"
)

type (
	// Desk is all that a desk's screen shows: Counts, Calls by danger and wait, Stations, Crews and Orders.
	Desk = schema.Desk
	// DeskQuery has a Filter, a Stage if not all open calls are wanted, and the Skip and Most of a page, which is 25 by default.
	DeskQuery = index.TriageQuery
	// Group is a Call with its Duplicates, and the office that it has Reached.
	Group = schema.Group
	// Setting is a station's Name, its Kind ("desk", "shelter", "boat" or "other"), Place and position.
	Setting = roll.Setting
	// Jobs is the calls that a crew was given, or is going to.
	Jobs = schema.Jobs
	// People have checked in as safe.
	People = schema.People
	// Order is a notice's Topic and Text, its end, Priority and Outlines.
	Order = act.Order
)

// Desk returns the screen. Ask again when Wait returns, and once a minute.
func (n *Node) Desk(ctx context.Context, q DeskQuery) (screen Desk, err error) {
	if q.Most = cmp.Or(q.Most, desk.Rows); q.Skip < 0 || q.Most < 0 {
		return screen, fmt.Errorf("%w: Skip and Most cannot be negative", ErrMalformed)
	}
	notices, err := n.station.Index.NoticeList(ctx)
	if err == nil {
		err = n.station.Index.ReadAll(ctx, func(v *index.View) { screen = desk.Screen(v, notices, n.station.Herald.Setting(), q) })
	}
	return screen, err
}

// Find returns the call with a code, or whose id begins with 8 or more hex digits.
func (n *Node) Find(ctx context.Context, name string) (found Group, err error) {
	readErr := n.station.Index.ReadAll(ctx, func(v *index.View) { found, err = desk.Find(v, name, mostReplies) })
	return found, cmp.Or(readErr, err)
}

// SetStation makes the node a station, or with the zero Setting none. The data folder remembers it.
func (n *Node) SetStation(ctx context.Context, s Setting) error { return n.station.Herald.Set(ctx, s) }

// SignOn says that the node is a crew, on duty or off. The position may be nil. Repeat it at will:
// the node sends only what is worth the radio.
func (n *Node) SignOn(ctx context.Context, name string, at *Position, off bool) error {
	_, err := n.station.Writer.SignOn(ctx, call.Speaker{}, name, at, off)
	return err
}

// Jobs returns the node's own. It accepts one with OnMyWay, and declines it with Withdraw.
func (n *Node) Jobs(ctx context.Context) (jobs Jobs, err error) {
	err = n.station.Index.ReadAll(ctx, func(v *index.View) { jobs = desk.Jobs(v, v.OwnCrew("")) })
	return jobs, err
}

// CheckIn says that somebody is safe. The text may be empty. It is a status, and may be refused as one.
func (n *Node) CheckIn(ctx context.Context, name, text, idempotencyKey string) (floodlight.ID, error) {
	via := n.station.Herald.Setting().Name
	who := call.Speaker{Via: via, Vias: n.station.Herald.Names(via)}
	body, err := n.station.Writer.AsFirstTried(floodlight.KindStatus, who, idempotencyKey, func(who call.Speaker) (call.Body, error) {
		return call.ComposeCheckIn(who, name, text)
	})
	if err != nil {
		return floodlight.ID{}, err
	}
	return n.Send(ctx, floodlight.KindStatus, body.Encode(), idempotencyKey)
}

// WithdrawCheckIn takes back one of the node's own, or at a node that trusts its own key, any.
func (n *Node) WithdrawCheckIn(ctx context.Context, id floodlight.ID) error {
	return n.station.Writer.WithdrawCheckIn(ctx, call.Speaker{}, id)
}

// People finds those who have checked in under a name, or under one whose words begin so.
func (n *Node) People(ctx context.Context, name string) (found People, err error) {
	err = n.station.Index.ReadAll(ctx, func(v *index.View) { found = desk.People(v, name) })
	return found, err
}

func noticeOf(n notice.Notice, err error) (Notice, error) {
	if err != nil {
		return Notice{}, err
	}
	return schema.FromNotice(n), nil
}

// SendNotice makes an official notice, at a node that trusts its own key. A repeat within 5 minutes sends nothing.
func (n *Node) SendNotice(ctx context.Context, o Order) (Notice, error) {
	return noticeOf(n.station.Writer.SendNotice(ctx, o))
}

// UpdateNotice replaces the text of the office's notice on the order's Topic.
func (n *Node) UpdateNotice(ctx context.Context, o Order) (Notice, error) {
	return noticeOf(n.station.Writer.UpdateNotice(ctx, o))
}

// WithdrawNotice ends that notice, with the order's Text as the reason.
func (n *Node) WithdrawNotice(ctx context.Context, o Order) (Notice, error) {
	return noticeOf(n.station.Writer.WithdrawNotice(ctx, o))
}
