package mobile

import (
	"cmp"
	"context"
	"time"

	"floodlight.example/floodlight/internal/dispatch/index"
	"floodlight.example/floodlight/internal/dispatch/talk"
)

// Line is one text in a thread.
type Line struct {
	ID, From, To, Text string
	FromDesk           bool
	// Open says that anyone can read it, and Locked that this node cannot.
	Open, Locked bool
	// Sent is when it was, Received when the other side's node had it, and Read when a person there did: in Unix seconds, or zero.
	Sent, Received, Read int64
}

// Thread is what the desks and one station or crew have said to each other.
type Thread struct {
	ID, Name, Role string
	// Unread counts the other side's lines that nobody on this side has read.
	Unread int
	// Seals says that a new line can be sealed, and More that there are earlier lines.
	Seals, More bool

	lines []*Line
}

// Size is how many lines it has.
func (t *Thread) Size() int { return len(t.lines) }

// Get returns one, counting from the latest at zero.
func (t *Thread) Get(i int) *Line { return at(t.lines, i) }

func newThread(t talk.Thread) *Thread {
	unix := func(when time.Time) int64 { return max(when.Unix(), 0) }
	doc := &Thread{ID: t.ID.String(), Name: t.Name, Role: string(t.Role), Unread: t.Unread, Seals: t.Seals, More: t.More}
	for _, l := range t.Lines {
		doc.lines = append(doc.lines, &Line{l.ID.String(), l.From, l.To, l.Text, l.FromDesk, l.Open, l.Locked, unix(l.Sent), unix(l.Received), unix(l.Read)})
	}
	return doc
}

// Threads is a list of them.
type Threads struct{ threads []*Thread }

// Size is how many there are.
func (t *Threads) Size() int { return len(t.threads) }

// Get returns one, counting from zero.
func (t *Threads) Get(i int) *Thread { return at(t.threads, i) }

// Threads lists all of them at a desk, and elsewhere the node's own. Each has only its latest unread lines.
func (n *Node) Threads() (all *Threads, err error) {
	err = n.read(func(v *index.View) {
		all = new(Threads)
		for _, t := range talk.NewReader(v, "").Threads() {
			all.threads = append(all.threads, newThread(t))
		}
	})
	return all, err
}

// Thread returns one with up to most lines. An empty id stands for the node's own, here and below.
func (n *Node) Thread(id string, most int) (*Thread, error) {
	parsed, err := talk.ParseID(id)
	if err != nil {
		return nil, coded(err)
	}
	var t talk.Thread
	readErr := n.read(func(v *index.View) { t, err = talk.NewReader(v, "").Thread(parsed, most) })
	if err = cmp.Or(readErr, coded(err)); err != nil {
		return nil, err
	}
	return newThread(t), nil
}

// Say adds a line to a thread, and returns its id. The key is as for Send. It fails with "cannot_seal" if the line can only go open.
func (n *Node) Say(thread, text string, open bool, idempotencyKey string) (Result, error) {
	id, err := talk.ParseID(thread)
	if err != nil {
		return noText, coded(err)
	}
	sent, err := n.station.Talk.Say(context.Background(), "", id, talk.Draft{Text: text, Open: open}, idempotencyKey)
	if err != nil {
		return noText, coded(err)
	}
	return textOf(sent.ID.String()), nil
}

// MarkRead tells the other side that a person has seen a line. It is safe to repeat.
func (n *Node) MarkRead(thread, line string) error {
	var seen talk.LineID
	id, err := talk.ParseID(thread)
	if err = cmp.Or(err, seen.UnmarshalText([]byte(line))); err == nil {
		err = n.station.Talk.MarkRead(context.Background(), "", id, []talk.LineID{seen})
	}
	return coded(err)
}
