// Package turn keeps the order of what one node says about a call or a notice.
//
// Readers order such words by the seq in their trailers, or else by their messages' times, which are whole seconds.
// So a word with no seq is dated after the node's last on its subject. Every reader, of any version, then finds it the
// later one, and it need not wait. Package calls has the format, and journal/design/first-dispatch.md the other options.
package turn

import (
	"bytes"
	"cmp"
	"maps"
	"strings"
	"time"

	json "github.com/go-json-experiment/json/v1"
)

// Mark is the byte between a body's text and its trailer.
const Mark = 0x1e

// mostAhead bounds how far a message is dated ahead of the clock.
const mostAhead = 10 * time.Minute

// MostLead is the most that one is ever ahead.
const MostLead = mostAhead + time.Second

type subject struct{ call, topic string }

// Word is what a body says of its turn. It is zero for one that is no reply or notice.
type Word struct {
	subject
	seq     int64
	station bool // it says that one is there
}

// Of reads a body.
func Of(body []byte) Word {
	var t struct {
		Floodlight       int
		Act, Call, Topic string
		Seq              int64
		Does             any
	}
	mark := bytes.LastIndexByte(body, Mark)
	if mark < 0 || json.Unmarshal(body[mark+1:], &t) != nil || t.Floodlight == 0 || t.Act == "" {
		return Word{}
	}
	return Word{subject{strings.ToLower(t.Call), t.Topic}, t.Seq, t.Does == "here"}
}

// ShowsClock reports whether readers take the word's date for its sender's clock. A notice's end goes by that clock,
// and a desk corrects the waits of a station's calls by it.
func (w Word) ShowsClock() bool { return w.topic != "" || w.station }

// Lead is how far ahead of its node's clock the word may have been dated.
func (w Word) Lead() time.Duration {
	if w.subject == (subject{}) || w.seq != 0 {
		return 0
	}
	return MostLead
}

// Keeper remembers a node's words until its clock has passed them. The zero Keeper is ready.
type Keeper struct {
	last  map[subject]int64 // in milliseconds
	swept int64             // the second in which that was last cleared of the past
}

// Date gives the time of a message that is sent now, in Unix seconds.
func (k *Keeper) Date(w Word, now time.Time) int64 {
	date := now.Unix()
	if w.subject == (subject{}) {
		return date
	}
	if k.swept != date {
		k.swept = date
		maps.DeleteFunc(k.last, func(_ subject, last int64) bool { return last < 1000*date || last > limit(now) })
	}
	if last, spoke := k.last[w.subject]; spoke && w.seq == 0 {
		date = max(date, last/1000+1)
	}
	k.Note(w, date, now)
	return date
}

// Note remembers a word that the node has sent with a date.
func (k *Keeper) Note(w Word, date int64, now time.Time) {
	if k.last == nil {
		k.last = map[subject]int64{}
	}
	if seq := cmp.Or(w.seq, 1000*date); w.subject != (subject{}) && seq <= limit(now) {
		k.last[w.subject] = max(k.last[w.subject], seq)
	}
}

func limit(now time.Time) int64 { return now.Add(mostAhead).UnixMilli() }
