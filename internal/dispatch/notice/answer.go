package notice

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"floodlight.example/floodlight/internal/dispatch/call"
)

const (
	keptMark = ".kept-"
	// Replaced is the reason for withdrawing a notice whose place another takes.
	Replaced = "Replaced by a later notice."
	// Cancelled is the reason that is given for a cancellation which gives none.
	Cancelled = "Cancelled."
	// NeverSent is the Source of the withdrawal of a notice that had ended before it could be sent.
	NeverSent = "whole"
	// Lead puts a withdrawal after the corrections that another desk has made meanwhile, each of which adds one to Seq.
	Lead = 1000
)

// Ending is the withdrawal of a relayed notice whose last Seq is given. replacedBy may be empty.
func Ending(topic string, lastSeq int64, reason, replacedBy string, now time.Time) call.Body {
	return call.Body{
		Topic: topic, Seq: max(now.UnixMilli(), lastSeq+Lead), Text: reason, NoticeKeys: call.NoticeKeys{ReplacedBy: replacedBy},
	}
}

// End encodes the answer that a notice with a Question has ended. Readers must not be told that an
// order is withdrawn when another has taken its place, so it is replaced if any of the words can do that.
func (n Notice) End(now time.Time) [][]byte {
	words := n.Question.Words
	if i := slices.IndexFunc(words, func(w Word) bool { return !w.Cancels && (w.Why != Untied || len(n.Beside) == 0) }); i >= 0 {
		ending := Ending(n.Topic, n.LastSeq, Replaced, words[i].Topic, now)
		ending.Follows = n.Question.again
		return [][]byte{Withdrawal(ending)}
	}
	return [][]byte{Withdrawal(Ending(n.Topic, n.LastSeq, cmp.Or(words[0].Reason, Cancelled), "", now))}
}

// Keep encodes the answer that a notice with a Question stands. The words stay beside it, and only others are asked about.
func (n Notice) Keep() (bodies [][]byte) {
	for i, line := range wrap(n.Question.topics) {
		bodies = append(bodies, Withdrawal(note(fmt.Sprint(n.Topic, keptMark, n.Question.ID, "-", i+1), line)))
	}
	return bodies
}
