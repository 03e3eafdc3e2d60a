package rescue

import (
	"cmp"
	"context"
	"time"

	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/desk"
	"floodlight.example/floodlight/internal/dispatch/index"
	"floodlight.example/floodlight/internal/dispatch/talk"
	"floodlight.example/floodlight/internal/web/api/schema"
)

type (
	// Thread is what the desks and one station or crew have said to each other.
	Thread = talk.Thread
	// ThreadID is the ID of a Thread, and the Thread of a station or a crew on the Desk. Zero stands for the node's own.
	ThreadID = call.Crew
	// ThreadLine is one text in a thread, with its receipts.
	ThreadLine = talk.Line
	// LineID is the ID of one.
	LineID = talk.LineID
	// Saying is a new line's Text, and whether it goes Open.
	Saying = talk.Draft
	// Log is the lines of a node's threads, the earliest first.
	Log = schema.Log
)

// ErrCannotSeal says that nothing was sent, and that the line can be sent Open.
var ErrCannotSeal = talk.ErrCannotSeal

// Threads lists all of them at a desk, and elsewhere the node's own. Each has only its latest unread lines.
func (n *Node) Threads(ctx context.Context) (all []Thread, err error) {
	err = n.station.Index.ReadCrews(ctx, func(v *index.View) { all = talk.NewReader(v, "").Threads() })
	return all, err
}

// Thread returns one with up to most lines, the latest first.
func (n *Node) Thread(ctx context.Context, id ThreadID, most int) (t Thread, err error) {
	readErr := n.station.Index.ReadCrews(ctx, func(v *index.View) { t, err = talk.NewReader(v, "").Thread(id, most) })
	return t, cmp.Or(readErr, err)
}

// Say adds a line to a thread. The key is as for Send.
func (n *Node) Say(ctx context.Context, id ThreadID, s Saying, idempotencyKey string) (LineID, error) {
	sent, err := n.station.Talk.Say(ctx, "", id, s, idempotencyKey)
	return sent.ID, err
}

// MarkRead tells the other side that a person has seen some lines. It is safe to repeat.
func (n *Node) MarkRead(ctx context.Context, id ThreadID, lines ...LineID) error {
	return n.station.Talk.MarkRead(ctx, "", id, lines)
}

// Log returns the lines of a period. A zero time sets no limit.
func (n *Node) Log(ctx context.Context, since, until time.Time) (log Log, err error) {
	err = n.station.Index.ReadAll(ctx, func(v *index.View) { log = desk.Log(v, since, until) })
	return log, err
}

// SetOccupancy says how many people the station has inside, or with nil that nobody knows.
func (n *Node) SetOccupancy(ctx context.Context, people *int) error {
	return n.station.Herald.Count(ctx, people)
}
