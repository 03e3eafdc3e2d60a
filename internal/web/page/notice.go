package page

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/act"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/notice"
)

// asked ends the version of a list that has the desk's questions.
const asked = "-asked"

type shownNotice struct {
	*post
	Topic     string `json:"topic"` // with its office's name, so the same in every edition
	Edition   string `json:"edition,omitempty"`
	Same      bool   `json:"same,omitempty"` // the page has it, so all but its topic is left out
	Updated   bool   `json:"updated,omitempty"`
	UntilS    int64  `json:"until_s,omitempty"`
	BehindS   int64  `json:"behind_s,omitzero"`
	EndUnsure bool   `json:"end_unsure,omitzero"`
	Missing   int    `json:"missing,omitempty"`
	Withdrawn bool   `json:"withdrawn,omitempty"`
	Reason    string `json:"reason,omitempty"`  // for withdrawing it
	Declares  bool   `json:"declares,omitzero"` // an exercise

	Outlines [][]call.Position `json:"outlines,omitempty"` // for those who have the county's map
	Stray    bool              `json:"stray,omitempty"`
	Beside   []shownWord       `json:"beside,omitempty"`
	Question *shownQuestion    `json:"question,omitempty"` // if the reader speaks for its office
}

type shownWord struct {
	*post
	Topic   string     `json:"topic"`
	Why     notice.Why `json:"why"`
	Cancels bool       `json:"cancels,omitempty"`
	Reason  string     `json:"reason,omitempty"`
	Older   bool       `json:"older,omitempty"`
}

type shownQuestion struct {
	Topic string      `json:"topic"`
	ID    string      `json:"id"`
	Words []shownWord `json:"words"`
}

// notices returns nil if the page has this version. It also keeps what it has while the disk cannot be read.
func (r reader) notices(board *notice.Board, status floodlight.Status) (all []shownNotice, version string) {
	list, err := board.List(status, time.Now())
	var office string
	if slices.Contains(r.devices, "") {
		office = board.Office(status.Identity)
	}
	if version = list.Version; office != "" && list.Asks {
		version += asked
	}
	if version == r.noticesDigest || err != nil && r.noticesDigest != "" {
		return nil, r.noticesDigest
	}
	all = []shownNotice{}
	for i, n := range list.First(mostEnded) {
		if list.Unchanged(i, strings.TrimSuffix(r.noticesDigest, asked)) {
			all = append(all, shownNotice{Topic: topicOf(n), Same: true})
		} else {
			all = append(all, r.notice(n, office))
		}
	}
	return all, version
}

func topicOf(n notice.Notice) string { return n.Verified + " " + n.Topic }

func (r reader) word(w notice.Word) shownWord {
	return shownWord{r.post(w.Post), w.Topic, w.Why, w.Cancels, w.Reason, w.Older}
}

func (r reader) notice(n notice.Notice, office string) shownNotice {
	p := r.post(n.Post)
	p.Partial = n.Partial
	got := shownNotice{
		post: p, Topic: topicOf(n), Updated: n.Updated, UntilS: n.UntilS, BehindS: n.BehindS, EndUnsure: n.EndUnsure, Missing: n.Missing,
		Edition: fmt.Sprintf("%s %s %d", p.Fingerprint, n.Topic, n.Edition+1), // as browsers have stored it
		Stray:   n.Stray, Beside: convert(n.Beside, r.word), Declares: strings.HasPrefix(n.Topic, act.ExerciseTopic),
	}
	if n.BehindS > 0 { // she may have put it away as expired, before the node knew the desk's clock
		got.Edition += " moved"
	}
	if q := n.Question; q != nil && n.Verified == office {
		got.Question = &shownQuestion{n.Topic, q.ID, convert(q.Words, r.word)}
	}
	if r.seesAll() {
		got.Outlines = n.Outlines()
	}
	if n.Withdrawal != nil {
		got.Withdrawn, got.Reason = true, n.Withdrawal.Text
	}
	return got
}
