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
	Words []heardWord       `json:"words"`          // in order of arrival
	Ended []string          `json:"ended,omitzero"` // the calls among those that need no more help
	Next  floodlight.Cursor `json:"next,string"`
	More  bool              `json:"more,omitzero"` // earlier ones are left out
}

type heardWord struct {
	Call     string `json:"call"`
	Code     string `json:"code"`
	Life     bool   `json:"life,omitzero"`
	Practice bool   `json:"practice,omitzero"`
	Post     *post  `json:"post"`
	Sent     string `json:"sent,omitzero"` // the crew, if it is an assignment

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
			if c.State != call.StateOpen {
				h.Ended = append(h.Ended, id.String())
			}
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
			words = append(words, heardWord{shown.ID, shown.Code, c.Danger == call.Life, c.Exercise != "", as, r.crewName(p), p.Cursor})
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
	done := ownWorkOn(&c)
	for i, reply := range c.Replies {
		if r.concernsDesk(&c, reply, done) {
			add(reply.Post, shown.Replies[i])
		}
	}
	for _, p := range c.Posts {
		if done.crossedBy(p) {
			add(p, r.post(p))
		}
	}
	return words
}

func (r reader) crewName(p call.Post) string {
	if p.Act != call.Assign {
		return ""
	}
	crew, _ := r.view.Crew(p.Crew, 0)
	return cmp.Or(crew.Name, p.Crew.String())
}

// ownWork is what this node's desk has done to a call.
type ownWork struct {
	any      bool              // other than to close it
	closed   floodlight.Cursor // the place of its close, if the call is closed, or else End
	assigned floodlight.Cursor // likewise of its first assignment, if the call is open
}

func ownWorkOn(c *index.Call) ownWork {
	w := ownWork{closed: floodlight.End, assigned: floodlight.End}
	for _, p := range c.Posts {
		switch {
		case !p.Own || p.Verified == "":
		case p.Act == call.Close && c.State == call.StateClosed:
			w.closed = p.Cursor
		case p.Act == call.Assign && c.State == call.StateOpen:
			w.any, w.assigned = true, min(w.assigned, p.Cursor)
		case p.Act != call.Close && p.Act != "":
			w.any = true
		}
	}
	if c.Exercise != "" {
		w.any, w.closed = false, floodlight.End
	}
	return w
}

// crossedBy reports whether another desk has sent a crew to a call that this one had closed or assigned, or has said of one that it had closed that a life is in danger.
func (w ownWork) crossedBy(p call.Post) bool {
	return p.Verified != "" && !p.Own &&
		(p.Act == call.Assign && p.Cursor > min(w.closed, w.assigned) || p.Act == call.Triage && p.Danger == call.Life && p.Cursor > w.closed)
}

// concernsDesk reports whether a reply has words for the desk, or changes where its crews should be.
func (r reader) concernsDesk(c *index.Call, p call.Reply, done ownWork) bool {
	// A catch-up brings all that was said on calls that ended long ago.
	current := c.State == call.StateOpen || p.Cursor > done.closed || r.view.Now().Sub(p.Message.Sent) < call.ClaimTime
	switch {
	case p.Verified != "" && p.Own:
		return false
	case p.Verified != "" && p.Reopen:
		return current && c.Exercise == ""
	case p.Verified != "" && p.Act != call.Note:
		return p.Act == call.Close && c.State == call.StateClosed && (done.any || current && c.Exercise == "" && slices.ContainsFunc(c.Posts, othersReopening))
	case p.ByCaller && p.Act != call.Note && c.Over() && c.SaidResolved == 0 && c.Coming+len(c.Assignments) > 0:
		return current
	}
	return p.Text != "" && current
}

// othersReopening is one that the desk is alerted to, so it must also hear of a close that ends the matter.
func othersReopening(p call.Post) bool { return p.Reopen && p.Verified != "" && !p.Own }
