package inbox

import (
	"errors"

	"floodlight.example/floodlight/internal/mesh/keyset"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/retention"
)

// ErrDiskFull is what a Store returns, perhaps wrapped, when it has no room for a write.
var ErrDiskFull = errors.New("the disk is full")

// ErrUnreadable says that part of history cannot be read just now. Nothing is known to be lost.
var ErrUnreadable = errors.New("the disk cannot read part of history just now")

// ErrNeverSynced is in the error of a sync if even the messages that the store started with may not be durable.
var ErrNeverSynced = errors.New("the disk has not synced since the start")

// ErrUnfinished says that a long read has stopped to let others at the store, and goes on from there if it is repeated.
var ErrUnfinished = errors.New("the read is not finished")

// Cursor is a place in a node's history, which is in order of arrival. Zero is the start.
type Cursor uint64

// Receipt is the unguessable token of one hand-over. The zero Receipt is none.
type Receipt [16]byte

// Mark is all that a node remembers about its application.
type Mark struct {
	Receipt Receipt // of the latest hand-over
	Cursor  Cursor  // history before this has been handed over, or skipped

	Shown       Receipt // the receipt that the application showed to get that hand-over
	ShownCursor Cursor  // Cursor, as it was when Shown was issued
}

// Forgotten reports whether damage has hidden what was handed over, so that the application must be asked.
func (m Mark) Forgotten() bool { return m.Receipt == (Receipt{}) && m.Cursor > 0 }

// refusesNone is the ShownCursor of a mark that takes no empty receipt.
const refusesNone = ^Cursor(0)

// ForgetShown has an application that has lost the latest batch asked what it has, even if that batch was its first.
func (m *Mark) ForgetShown() {
	if m.ShownCursor = 0; m.Shown == (Receipt{}) {
		m.ShownCursor = refusesNone
	}
	m.Shown = Receipt{}
}

// knows reports whether an application that shows this receipt can be handed more without a repeat.
func (m Mark) knows(shown Receipt) bool {
	if shown == (Receipt{}) {
		return !m.Forgotten() && m.ShownCursor != refusesNone
	}
	return shown == m.Receipt || shown == m.Shown
}

// Store is a node's disk: files on a real node, and a compact model in the simulator.
//
// Writes take effect for reads at once, and are durable after the next sync that starts after them.
// When a sync fails, the store forgets every write since the last good one, and counts a loss, before
// the failure is reported. No method waits for a sync.
type Store interface {
	message.Set

	// Append adds a message that Has denies. A twin joins the set, but not history. When room is short the
	// store gives up others' old messages, as package retention says. If that is not enough, it refuses with
	// ErrDiskFull, by retention's classes.
	Append(m *message.Message) error
	// AppendLate is Append for a message that came by catch-up, and so out of its order. Any that has come
	// from a neighbour under a key that the node SignsAs is written this way too, which tells it from a send.
	AppendLate(m *message.Message) error
	// SignsAs reports whether a public key, or its first bytes, is the node's, or one that it has left to a copy and still amends with.
	SignsAs(origin []byte) bool
	// Holds reports whether the store has a message's body.
	Holds(key message.Key) bool
	// Serves is Holds, but false while the body is known not to be readable.
	Serves(key message.Key) bool
	// Try runs some reads, which then wait only briefly for the disk. An error says that one has stopped short, so
	// that its answer is not whole and a later try may do better.
	Try(reads func()) error
	// Find returns a held message with this id, or nil. It is asked only about keyed messages.
	Find(id message.ID) *message.Message
	// Losses counts the times that the store has dropped messages, or has got room back after refusing
	// some. Whenever it changes, the node looks for what it lacks.
	Losses() uint64
	// Drops changes only with those of them in which messages were dropped, by damage or a failed sync.
	Drops() uint64

	// Outlook says what the store has room for.
	Outlook() retention.Outlook
	// Miss adds to the set the keys of messages that the node is doing without, so that no search finds them
	// again. Each may still be appended. A crash, or a store that is short of room, may drop some.
	Miss(keys []message.Key)
	// Had is the keys for which Has is true: the set less those that are missed.
	Had() keyset.Set
	// MissedBelow is KeysBelow for the keys that were missed. It may list some that have been appended since.
	MissedBelow(key message.Key, most int, to []message.Key) []message.Key
	// Lacking counts the keys that were missed, and have not been appended since.
	Lacking(in keyset.Span) int

	// Orders lists the standing orders that the store keeps, of those that have arrived from a cursor on, the best
	// first, and returns the cursor for the next call. Those that have lost their force come apart. The lists are the caller's.
	Orders(from Cursor) (keys, spent []message.Key, next Cursor)
	// Back is a cursor about so many bytes before the end of history.
	Back(bytes int64) Cursor
	// Arrivals visits history from any cursor on, synced or not, until visit returns false, there is no more, or the next cannot be read.
	// From next it goes on with none left out, and perhaps a few again.
	Arrivals(from Cursor, visit func(*message.Message) bool) (next Cursor, more bool)

	// Passed reports whether a message is under a key of this node's, and a neighbour has kept it: SetPassed
	// has said so before the last good sync, or it came from one.
	Passed(key message.Key) bool
	// AwaitsWord reports whether a message is one that was saved here, and that SetPassed has not been given.
	AwaitsWord(key message.Key) bool
	// Unpassed lists the latest of those of one kind that were saved before a cursor, and returns the cursor for
	// the next call. Zero is both the first cursor and the last.
	Unpassed(kind message.Kind, before Cursor, most int) ([]message.Key, Cursor)
	// SetPassed notes that a neighbour has some messages on its disk. It reports whether it wrote anything.
	// If it has no room, they still await word.
	SetPassed(keys []message.Key) (written bool)

	// Mark returns the latest mark.
	Mark() Mark
	// SetMark replaces the mark. After a crash, a mark survives only with every write before it.
	SetMark(mark Mark) error
	// Unhanded appends up to most messages of history from the mark's Cursor on, and returns the
	// cursor after them. It leaves out excluded ids, and damaged records that were handed over and
	// have been fetched again. A store that cannot tell must forget the mark's receipts, so that the
	// application is asked what it has.
	Unhanded(most int, to []*message.Message) ([]*message.Message, Cursor)
	// GivenUp counts the messages of a stretch of history that the store has given up. A cursor that it
	// never gave out, or had not marked by then, may have some counted on its wrong side. For the stretch of the
	// last Unhanded, it adds those which that left out because they may have been handed over before.
	GivenUp(from, to Cursor) int
	// Missed is GivenUp from the mark on, less those that the application has said that it has.
	Missed(to Cursor) int
	// Excused counts those that Missed leaves out on a guess, for the stretch of the last Unhanded: the store has
	// forgotten their ids, and the application has listed as many that it does not know.
	Excused(to Cursor) int
	// Exclude records ids that must never be handed over, whether or not they are held yet. With afresh it undoes
	// every exclusion so far, and the next mark may have an earlier Cursor. If it fails, nothing has changed.
	Exclude(ids []message.ID, afresh bool) error
}
