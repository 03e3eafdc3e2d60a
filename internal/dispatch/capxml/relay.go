package capxml

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/notice"
	"floodlight.example/floodlight/internal/web/api/schema"
)

// Desk is a node that speaks for an office. It gives only that office's notices.
type Desk interface {
	Listed() ([]schema.Notice, error)
	On(topics ...string) ([]schema.Notice, error)
	Implied() ([]schema.Notice, error)
	Say(bodies ...[]byte) error
}

// Result is what came of relaying an alert.
type Result struct {
	Topics []string // of the notices that were sent
	Notes  []string // for whoever runs the desk
	// Asked has the notices about which the alert leaves the desk a question.
	Asked []schema.Notice
	// Doubt says that one of those may have ended, and not only in places that are exactly known.
	Doubt bool
}

// Relay sends an alert's record and its notices, from which every node works out what has ended. It then
// withdraws all that has, for earlier releases and for nodes that give up the records. The notices that it
// replaces, on the desk's word, are withdrawn too.
//
// What is sent for an alert does not depend on the others, but that a notice which has ended is left out.
// So alerts may be relayed in any order, at any desk, and at once. After a failure, relay the alert again.
func (b Bulletin) Relay(desk Desk, replaces []schema.Notice, now time.Time) (Result, error) {
	r := &relay{Bulletin: b, desk: desk, replaced: replaces, now: now}
	listed, err := desk.Listed()
	if err != nil {
		return Result{}, err
	}
	referred := func(n schema.Notice) bool { return isReal(n) && slices.Contains(b.record.Refers, alertOf(n.Topic)) }
	if b.record.Exercise && (slices.ContainsFunc(replaces, isReal) || slices.ContainsFunc(listed, referred)) {
		return Result{}, errors.New("the alert is an exercise, and would end a notice that is not marked as one")
	}
	steps := []func() error{r.remember, r.publish, r.replace, r.settle, r.publishWhole, r.settle, r.ask}
	if b.followFormer(&r.record, listed) {
		steps = nil
	}
	for _, step := range steps {
		if err = step(); err == nil && len(r.due) > 0 {
			err = desk.Say(r.due...)
		}
		if r.due = nil; err != nil {
			return r.Result, err
		}
	}
	if !r.published {
		r.Notes = append(r.Notes, "The alert was not sent: the node already has it, or a later word on it.")
	}
	return r.Result, nil
}

func isReal(n schema.Notice) bool { return !strings.HasPrefix(n.Text, exerciseMark) }

// alertOf is the topic of the alert from which a notice was made.
func alertOf(topic string) string {
	stem, _, _ := strings.Cut(topic, ".")
	return stem
}

type relay struct {
	Bulletin
	Result
	desk      Desk
	replaced  []schema.Notice
	now       time.Time
	published bool
	due       [][]byte // to be said once the present step has ended well
}

func (r *relay) withdraw(body call.Body) { r.due = append(r.due, notice.Withdrawal(body)) }

// held returns what the office has said on the alert's own topics.
func (r *relay) held() (map[string]schema.Notice, error) {
	all, err := r.desk.On(r.topic)
	held := map[string]schema.Notice{}
	for _, n := range all {
		held[n.Topic] = n
	}
	return held, err
}

// remember sends the record. It goes first, so that the node can say which of the notices have already ended.
func (r *relay) remember() error {
	held, err := r.held()
	for _, note := range r.record.Notes(r.topic) {
		if before := held[note.Topic]; before.Source != note.Source {
			note.Seq = before.Seq + 1
			r.withdraw(note)
		}
	}
	return err
}

func (r *relay) publish() error {
	held, err := r.held()
	if err != nil {
		return err
	}
	for _, p := range r.parts {
		body, due := r.edition(p, held[p.topic])
		if !due {
			continue
		}
		text, err := notice.Bodies(body)
		if err != nil {
			return err
		}
		if r.record.Cancel { // which is withdrawn from the start, so that no release takes it for an order
			r.withdraw(call.Body{Topic: p.topic, Seq: body.Seq, Text: r.reason})
		} else {
			r.Topics = append(r.Topics, p.topic)
		}
		if body.UntilS != 0 && p.until.Before(r.now) {
			at := p.until.Local().Format(time.DateTime + " MST")
			r.Notes = append(r.Notes, fmt.Sprintf("%s expired at %s, so phones will take it as expired.", p.topic, at))
		}
		r.due, r.published = append(r.due, text...), true
	}
	return nil
}

// publishWhole sends the words of a long cancellation as a plain notice, since a withdrawal is only one message.
func (r *relay) publishWhole() error {
	switch {
	case r.whole.text == "":
		return nil
	case r.whole.until.Before(r.now):
		r.Notes = append(r.Notes, "The cancellation is over a day old, so only those of its words that fit in one message were sent.")
		return nil
	case r.cut:
		r.Notes = append(r.Notes, "The cancellation has more words than a notice holds, so their end is left out.")
	}
	held, err := r.held()
	old := held[r.whole.topic]
	if err != nil || old.Withdrawal != nil || old.Text == r.whole.text || old.Seq > r.seq()+notice.Lead {
		return err
	}
	body, _ := r.edition(r.whole, old)
	body.Source, body.Fixed, r.Topics, r.published = "", true, append(r.Topics, body.Topic), true
	r.due, err = notice.Bodies(body)
	return err
}

// edition returns a part as a notice, and whether it must be sent. The same alert in other words is a correction.
func (r *relay) edition(p part, old schema.Notice) (body call.Body, due bool) {
	keys := call.NoticeKeys{Priority: p.priority, Follows: len(r.replaces)+len(r.replaced) > 0, Source: p.source(), Outline: p.outline}
	body = call.Body{Topic: p.topic, Seq: max(r.seq(), old.Seq+1), Text: p.text, NoticeKeys: keys}
	if !p.until.IsZero() {
		body.UntilS = p.until.Unix()
	}
	switch {
	case old.Topic == "", guessedOver(old):
		return body, true
	case r.record.Cancel:
		return body, old.ReplacedBy == "" && (old.Text != p.text || old.Act != call.Announce)
	case old.Withdrawal != nil:
		return body, false
	}
	byHand := old.Seq > r.seq()+notice.Lead
	return body, !strings.HasPrefix(old.Source, keys.Source) || old.MissingParts > 0 && !byHand
}

func (r *relay) replace() error {
	reason, successor := r.reason, ""
	if !r.record.Cancel {
		reason, successor = notice.Replaced, r.parts[0].topic
	}
	for _, n := range r.replaced {
		if n.Withdrawal == nil && alertOf(n.Topic) != r.topic {
			r.withdraw(notice.Ending(n.Topic, n.Seq, reason, successor, r.now))
		}
	}
	return nil
}

// settle sends the withdrawals that the records imply. It runs twice, as an alert that was never sent
// counts against others only once it has been withdrawn.
func (r *relay) settle() error {
	ended, err := r.desk.Implied()
	for _, n := range ended {
		r.withdraw(Ending(n, r.now))
	}
	return err
}

// Ending is the withdrawal that is due for a notice whose end is Implied.
func Ending(n schema.Notice, now time.Time) call.Body {
	body := notice.Ending(n.Topic, n.Seq, n.Withdrawal.Text, n.ReplacedBy, now)
	if body.Hearsay = n.Hearsay; n.Act != call.Announce {
		body.Source = notice.NeverSent
	}
	return body
}

// ask finds the questions in which the alert has a part.
func (r *relay) ask() error {
	listed, err := r.desk.Listed()
	for _, n := range listed {
		if n.Stray && n.Topic == r.topic {
			r.Notes = append(r.Notes, "Nothing was ended: no notice is from an alert that this one refers to.")
		}
		if n.Question == nil {
			continue
		}
		words := slices.DeleteFunc(slices.Clone(n.Question.Words), func(w schema.Word) bool {
			return alertOf(n.Topic) != r.topic && alertOf(w.Topic) != r.topic
		})
		if len(words) > 0 {
			r.Asked = append(r.Asked, n)
		}
		r.Doubt = r.Doubt || slices.ContainsFunc(words, func(w schema.Word) bool {
			return w.Why == notice.Unclear || w.Why == notice.Unordered || w.Why == notice.Untied && w.Cancels
		})
	}
	return err
}
