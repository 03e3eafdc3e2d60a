package floodlight

import (
	"context"
	"errors"
	"iter"
	"math"
	"slices"
	"time"

	"floodlight.example/floodlight/internal/mesh/inbox"
	"floodlight.example/floodlight/internal/store"
)

// Cursor is a place in one node's history, which is in order of arrival. It is an unsigned number that
// grows, though not by ones. It stays good across restarts and when old messages are given up, and means
// nothing to another node.
// Any number is accepted: one past the end stands for the end.
type Cursor = inbox.Cursor

// The two ends of history.
const (
	Start Cursor = 0
	End   Cursor = math.MaxUint64
)

// MaxPage is the most messages in one page of history.
const MaxPage = 1000

// readStep is the most messages read in one hold of the lock, so that a viewer does not delay relaying.
const readStep = 64

// Entry is a message in history.
type Entry struct {
	Message
	// At is the cursor just before the message, and Next is the one just after it.
	At, Next Cursor
	// Arrived is what this node's clock said when it stored the message. It is zero before format version 2,
	// and for an own message that a restore or a crash has moved to the end of history.
	Arrived time.Time
	// Late says that the message came by catch-up, which goes from the newest to the oldest, and not as it was sent.
	// A message under the node's own key, or a former one, is Late unless it was sent from this very folder, and not from a copy of it.
	Late bool
	// GivenUp counts the messages between the cursor or entry before and this one that the node no longer
	// has, for want of room. It is zero when reading backwards.
	GivenUp int
	// Twin says that history has this id already, with another time. Only WithTwins gives such entries.
	Twin bool
}

func exportEntry(e store.Entry) Entry {
	return Entry{export(e.Message), e.At, e.Next, e.Arrived.UTC(), e.Late, e.GivenUp, e.Twin}
}

// Page is a stretch of history. If it has fewer entries than were asked for, there are no more for now.
type Page struct {
	Entries []Entry
	// Next is the cursor that asks for the following page, in the same direction.
	Next Cursor
	// GivenUp counts the messages between the last entry, or the cursor if there is none, and Next that the node
	// no longer has. No later entry counts them for a reader that goes on from Next. It is zero when reading backwards.
	GivenUp int
}

// History returns up to most messages from a cursor on, oldest first (MaxPage if most is zero or more
// than that). It shows only what is synced, never waits for news, and leaves the inbox as it is.
// It fails with ErrUnreadable rather than leave out what the disk has not given.
func (n *Node) History(from Cursor, most int) (Page, error) {
	return n.page(from, most, false, n.forwards())
}

// Newest is like History, but returns the messages before a cursor, the last to arrive first. Begin with End.
func (n *Node) Newest(before Cursor, most int) (Page, error) {
	return n.page(before, most, false, n.backwards())
}

// WithTwins is a node whose History and Newest also give twins. A send that is retried from a restored
// disk has its first id and another time, and nodes may get the two in either order. So a reader
// that orders messages by their times needs both.
type WithTwins struct{ *Node }

// History is that of the node, with twins.
func (n WithTwins) History(from Cursor, most int) (Page, error) {
	return n.page(from, most, true, n.forwards())
}

// Newest is that of the node, with twins.
func (n WithTwins) Newest(before Cursor, most int) (Page, error) {
	return n.page(before, most, true, n.backwards())
}

// Sift is like Newest, but leaves out most of the messages whose bodies are not wanted, which is several times faster.
// Entries are in no order, and there is more until Next is Start. wanted must not keep a body.
func (n WithTwins) Sift(before Cursor, most int, wanted func(body []byte) bool) (Page, error) {
	entries, from := n.store.Plain().Sift(before, max(most, 1), wanted)
	if from == before {
		return n.Newest(before, most)
	}
	page := Page{Next: from}
	for _, e := range entries {
		page.Entries = append(page.Entries, exportEntry(e))
	}
	return page, nil
}

// direction is the two ways to read history in one. The first needs no lock, and may give nothing.
type direction struct {
	plainly func(at Cursor, most int, twins bool) []store.Entry
	surely  func(at Cursor, most int, twins bool) store.Page
	past    func(store.Entry) Cursor
}

func (n *Node) forwards() direction {
	return direction{n.store.Plain().After, n.store.After, func(e store.Entry) Cursor { return e.Next }}
}

func (n *Node) backwards() direction {
	return direction{n.store.Plain().Before, func(at Cursor, most int, twins bool) (page store.Page) {
		page.Entries, page.Next = n.store.Before(at, most, twins)
		return page
	}, func(e store.Entry) Cursor { return e.At }}
}

func (n *Node) page(at Cursor, most int, twins bool, read direction) (Page, error) {
	if most <= 0 || most > MaxPage {
		most = MaxPage
	}
	page := Page{Next: at}
	for len(page.Entries) < most {
		want := min(most-len(page.Entries), readStep)
		step := store.Page{Entries: read.plainly(page.Next, most-len(page.Entries), twins)}
		if len(step.Entries) > 0 {
			want, step.Next = len(step.Entries), read.past(step.Entries[len(step.Entries)-1])
		} else if err := n.read(func() {
			step = read.surely(page.Next, want, twins)
			n.store.RenewPlain()
		}); err != nil {
			return Page{}, err
		}
		if len(step.Entries) >= readStep {
			page.Entries = slices.Grow(page.Entries, most-len(page.Entries))
		}
		for _, e := range step.Entries {
			page.Entries = append(page.Entries, exportEntry(e))
		}
		if page.Next, page.GivenUp = step.Next, step.GivenUp; len(step.Entries) < want {
			break
		}
	}
	return page, nil
}

// Wait returns nil once history has grown past the cursor. It may grow with no new message, since
// hand-overs are noted in it too.
func (n *Node) Wait(ctx context.Context, after Cursor) error {
	return n.await(ctx, func() bool {
		after = min(after, n.store.End())
		return n.store.End() > after
	})
}

// Follow yields history from a cursor on, and then each new message as it is synced. From End it yields
// only new ones. It stops with an error when ctx ends or the node closes, and outlasts ErrUnreadable.
//
// Nothing is queued for a follower: it reads the store at its own pace, so a slow one holds up nobody.
// It misses only what the node has given up meanwhile, and the next entry's GivenUp says so. To hear of
// that before another message comes, use Wait and History.
func (n *Node) Follow(ctx context.Context, from Cursor) iter.Seq2[Entry, error] {
	from = min(from, n.Status().End)
	return func(yield func(Entry, error) bool) {
		for at, untold := from, 0; ; {
			page, err := n.nextPage(ctx, at)
			if err != nil {
				yield(Entry{}, err)
				return
			}
			for _, entry := range page.Entries {
				if entry.GivenUp, untold = entry.GivenUp+untold, 0; !yield(entry, nil) {
					return
				}
			}
			at, untold = page.Next, untold+page.GivenUp
		}
	}
}

func (n *Node) nextPage(ctx context.Context, from Cursor) (Page, error) {
	for {
		if err := ctx.Err(); err != nil {
			return Page{}, err
		}
		if err := n.Wait(ctx, from); err != nil {
			return Page{}, err
		}
		page, err := n.History(from, readStep)
		if !errors.Is(err, ErrUnreadable) {
			return page, err
		}
		_ = pause(ctx) // the next turn sees its end
	}
}
