package notice

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
)

// How many words stand beside a notice. Fewer do of those that are in force, since they are listed anyway.
const mostWords, mostListedWords = 50, 3

// reading gives the notices of a board their texts, at one moment.
type reading struct {
	*Board
	status floodlight.Status
	nowS   int64
	alerts alerts
	doubts func() doubts
	posts  map[floodlight.Cursor]call.Post
	err    error
}

func (b *Board) reading(status floodlight.Status, now time.Time) *reading {
	if b.judged == nil {
		b.judged = new(judge(b.official))
	}
	r := &reading{Board: b, status: status, nowS: now.Unix(), alerts: *b.judged, posts: map[floodlight.Cursor]call.Post{}}
	r.doubts = sync.OnceValue(func() doubts { return findDoubts(r.alerts, b.official) })
	return r
}

// post fails if a message has not arrived, or the node has since found it damaged or given it up.
func (r *reading) post(p part) (call.Post, bool) {
	if p.tag == 0 {
		return call.Post{}, false
	} else if post, read := r.posts[p.at]; read {
		return post, true
	}
	page, err := r.history.History(p.at, 1)
	if r.err = cmp.Or(r.err, err); len(page.Entries) == 0 || page.Entries[0].ID.Tag() != p.tag {
		return call.Post{}, false
	}
	e := page.Entries[0]
	body := call.Parse(e.Body)
	r.posts[p.at] = call.Post{Body: body, Message: e.Message, Verified: r.trust.Of(e.Origin, body)}
	return r.posts[p.at], true
}

// text returns the first message of an edition that has arrived, with the text of them all.
func (r *reading) text(d edition) (first call.Post, missing int) {
	var texts []string
	for _, part := range d.parts {
		p, ok := r.post(part)
		if !ok {
			p.Text = Gap
			missing++
		} else if first.Topic == "" {
			first = p
		}
		texts = append(texts, p.Text)
	}
	first.Text = strings.Join(texts, "")
	return first, missing
}

func (r *reading) notice(s *said) Notice {
	n := Notice{Edition: s.text.seq, LastSeq: max(s.text.seq, s.withdrawal.seq), Heard: time.Unix(int64(max(s.when, 0)), 0).UTC()}
	if n.Post, n.Missing = r.text(s.text); n.Missing > 0 {
		if earlier, missing := r.text(s.earlier); missing == 0 {
			n.Earlier = earlier.Text
		}
	}
	if atS := r.outdatedS(s); atS != 0 {
		n.UntilS = atS
	} else if n.UntilS != 0 {
		n.BehindS, n.end = max(s.end.lagS, 0), s.end
	}
	n.Updated = n.Follows || s.firstSeq < s.text.seq
	if s.withdrawn() {
		withdrawal, _ := r.post(s.withdrawal.first())
		if n.Withdrawal = &withdrawal; n.Topic == "" {
			n.Post = withdrawal
		}
	}
	// The desk's clock may be far ahead, so it counts only if the node's is plainly behind.
	old := r.givenUp(s.when) && (r.givenUp(float64(n.Message.Sent.Unix())) || !r.givenUp(float64(r.nowS)))
	n.Partial = s.when <= r.forgotten || old && (!r.status.Identity.Equal(n.Message.Origin) || r.sharesOffice())
	if from := r.alerts.notices[s]; from != nil {
		r.addVerdict(&n, from)
	}
	n.EndUnsure = n.Withdrawal == nil && s.expired(r.nowS) && r.nowS <= n.end.latestS()
	return n
}

// givenUp reports whether the node may have given up an SOS of some date.
func (r *reading) givenUp(when float64) bool {
	return !r.status.SOSKeptSince.IsZero() && when < float64(r.status.SOSKeptSince.Unix())
}

// sharesOffice reports whether another key can withdraw the node's own notices.
func (r *reading) sharesOffice() bool {
	for k, name := range r.trust {
		if name == r.trust.Name(r.status.Identity) && key(k[:]) != key(r.status.Identity) {
			return true
		}
	}
	return false
}

// addVerdict adds what other alerts make of a relayed notice.
func (r *reading) addVerdict(n *Notice, from *relayed) {
	switch {
	case from.cancels():
		n.Cancels, n.Stray = true, !slices.ContainsFunc(from.alert.refers, (*alert).known)
	case from.endedBy != nil:
		by := r.word(doubt{relayed: from.endedBy.lead()})
		withdrawal := call.Body{Act: call.Withdraw, Topic: from.name, Text: cmp.Or(by.Reason, Cancelled)}
		if from.endedBy.calledOff() {
			withdrawal.Text = by.Text
		} else if !by.Cancels {
			withdrawal.Text, withdrawal.ReplacedBy = Replaced, from.endedBy.lead().name
		}
		by.Body, n.Hearsay = withdrawal, from.hearsay(r.status.Identity)
		if n.Withdrawal, n.Implied = &by.Post, true; n.Topic == "" {
			n.Post, n.LastSeq = by.Post, max(n.LastSeq, from.alert.SentS*1000)
		}
	case !from.withdrawn() && !from.expired(r.nowS):
		all := r.doubts().about(from, r.nowS)
		if open := r.doubts().open(from, all); len(open) > 0 {
			n.Question = &Question{Words: r.words(from, open), again: from.contested}
			for _, d := range open {
				n.Question.topics = append(n.Question.topics, d.name)
			}
			n.Question.ID = fmt.Sprintf("%.6x", sha256.Sum256(fmt.Append(nil, n.Question.topics)))
		}
		n.Beside = r.words(from, slices.DeleteFunc(all, func(d doubt) bool { return d.why == Untied }))
	}
}

func (r *reading) words(about *relayed, all []doubt) (words []Word) {
	listed := 0
	for _, d := range all {
		if r.stage(d.said) == inForce && d.why != Part {
			if listed++; listed > mostListedWords {
				continue
			}
		}
		w := r.word(d)
		w.Older = d.why == Unordered && d.alert.recorded && d.alert.SentS < about.alert.SentS
		if words = append(words, w); len(words) == mostWords {
			break
		}
	}
	return words
}

func (r *reading) word(d doubt) Word {
	w := Word{Why: d.why, Cancels: d.alert.Cancel}
	withdrawal, _ := r.post(d.withdrawal.first())
	if w.Post, _ = r.text(d.text); w.Topic == "" {
		if w.Post = withdrawal; w.Cancels && !d.alert.recorded {
			w.Text = unspelt
		}
	}
	if w.Cancels && withdrawal.Text != Cancelled {
		w.Reason = withdrawal.Text
	}
	return w
}
