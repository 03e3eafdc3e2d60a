package mobile

import (
	"context"
	"encoding/hex"
	"errors"
	"time"

	"floodlight.example/floodlight"
)

// The cursors at the two ends of history.
const (
	Start int64 = 0
	End   int64 = -1
)

// Message is a message whose signature has been checked.
type Message struct {
	ID, Kind string
	// Origin is the identity of the node that sent it.
	Origin string
	// Sent is by the origin's clock, which may be years wrong.
	Sent int64
	Body []byte
	// At is the cursor just before the message, and Next the one just after it. Only history sets them.
	At, Next int64
	// Late says that it came by catch-up, and GivenUp counts the messages just before it that the node no longer
	// has, for want of room. Only history sets them.
	Late    bool
	GivenUp int
}

func newMessage(m floodlight.Message) *Message {
	return &Message{ID: m.ID.String(), Kind: m.Kind.String(), Origin: hex.EncodeToString(m.Origin), Sent: m.Sent.Unix(), Body: m.Body}
}

// Page is a stretch of history.
type Page struct {
	// Next asks for the following page, in the same direction.
	Next int64
	// GivenUp counts the messages between the last of these and Next that the node no longer has.
	GivenUp  int
	messages []*Message
}

// Size is how many messages the page has. If that is fewer than were asked for, there are no more for now.
func (p *Page) Size() int { return len(p.messages) }

// Get returns a message, counting from zero.
func (p *Page) Get(i int) *Message { return at(p.messages, i) }

// History returns up to most messages, and at most 1,000, from a cursor on, in order of arrival.
func (n *Node) History(from int64, most int) (*Page, error) {
	return newPage(n.node.History(floodlight.Cursor(from), most))
}

// Latest returns the most recent messages, newest first. It places those that came late by when they were sent.
func (n *Node) Latest(most int) (*Page, error) { return newPage(n.node.Latest(most)) }

// Newest is like History, but returns the messages before a cursor, the last to arrive first. Begin with End.
func (n *Node) Newest(before int64, most int) (*Page, error) {
	return newPage(n.node.Newest(floodlight.Cursor(before), most))
}

func newPage(page floodlight.Page, err error) (*Page, error) {
	if err != nil {
		return nil, coded(err)
	}
	p := &Page{Next: int64(page.Next), GivenUp: page.GivenUp}
	for _, e := range page.Entries {
		m := newMessage(e.Message)
		m.At, m.Next, m.Late, m.GivenUp = int64(e.At), int64(e.Next), e.Late, e.GivenUp
		p.messages = append(p.messages, m)
	}
	return p, nil
}

func within(waitMillis int64) (context.Context, context.CancelFunc) {
	const day = 24 * 60 * 60 * 1000
	return context.WithTimeout(context.Background(), time.Duration(min(waitMillis, day))*time.Millisecond)
}

// AwaitNews waits until history has grown past a cursor or the time is up, and returns the end of history.
// Use it to know when to read history, calls or notices again.
func (n *Node) AwaitNews(after, waitMillis int64) (int64, error) {
	ctx, cancel := within(waitMillis)
	defer cancel()
	if err := n.node.Wait(ctx, floodlight.Cursor(after)); err != nil && !errors.Is(err, context.DeadlineExceeded) {
		return 0, coded(err)
	}
	end := n.node.Status().End
	if end == floodlight.Start { // as a node says too that has been closed meanwhile
		if _, err := n.node.History(end, 1); errors.Is(err, floodlight.ErrClosed) {
			return 0, coded(err)
		}
	}
	return int64(end), nil
}

// Passed reports whether a message that was sent here is on a neighbour's disk. That is not delivery.
func (n *Node) Passed(m *Message) bool {
	if m == nil {
		return false
	}
	id, idErr := floodlight.ParseID(m.ID)
	kind, kindErr := floodlight.ParseKind(m.Kind)
	return errors.Join(idErr, kindErr) == nil && n.node.Passed(floodlight.Message{ID: id, Kind: kind, Sent: time.Unix(m.Sent, 0)})
}

// Batch is one hand-over of the inbox. It may have no messages.
type Batch struct {
	// Receipt is what to show next time. Store it in one step with the messages.
	Receipt string
	// SkippedFrom differs from SkippedTo if a crash kept a batch from the app. That batch is not handed
	// over again, but History has it between these cursors.
	SkippedFrom, SkippedTo int64
	// GivenUp counts the messages that the node gave up for want of room before the app came for them.
	GivenUp int
	// MaybeGivenUp counts more of those, which the app may or may not have, after a Resume at a node that has forgotten their ids.
	MaybeGivenUp int
	messages     []*Message
}

// Size is how many messages the batch has.
func (b *Batch) Size() int { return len(b.messages) }

// Get returns a message, counting from zero.
func (b *Batch) Get(i int) *Message { return at(b.messages, i) }

// Take hands over up to 256 messages that have never been handed over, and waits up to waitMillis if there
// are none. receipt is that of the last batch that the app kept, or empty the first time.
// If it fails with "unknown_receipt", call Resume.
func (n *Node) Take(receipt string, waitMillis int64) (*Batch, error) {
	shown, err := floodlight.ParseReceipt(receipt)
	if err != nil {
		return nil, malformed(err)
	}
	ctx, cancel := within(waitMillis)
	defer cancel()
	batch, err := n.node.Take(ctx, shown, 0)
	if errors.Is(err, context.DeadlineExceeded) {
		batch, err = n.node.Poll(context.Background(), shown, 0)
	}
	if err != nil {
		return nil, coded(err)
	}
	b := &Batch{Receipt: batch.Receipt.String(), SkippedFrom: int64(batch.Skipped.From), SkippedTo: int64(batch.Skipped.To)}
	b.GivenUp, b.MaybeGivenUp = batch.GivenUp, batch.MaybeGivenUp
	for _, m := range batch.Messages {
		b.messages = append(b.messages, newMessage(m))
	}
	return b, nil
}

// IDList gathers ids for Resume, on one thread.
type IDList struct{ ids []floodlight.ID }

// NewIDList makes an empty list.
func NewIDList() *IDList { return new(IDList) }

// Add adds one id.
func (l *IDList) Add(id string) error {
	parsed, err := floodlight.ParseID(id)
	if err != nil {
		return malformed(err)
	}
	l.ids = append(l.ids, parsed)
	return nil
}

// Resume reopens the inbox after the folder was restored, wiped or damaged. have is every id that the app has
// been handed, and none of them comes again. It returns the receipt to show next.
func (n *Node) Resume(refusedReceipt string, have *IDList) (Result, error) {
	refused, err := floodlight.ParseReceipt(refusedReceipt)
	if err == nil && have == nil {
		err = errors.New("a resume needs an IDList, even an empty one")
	}
	if err != nil {
		return noText, malformed(err)
	}
	receipt, err := n.node.Resume(context.Background(), refused, have.ids)
	return textOf(receipt.String()), coded(err)
}
