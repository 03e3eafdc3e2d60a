package act

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"
	"time"

	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/notice"
)

// OfficialKey is the idempotency key of all that a desk says of notices, so that saying the same again adds nothing.
const OfficialKey = "official"

// repeatTime is how long an order may be repeated for, and runTime how long it may take to reach the node.
const repeatTime, runTime = 5 * time.Minute, 30 * time.Second

// ErrStands refuses a new notice on a topic that has another in force.
var ErrStands = errors.New("a notice with other words stands on that topic")

// Order is what a desk says in a notice. An update keeps the end, the priority and the outlines that it leaves out.
type Order struct {
	Topic string `json:"topic,omitzero"` // for a new one, by default made from the text and the outlines
	Text  string `json:"text,omitzero"`  // in a withdrawal, the reason
	// One of these gives its end.
	Until   time.Time `json:"until,omitzero"`
	ForS    int64     `json:"for_s,omitzero"`
	Forever bool      `json:"forever,omitzero"`

	Priority *call.Priority    `json:"priority,omitzero"`
	Outlines [][]call.Position `json:"outlines,omitzero"`
	// Seq is that of the notice as the user saw it. If it is given, she changes no other edition.
	Seq int64 `json:"seq,omitzero"`
}

func (o Order) fill(b *call.Body, now time.Time) error {
	if b.Text = strings.TrimSpace(o.Text); o.Priority != nil {
		b.Priority = *o.Priority
	}
	if o.Outlines != nil {
		b.Outline = call.EncodeOutlines(o.Outlines)
	}
	ends := 0
	if !o.Until.IsZero() {
		b.UntilS, ends = o.Until.Unix(), ends+1
	}
	if o.ForS != 0 {
		b.UntilS, ends = now.Unix()+o.ForS, ends+1
	}
	if o.Forever {
		b.UntilS, ends = 0, ends+1
	}
	if ends > 0 {
		b.Fixed, b.LagS = !o.Until.IsZero(), 0
	}
	var wrong string
	switch {
	case ends > 1 || ends == 1 && !o.Forever && b.UntilS < now.Unix():
		wrong = "give at most one of until, for_s and forever, and an end that is yet to come"
	case b.Priority < call.Low || b.Priority > call.High:
		wrong = "the priority is 1, 0 or -1"
	case len(o.Outlines) > 0 && b.Outline == "":
		wrong = "each outline needs three corners on Earth, and there is room for about 100 in all"
	default:
		return nil
	}
	return fmt.Errorf("%w: %s", call.ErrMalformed, wrong)
}

// repeats reports whether the request has already made a notice stand as a body would. Phones must not be told of an update
// for that, though its "6 hours" end a little later. The same order given later is sent, as a cut-off desk may have withdrawn it.
func (o Order) repeats(n notice.Notice, b call.Body, now time.Time) bool {
	later, since := time.Duration(b.UntilS+max(b.LagS, 0)-n.EndS())*time.Second, now.Sub(time.UnixMilli(n.LastSeq))
	repeated := now.Sub(n.Heard) < repeatTime || o.Seq != 0 && o.Seq != n.LastSeq
	return stands(n, now) && n.Text == b.Text && n.Priority == b.Priority && n.Outline == b.Outline &&
		(later == 0 && repeated || later.Abs() < repeatTime && (later-since).Abs() < runTime)
}

func stands(n notice.Notice, now time.Time) bool {
	return n.Act == call.Announce && n.Withdrawal == nil && n.Missing == 0 && (n.UntilS == 0 || n.EndS() > now.Unix())
}

// SendNotice makes a notice, and returns it.
func (w *Writer) SendNotice(ctx context.Context, o Order) (notice.Notice, error) {
	sum := sha256.Sum256([]byte(strings.TrimSpace(o.Text) + call.EncodeOutlines(o.Outlines)))
	n, err := w.sendOn(ctx, cmp.Or(o.Topic, fmt.Sprintf("%x", sum[:4])), o)
	for try := 2; o.Topic == "" && errors.Is(err, ErrStands); try++ { // an earlier one began with these words
		n, err = w.sendOn(ctx, fmt.Sprintf("%x-%d", sum[:4], try), o)
	}
	return n, err
}

func (w *Writer) sendOn(ctx context.Context, topic string, o Order) (notice.Notice, error) {
	body := call.Body{Topic: topic}
	return w.amend(ctx, body.Topic, func(old notice.Notice, now time.Time) ([][]byte, error) {
		if err := o.fill(&body, now); err != nil || o.repeats(old, body, now) {
			return nil, err
		} else if stands(old, now) && (old.Text != body.Text || o.Topic == "" && old.Outline != body.Outline) {
			return nil, fmt.Errorf("%w: update %q instead", ErrStands, body.Topic)
		}
		return nextEdition(body, old, now)
	})
}

// UpdateNotice replaces a notice's text. It also puts back in force one that has ended.
func (w *Writer) UpdateNotice(ctx context.Context, o Order) (notice.Notice, error) {
	return w.amend(ctx, o.Topic, func(old notice.Notice, now time.Time) ([][]byte, error) {
		if old.Cancels { // which no node lists as in force
			return nil, fmt.Errorf("%w: %q is a cancellation, so send a new notice instead", call.ErrMalformed, o.Topic)
		}
		body := call.Body{Topic: o.Topic, At: old.At, NoticeKeys: call.NoticeKeys{Priority: old.Priority, Follows: true, Source: old.Source, Outline: old.Outline}}
		if old.EndS() > now.Unix() {
			old.KeepEnd(&body, w.node.Status().Identity)
		}
		if err := o.fill(&body, now); err != nil || old.Updated && o.repeats(old, body, now) {
			return nil, err
		} else if err := o.changes(old); err != nil {
			return nil, err
		}
		return nextEdition(body, old, now)
	})
}

// WithdrawNotice ends a notice. Its Seq has no date, so it ends no edition that a cut-off desk has made of the one seen here.
func (w *Writer) WithdrawNotice(ctx context.Context, o Order) (notice.Notice, error) {
	return w.amend(ctx, o.Topic, func(old notice.Notice, _ time.Time) ([][]byte, error) {
		if old.Act == call.Announce && old.Withdrawal != nil && !old.Implied && old.Withdrawal.ReplacedBy == "" && old.Withdrawal.Text == o.Text {
			return nil, nil
		}
		body := call.Body{Act: call.Withdraw, Topic: o.Topic, Seq: old.LastSeq + 1, Text: o.Text}
		if old.Source != "" {
			body.Seq = old.LastSeq + notice.Lead
		}
		if err := body.Fit(); err != nil {
			return nil, fmt.Errorf("a reason must fit in one message, so send longer words as a notice: %w", err)
		}
		return [][]byte{notice.Withdrawal(body)}, o.changes(old)
	})
}

// changes refuses to change any notice but the one that the user means.
func (o Order) changes(old notice.Notice) error {
	switch {
	case old.Act != call.Announce:
		return unknown("the node has no notice %q from its office", o.Topic)
	case old.Withdrawal != nil && old.Withdrawal.ReplacedBy != "":
		return reworded{ErrNotSeen, fmt.Sprintf("the notice %q has been replaced by %q", o.Topic, old.Withdrawal.ReplacedBy)}
	case o.Seq != 0 && o.Seq != old.LastSeq:
		return reworded{ErrNotSeen, fmt.Sprintf("the notice %q has changed; look again", o.Topic)}
	}
	return nil
}

// nextEdition first sends a withdrawal that is only implied, since only an edition that follows one overrules the alerts.
func nextEdition(body call.Body, old notice.Notice, now time.Time) (first [][]byte, err error) {
	if old.Implied {
		ending := notice.Ending(old.Topic, old.LastSeq, old.Withdrawal.Text, old.Withdrawal.ReplacedBy, now)
		first, old.LastSeq = append(first, notice.Withdrawal(ending)), ending.Seq
	}
	body.Seq = max(now.UnixMilli(), old.LastSeq+2) // past a withdrawal of the old one, however slow the clock
	bodies, err := notice.Bodies(body)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", call.ErrMalformed, err)
	}
	return append(first, bodies...), nil
}

// amend sends what follows the office's notice on a topic, which is zero if there is none, and returns the result.
func (w *Writer) amend(ctx context.Context, topic string, next func(old notice.Notice, now time.Time) ([][]byte, error)) (notice.Notice, error) {
	w.announcing.Lock()
	defer w.announcing.Unlock()
	old, err := w.notice(ctx, topic)
	if err != nil {
		return old, err
	}
	bodies, err := next(old, w.index.Now())
	ctx = context.WithoutCancel(ctx) // or half a notice would stand
	if err == nil {
		err = w.sendWhole(ctx, bodies)
	}
	if err != nil {
		return notice.Notice{}, err
	}
	return w.notice(ctx, topic)
}

func (w *Writer) notice(ctx context.Context, topic string) (notice.Notice, error) {
	board, err := w.index.Notices(ctx)
	if err != nil {
		return notice.Notice{}, err
	}
	status := w.node.Status()
	office := board.Office(status.Identity)
	if office == "" {
		return notice.Notice{}, call.ErrNotTrusted
	}
	all, err := board.On(status, w.index.Now(), func(name string) bool { return name == topic })
	for _, n := range all {
		if n.Verified == office {
			return n, err
		}
	}
	return notice.Notice{}, err
}
