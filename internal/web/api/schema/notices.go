package schema

import (
	"time"

	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/notice"
)

// Notice is the latest that the keys trusted under one name have announced on one topic.
type Notice struct {
	Post
	Topic        string            `json:"topic"`
	Seq          int64             `json:"seq"` // of its latest edition or withdrawal, which the next must exceed
	Until        time.Time         `json:"until,omitzero"`
	Priority     call.Priority     `json:"priority,omitzero"`
	Updated      bool              `json:"updated,omitzero"` // it replaces an earlier edition, or other notices
	MissingParts int               `json:"missing_parts,omitzero"`
	EarlierText  string            `json:"earlier_text,omitzero"` // while parts are missing, that of the edition before
	Partial      bool              `json:"partial,omitzero"`      // as in a Call
	EndUnsure    bool              `json:"end_unsure,omitzero"`   // it has expired, unless its desk's clock is slow
	Withdrawal   *Post             `json:"withdrawal,omitzero"`
	ReplacedBy   string            `json:"replaced_by,omitzero"` // the topic that has taken its place
	Source       string            `json:"source,omitzero"`      // what a desk remembers of the CAP alert that it came from
	Outlines     [][]call.Position `json:"outlines,omitzero"`

	Implied  bool      `json:"implied,omitzero"` // a later alert has ended it, and no desk has sent its withdrawal yet
	Hearsay  string    `json:"hearsay,omitzero"` // the other keys on whose alerts that rests
	Stray    bool      `json:"stray,omitzero"`   // it cancels alerts of which the node has none
	Beside   []Word    `json:"beside,omitzero"`  // what else its issuer has said that may bear on it
	Question *Question `json:"question,omitzero"`
}

// Word is another notice, as it bears on one that is in force.
type Word struct {
	Post
	Topic   string     `json:"topic"`
	Why     notice.Why `json:"why"`
	Cancels bool       `json:"cancels,omitzero"` // its text says what is cancelled and where, and Reason has the rest
	Reason  string     `json:"reason,omitzero"`
	Older   bool       `json:"older,omitzero"` // it is unordered, and its issuer dated it before the notice
}

// Question asks the desk whether some words end a notice.
type Question struct {
	ID    string `json:"id"`
	Words []Word `json:"words"`
}

// Answer is the desk's to a Question.
type Answer struct {
	Topic    string  `json:"topic"`
	Question string  `json:"question"`
	Answer   Verdict `json:"answer"`
}

// Verdict is what an Answer says.
type Verdict string

// The verdicts.
const (
	EndNotice  Verdict = "end"
	KeepNotice Verdict = "keep"
)

func fromWords(words []notice.Word) (docs []Word) {
	for _, w := range words {
		docs = append(docs, Word{fromPost(w.Post), w.Topic, w.Why, w.Cancels, w.Reason, w.Older})
	}
	return docs
}

// FromNotice makes a notice's document.
func FromNotice(n notice.Notice) Notice {
	doc := Notice{
		Post: fromPost(n.Post), Topic: n.Topic, Seq: n.LastSeq, Priority: n.Priority, Updated: n.Updated,
		MissingParts: n.Missing, Partial: n.Partial, EndUnsure: n.EndUnsure, Source: n.Source, EarlierText: n.Earlier,
		Implied: n.Implied, Hearsay: n.Hearsay, Stray: n.Stray, Beside: fromWords(n.Beside), Outlines: n.Outlines(),
	}
	if q := n.Question; q != nil {
		doc.Question = &Question{q.ID, fromWords(q.Words)}
	}
	if n.UntilS != 0 {
		doc.Until = time.Unix(n.EndS(), 0).UTC()
	}
	if w := n.Withdrawal; w != nil {
		doc.Withdrawal, doc.ReplacedBy = new(fromPost(*w)), w.ReplacedBy
	}
	return doc
}

// InForce reports whether it has neither been withdrawn nor expired.
func (n Notice) InForce(now time.Time) bool {
	return n.Withdrawal == nil && (n.Until.IsZero() || n.Until.After(now))
}

// Notices lists first the notices in force, by priority and then the latest first.
type Notices struct {
	Notices []Notice `json:"notices"`
}

// Parts are the messages of one long notice.
type Parts struct {
	Bodies [][]byte `json:"bodies"`
}
