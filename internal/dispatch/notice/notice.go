// Package notice is the model of official notices: which are in force, and what stands beside them.
// That is a function of the set of messages, so every node that has them agrees.
//
// A notice's text is never edited but by its office. One that was made from an alert ends only on exact
// evidence (rule.go) or on the desk's word. Otherwise it stays in force, the issuer's other words stand
// beside it, and the desk is asked (doubt.go).
package notice

import (
	"bytes"
	"crypto/ed25519"
	"time"

	"floodlight.example/floodlight/internal/dispatch/call"
)

// Most is how many notices a List has.
const Most = 1000

// Gap stands for a missing message in the text of a notice.
const Gap = " […] "

// Notice is the latest that an office has announced on one topic. An office is the keys trusted under one name.
type Notice struct {
	// Post is the first of its messages that has arrived, with the text of them all. A Gap stands
	// for each that is missing.
	call.Post
	Missing    int
	Earlier    string     // while some are missing, the text of the edition before, if that is whole
	Updated    bool       // it replaces an earlier edition, or other notices
	Partial    bool       // it may have been replaced or withdrawn by a message that the node lacks
	Withdrawal *call.Post // nil while the notice stands
	Edition    int64      // the Seq of its text
	LastSeq    int64      // of its latest edition or withdrawal
	Heard      time.Time  // when the latest message on its topic was sent, by the node's clock
	BehindS    int64      // how far the clock that set UntilS was behind the node's

	// EndUnsure says that it has expired by the node's clock, but may well stand if its desk's is slow, which the node has yet to hear.
	EndUnsure bool
	// Implied says that a later alert has ended it, and that no desk has sent its Withdrawal yet.
	Implied bool
	// Hearsay is what the node's own withdrawal must then carry, so that it does not outlast the removal of a stolen key.
	Hearsay string
	// Cancels says that it is a cancellation of alerts, and Stray that the node has none of those.
	Cancels, Stray bool

	Beside   []Word    // what else its issuer has said that may bear on it, the latest first
	Question *Question // nil unless the desk has yet to say whether it has ended

	end ending
}

// EndS is when it expires by the node's clock, in Unix seconds, or zero.
func (n Notice) EndS() int64 { return n.UntilS + n.BehindS }

// Word is another notice, as it bears on one that is in force.
type Word struct {
	call.Post
	Why Why
	// Cancels says that it is a cancellation. Its text then says of what and where, and Reason has the rest.
	Cancels bool
	Reason  string
	// Older says that its issuer dated it before the notice. Its Post has only the time when a desk read it.
	Older bool
}

// Why is how a Word bears on a notice.
type Why string

// The ways.
const (
	// Part ends or replaces some of the notice's places, which it repeats exactly.
	Part Why = "part"
	// Elsewhere repeats only other places of the same thread of alerts.
	Elsewhere Why = "elsewhere"
	// Unclear ends the notice somewhere, and names that in other words.
	Unclear Why = "unclear"
	// Unordered does not refer to the notice, so nothing says which replaces which.
	Unordered Why = "unordered"
	// Untied is from the same sender, and follows an alert that the node lacks. Only the desk is shown it.
	Untied Why = "untied"
)

// Question asks the desk whether some words end a notice.
type Question struct {
	ID    string // changes with the words, so that an answer is to what was seen
	Words []Word // the latest of them

	topics []string // of them all
	again  bool     // the office has given answers that undo each other
}

// MayBe is false for nearly every body that is no notice and no withdrawal of one, and spares it the parsing.
func MayBe(raw []byte) bool {
	return bytes.Contains(raw, []byte(`"topic"`)) || bytes.Contains(raw, []byte(`\u`))
}

// IsStatus reports whether a body that has a topic is listed with the status messages, as it is if it is not official.
func IsStatus(trust call.Trust, origin ed25519.PublicKey, body call.Body) bool {
	return trust.Of(origin, body) == "" && (body.Act != call.Withdraw || body.Source == "")
}
