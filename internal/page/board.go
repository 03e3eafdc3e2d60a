package page

import (
	"slices"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/calls"
)

const (
	mostReplies = 6 // shown under one call; the rest are counted
	mostPinned  = 3 // of this phone's own calls, and of those that it has answered
)

// board is everything on the screen. Its size does not depend on the length of history.
// assets/node.js declares the same shapes.
type board struct {
	Fingerprint string `json:"fingerprint"`
	Links       int    `json:"links"`
	CatchingUp  bool   `json:"catching_up"`
	Missing     int    `json:"missing"`
	MeshFull    bool   `json:"mesh_full"`
	DiskFull    bool   `json:"disk_full"`

	Reading bool `json:"reading"` // the lists are still growing from history
	Cut     bool `json:"cut"`     // the earliest calls are left out

	PageSize int     `json:"page_size"`
	Open     int     `json:"open"`
	Closed   int     `json:"closed"`
	Calls    []*call `json:"calls"`
	MyCalls  []*call `json:"my_calls"` // sent or answered from here, and still open
	Shown    []*call `json:"shown"`    // on the screen, and no longer among Calls

	StatusCount int     `json:"status_count"`
	Statuses    []*post `json:"statuses"`
	MyStatus    []*post `json:"my_status"`
}

// post is one message.
type post struct {
	calls.Body
	ID          string `json:"id"`
	Fingerprint string `json:"fingerprint"`
	SentS       int64  `json:"sent_s"`
	Mine        bool   `json:"mine,omitempty"`
	Passed      bool   `json:"passed,omitempty"` // it is mine, and a neighbour is known to have it
	Way         *way   `json:"way,omitempty"`
}

// way leads from the reader to a sender.
type way struct {
	Metres  float64 `json:"metres"`
	Degrees float64 `json:"degrees"`
}

type call struct {
	*post
	State        calls.State `json:"state"`
	Coming       int         `json:"coming"`
	SaidResolved int         `json:"said_resolved"`
	Replies      []*post     `json:"replies"`
}

// reader turns the index's references back into messages.
type reader struct {
	node  Node
	index *index
	here  *calls.Position
}

func newBoard(node Node, status floodlight.Status, x *index, req request) *board {
	r := reader{node, x, req.here}
	query := calls.Query{Order: req.order, Skip: req.skipCalls, Most: pageSize}
	if req.here != nil {
		query.From = *req.here
	}
	list := x.fold.List(query)
	statuses := x.statuses[:max(0, len(x.statuses)-req.skipStatus)]
	statuses = slices.Clone(statuses[max(0, len(statuses)-pageSize):])
	slices.Reverse(statuses)
	return &board{
		Fingerprint: status.Fingerprint,
		Links:       len(status.Links),
		CatchingUp:  status.CatchingUp,
		Missing:     status.Missing,
		MeshFull:    status.MeshFull,
		DiskFull:    status.DiskFull,
		Reading:     x.reading(),
		Cut:         x.cut,
		PageSize:    pageSize,
		Open:        list.Open,
		Closed:      list.Closed,
		Calls:       r.calls(list.IDs),
		MyCalls:     r.calls(x.fold.Involving(x.me, mostPinned)),
		Shown:       r.calls(slices.DeleteFunc(req.shown, func(id floodlight.ID) bool { return slices.Contains(list.IDs, id) })),
		StatusCount: len(x.statuses),
		Statuses:    r.posts(statuses),
		MyStatus:    r.posts(x.myStatus),
	}
}

func (r reader) calls(ids []floodlight.ID) []*call {
	all := []*call{}
	for _, id := range ids {
		c, held := r.index.fold.Call(id, mostReplies)
		if !held {
			continue
		}
		for _, p := range r.posts([]floodlight.Cursor{floodlight.Cursor(c.Ref)}) {
			all = append(all, &call{p, c.State, c.Coming, c.SaidResolved, r.posts(r.replies(c))})
		}
	}
	return all
}

// replies always includes the reader's own, which a crowd of others could push out.
func (r reader) replies(c calls.Call) []floodlight.Cursor {
	var places []floodlight.Cursor
	for _, reply := range c.Replies {
		places = append(places, floodlight.Cursor(reply.Ref))
	}
	for _, act := range []calls.Act{calls.OnMyWay, calls.Resolved} {
		if ref, said := r.index.fold.Said(c.ID, r.index.me, act); said && !slices.Contains(places, floodlight.Cursor(ref)) {
			places = append(places, floodlight.Cursor(ref))
		}
	}
	return places
}

// posts leaves out any record that has been damaged since the index read it. The node fetches it again.
func (r reader) posts(places []floodlight.Cursor) []*post {
	all := []*post{}
	for _, at := range places {
		if page, err := r.node.History(at, 1); err == nil && len(page.Entries) == 1 && page.Entries[0].At == at {
			all = append(all, r.post(page.Entries[0].Message))
		}
	}
	return all
}

func (r reader) post(m floodlight.Message) *post {
	p := &post{
		Body:        calls.Parse(m.Body),
		ID:          m.ID.String(),
		Fingerprint: floodlight.Fingerprint(m.Origin),
		SentS:       m.Sent.Unix(),
		Mine:        r.index.me.Equal(m.Origin),
	}
	p.Passed = p.Mine && r.node.Passed(m)
	if r.here != nil && p.At != nil {
		metres, degrees := r.here.Toward(*p.At)
		p.Way = &way{metres, degrees}
	}
	return p
}
