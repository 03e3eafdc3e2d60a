package floodlight

import (
	"cmp"
	"maps"
	"time"

	"floodlight.example/floodlight/internal/mesh/message"
)

const (
	// mostAhead bounds the Seq or the date that a later word is put after.
	mostAhead = 10 * time.Minute
	// mostLead is the most that a message is ever dated ahead of the clock for that.
	mostLead = mostAhead + time.Second
)

// lead is how far ahead of its node's clock the word may have been dated.
func (w Word) lead() time.Duration {
	if w.Subject == "" || w.Seq != 0 {
		return 0
	}
	return mostLead
}

// turns remembers a node's words until its clock has passed them. journal/design/first-dispatch.md has the other options.
type turns struct {
	last  map[string]int64 // by subject, in milliseconds
	swept int64            // the second in which that was last cleared of the past
}

// date gives the time of a message that is sent now, in Unix seconds.
func (t *turns) date(w Word, now time.Time) int64 {
	date := now.Unix()
	if w.Subject == "" {
		return date
	}
	if t.swept != date {
		t.swept = date
		maps.DeleteFunc(t.last, func(_ string, last int64) bool { return last < 1000*date || last > lastTurn(now) })
	}
	if last, spoke := t.last[w.Subject]; spoke && w.Seq == 0 {
		date = max(date, last/1000+1)
	}
	t.note(w, date, now)
	return date
}

// note remembers a word that the node has sent with a date.
func (t *turns) note(w Word, date int64, now time.Time) {
	if t.last == nil {
		t.last = map[string]int64{}
	}
	if seq := cmp.Or(w.Seq, 1000*date); w.Subject != "" && seq <= lastTurn(now) {
		t.last[w.Subject] = max(t.last[w.Subject], seq)
	}
}

func lastTurn(now time.Time) int64 { return now.Add(mostAhead).UnixMilli() }

// recallTurns notes the words of earlier runs that the clock may have yet to pass, so that new ones are dated after them.
func (n *Node) recallTurns() {
	now := n.clock()
	n.store.LatestOwn(func(m *message.Message) {
		date := int64(m.Key.UnixSeconds())
		if n.dates.latest = max(n.dates.latest, date); date >= now.Add(-mostLead).Unix() {
			n.turns.note(n.wordOf(m.Body()), date, now)
		}
	})
}
