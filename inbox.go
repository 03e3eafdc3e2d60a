package floodlight

import (
	"context"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"time"

	"floodlight.example/floodlight/internal/mesh/idset"
	"floodlight.example/floodlight/internal/mesh/inbox"
)

// MaxBatch is the most messages in one hand-over, and so the most that a crash can skip.
const MaxBatch = inbox.MaxBatch

// Receipt is the unguessable token of one hand-over. The zero Receipt means that the application has
// never had one. As text it is 32 hex digits, or empty if it is zero.
type Receipt [16]byte

// NewReceipt makes up a first receipt for a new application that wants all of history, even from a
// folder that has served another. No node knows it, so it leads to Resume.
func NewReceipt() (r Receipt) {
	_, _ = rand.Read(r[:]) // it never fails
	return r
}

func (r Receipt) String() string {
	if r == (Receipt{}) {
		return ""
	}
	return hex.EncodeToString(r[:])
}

// ParseReceipt reads what String writes.
func ParseReceipt(text string) (Receipt, error) {
	if text == "" {
		return Receipt{}, nil
	}
	raw, err := hex.DecodeString(text)
	if err != nil || len(raw) != len(Receipt{}) {
		return Receipt{}, fmt.Errorf("a receipt is 32 hex digits, not %.40q", text)
	}
	return Receipt(raw), nil
}

// MarshalText implements encoding.TextMarshaler.
func (r Receipt) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (r *Receipt) UnmarshalText(text []byte) (err error) {
	*r, err = ParseReceipt(string(text))
	return err
}

// Gap is the stretch of history from From up to, but not including, To.
type Gap struct{ From, To Cursor }

// Empty reports whether the gap holds nothing.
func (g Gap) Empty() bool { return g.From == g.To }

// Batch is one hand-over.
type Batch struct {
	// Messages are in order of arrival, and include the node's own.
	Messages []Message
	// Receipt is what to show next time. Keep it together with the messages.
	Receipt Receipt
	// Skipped was handed over after the receipt shown, so a crash kept it from the application.
	// It is never handed over again, but History has it.
	Skipped Gap
	// GivenUp counts the messages, since the batch before, that the node gave up for want of room before the
	// application came for them. They are in neither the inbox nor history, though a later batch may have those that
	// a full disk has cost, once they have been fetched again. It also counts those that are only in
	// history, since the node has forgotten whether it handed them over.
	GivenUp int
	// MaybeGivenUp counts more messages that the node gave up, which the application may or may not have. It is zero
	// except after a Resume at a node that has forgotten their ids.
	MaybeGivenUp int
}

// Inbox is a node's at-most-once inbox. A *Node is one.
type Inbox interface {
	Take(ctx context.Context, shown Receipt, most int) (Batch, error)
	Resume(ctx context.Context, refused Receipt, have []ID) (Receipt, error)
}

// Take waits for messages that have never been handed over, and hands over up to most of them (MaxBatch
// if most is zero or more than that). shown is the receipt of the last batch that the application kept.
//
// Take returns either a batch or an error. If ctx ends while a batch is being synced, Take waits for
// that sync and returns the batch, so cancelling loses nothing.
func (n *Node) Take(ctx context.Context, shown Receipt, most int) (Batch, error) {
	return n.handOver(ctx, func(k *inbox.Keeper) error {
		_, err := k.Take(inbox.Receipt(shown), batchSize(most))
		return err
	})
}

// Poll is like Take, but waits only for the disk. If there is nothing to hand over, the batch has no
// messages, and its receipt is the one shown unless it reports a lost batch or messages given up. It fails with
// ErrUnreadable where Take would wait for the disk to give what is next.
func (n *Node) Poll(ctx context.Context, shown Receipt, most int) (Batch, error) {
	batch, err := n.handOver(ctx, func(k *inbox.Keeper) error {
		skipped, err := k.Take(inbox.Receipt(shown), batchSize(most))
		if err != nil {
			return err
		}
		if k.Hurry(); !Gap(skipped).Empty() {
			return nil // only a new receipt lets the application say that it has heard of the gap
		}
		nothing := false
		look := func() {
			next, end := n.store.Unhanded(1, nil)
			nothing = len(next) == 0 && n.store.Missed(end) == 0
		}
		if n.store.Try(look) == nil && nothing && k.CancelTake() {
			return inbox.ErrNothingNew
		}
		return nil
	})
	if errors.Is(err, inbox.ErrNothingNew) {
		return Batch{Receipt: shown}, nil
	}
	return batch, err
}

func batchSize(most int) int {
	if most <= 0 {
		return MaxBatch
	}
	return most
}

// Resume follows ErrUnknownReceipt. have is every id that the application has been handed. None of
// them is handed over again, whether or not the node holds it yet. The receipt opens the inbox.
//
// refused is the receipt that the node did not know. The application is then handed all of history
// that it lacks. With zero, the inbox goes on from where it was.
//
// A full node first gives up old messages to make room for the list. It fails with ErrDiskFull, and changes
// nothing, if the list needs over a quarter of its limit.
func (n *Node) Resume(ctx context.Context, refused Receipt, have []ID) (Receipt, error) {
	return n.ResumeParts(ctx, refused, []func() ([]ID, error){func() ([]ID, error) { return have, nil }})
}

// ResumeParts is Resume for a list that is too long for memory. Each part may be asked for several times,
// and need be valid only until the next is.
func (n *Node) ResumeParts(ctx context.Context, refused Receipt, have []func() ([]ID, error)) (Receipt, error) {
	batch, err := n.handOver(ctx, func(k *inbox.Keeper) error {
		return k.ResumeBy(inbox.Receipt(refused), func(afresh bool) error { return n.store.ExcludeParts(have, afresh, n.beside) })
	})
	return batch.Receipt, err
}

type handed struct {
	batch Batch
	err   error
}

func (n *Node) handOver(ctx context.Context, begin func(*inbox.Keeper) error) (batch Batch, err error) {
	err = n.withRoom(ctx, func() (err error) {
		batch, err = n.tryHandOver(ctx, begin)
		return err
	})
	return batch, err
}

func (n *Node) tryHandOver(ctx context.Context, begin func(*inbox.Keeper) error) (Batch, error) {
	if err := ctx.Err(); err != nil {
		return Batch{}, err
	}
	answer := make(chan handed, 1)
	err := n.call(func() error {
		if err := begin(n.core.Inbox()); err != nil {
			return err
		}
		n.taker = answer
		return nil
	})
	if err != nil {
		return Batch{}, err
	}
	var got handed
	select {
	case got = <-answer:
	case <-ctx.Done():
		n.mu.Lock()
		if n.taker == answer {
			n.cancelTake(ctx.Err())
		}
		n.mu.Unlock()
		got = <-answer
	}
	return got.batch, got.err
}

// cancelTake answers a waiting Take with err, unless its batch is already on the way.
func (n *Node) cancelTake(err error) {
	if n.core.Inbox().CancelTake() {
		host{n}.Handed(inbox.Batch{}, err)
	}
}

// Consumer is an application, as Consume sees it.
type Consumer struct {
	// Receipt is the last one that Keep stored, or at the first start zero or a NewReceipt.
	Receipt Receipt
	// Keep stores a batch's messages and its receipt, in one step that a crash cannot split.
	// A batch may have no messages.
	Keep func(Batch) error
	// Have lists the id of every message that Keep has ever stored. It is called only for a receipt that
	// the node does not know: a NewReceipt, or one from before its folder was restored, wiped or damaged.
	Have func() ([]ID, error)
}

// Consume hands batches to c until ctx ends or something fails, and returns the cause. It shows each
// receipt, and resumes when the node does not know one.
//
// If the node has no room for all that Have lists, Consume leaves out the repeats itself. Keep then gets
// receipts that no node knows, so that the next start does the same.
func Consume(ctx context.Context, inbox Inbox, c Consumer) error {
	if c.Keep == nil || c.Have == nil {
		return errors.New("a Consumer needs both Keep and Have")
	}
	var sieve idset.Set
	for {
		batch, err := lostFirstBatch(ctx, inbox, c.Receipt)
		if batch.Receipt == (Receipt{}) && (err == nil || errors.Is(err, ErrUnreadable)) {
			batch, err = inbox.Take(ctx, c.Receipt, MaxBatch)
		}
		if errors.Is(err, ErrUnknownReceipt) {
			var have []ID
			if have, err = c.Have(); err == nil {
				batch.Receipt, err = inbox.Resume(ctx, c.Receipt, have)
			}
			if sieve = nil; errors.Is(err, ErrDiskFull) && len(have) > 0 {
				sieve = idset.Of(have)
				batch.Receipt, err = inbox.Resume(ctx, c.Receipt, nil)
			}
		}
		if err != nil {
			return err
		}
		if c.Receipt = batch.Receipt; sieve != nil {
			batch.Messages = slices.DeleteFunc(batch.Messages, func(m Message) bool { return sieve.Has(m.ID) })
			batch.Receipt = NewReceipt()
		}
		if err := c.Keep(batch); err != nil {
			return err
		}
	}
}

// lostFirstBatch polls for an application that has no receipt, which Take tells of a lost batch only with the next news.
func lostFirstBatch(ctx context.Context, inbox Inbox, shown Receipt) (Batch, error) {
	type remote interface {
		Poll(ctx context.Context, shown Receipt, most int, wait time.Duration) (Batch, error)
	}
	type local interface {
		Poll(ctx context.Context, shown Receipt, most int) (Batch, error)
	}
	if shown == (Receipt{}) {
		switch inbox := inbox.(type) {
		case local:
			return inbox.Poll(ctx, shown, MaxBatch)
		case remote:
			return inbox.Poll(ctx, shown, MaxBatch, 0)
		}
	}
	return Batch{}, nil
}
