package page

import (
	"cmp"
	"slices"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
)

// One answer has at most so many words, about so many calls.
const mostHeard, mostHeardOf = 1000, 500

// heard is what others have said on calls since a place in history, for the desk's alerts.
type heard struct {
	Words []heardWord       `json:"words"` // in order of arrival
	Next  floodlight.Cursor `json:"next,string"`
	More  bool              `json:"more,omitzero"` // earlier ones are left out
}

type heardWord struct {
	Call     string `json:"call"`
	Code     string `json:"code"`
	Life     bool   `json:"life,omitzero"`
	Practice bool   `json:"practice,omitzero"`
	Post     *post  `json:"post"`

	at floodlight.Cursor
}

// heard gives nil if it was not asked for, or cannot be told yet. The screen then asks again from the same place.
func (r reader) heard() *heard {
	if r.heardSince == nil || !r.seesAll() || r.view.Reading() {
		return nil
	}
	since := r.view.Since(*r.heardSince, mostHeardOf)
	h := &heard{Words: []heardWord{}, Next: since.Next, More: since.More}
	for id := range since.Calls {
		if c, held := r.view.Call(id, mostHeard); held {
			h.Words = append(h.Words, r.wordsOn(c, since.From)...)
		}
	}
	slices.SortFunc(h.Words, func(a, b heardWord) int { return cmp.Compare(a.at, b.at) })
	if extra := len(h.Words) - mostHeard; extra > 0 {
		h.Words, h.More = h.Words[extra:], true
	}
	return h
}

func (r reader) wordsOn(c index.Call, from floodlight.Cursor) (words []heardWord) {
	shown := r.call(c)
	add := func(p call.Post, as *post) {
		if own := r.owns(p) && p.Device != ""; p.Cursor >= from && !own {
			words = append(words, heardWord{shown.ID, shown.Code, c.Danger == call.Life, c.Exercise != "", as, p.Cursor})
		}
	}
	if c.State == call.StateOpen {
		if !c.StandIn {
			add(c.First, shown.post)
		}
		for i, update := range c.Updates {
			add(update, shown.Updates[i])
		}
	}
	for i, reply := range c.Replies {
		if r.concernsDesk(&c, reply.Post) {
			add(reply.Post, shown.Replies[i])
		}
	}
	return words
}

// concernsDesk reports whether a reply has words for the desk, or is another desk's close of a call that this one has worked on.
func (r reader) concernsDesk(c *index.Call, p call.Post) bool {
	switch {
	case p.Verified != "" && p.Own:
		return false
	case p.Verified != "" && p.Act != call.Note:
		return p.Act == call.Close && c.State == call.StateClosed && c.Exercise == "" &&
			slices.ContainsFunc(c.Posts, func(own call.Post) bool { return own.Own && own.Act.Directs() })
	}
	// A catch-up brings all that was said on calls that ended long ago.
	return p.Text != "" && (c.State == call.StateOpen || r.view.Now().Sub(p.Message.Sent) < call.ClaimTime)
}
