// Package inbox decides what must be on disk before a node answers its application.
//
// A send is answered, and a batch is handed over, only after a sync that began after its write.
// Relayed messages share those syncs, or get one of their own a little later. The package does no I/O.
package inbox

import (
	"errors"
	"io"
	"time"

	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/support/mark"
	"floodlight.example/floodlight/internal/support/xp"
)

// MaxBatch is the most messages in one hand-over, and so the most that a crash can skip.
const MaxBatch = 256

// ReadPause is the time between tries to read what the disk has not given.
const ReadPause = 100 * time.Millisecond

const takePatience = time.Second

// Never is the time of a timer that is not set.
const Never = link.Never

// Reasons why a hand-over cannot begin.
var (
	ErrUnknownReceipt = errors.New("the disk does not know this receipt, so it may be an old copy")
	ErrInboxBusy      = errors.New("another call is reading the inbox")
	ErrNothingNew     = errors.New("nothing to hand over")
)

// Gap is a stretch of history that was handed over after the receipt shown, and so never arrived.
// It is empty when From equals To.
type Gap struct{ From, To Cursor }

// Batch is one hand-over.
type Batch struct {
	Messages []*message.Message // the slice is valid only during the call that delivers it
	Receipt  Receipt
	Skipped  Gap
	GivenUp  int // messages that the store gave up, since the last hand-over, before the application came for them
	// MaybeGivenUp counts more of those, which the application may have had. See Store.Excused.
	MaybeGivenUp int
}

// Host does the keeper's I/O. None of its methods may call back into the node.
type Host interface {
	// StartSync begins a sync of the store. Synced must follow. Only one is under way at a time.
	StartSync()
	// Saved answers the send that was given this ticket. m is nil if err is not.
	Saved(ticket uint64, m *message.Message, err error)
	// Handed answers a Take or a Resume.
	Handed(batch Batch, err error)
}

type save struct {
	ticket uint64
	m      *message.Message
}

type inboxState uint8

const (
	idle    inboxState = iota
	waiting            // a Take has nothing to hand over yet
	listing            // a Resume is telling the store what the application has
	marked             // its mark is written, and needs a sync
	syncing            // that sync is under way
)

// Keeper holds the sends and the hand-over that wait for the disk.
type Keeper struct {
	store   Store
	host    Host
	entropy io.Reader
	spacing time.Duration

	prompt, sosCame bool          // see HurrySOS
	arrivals        int           // of live messages, since the last Flush
	calmAt          time.Duration // when those so far would have ended, had they come calmGap apart

	dirty    bool // something was written since the last sync began
	busy     bool // a sync is under way
	nextSync time.Duration
	rest     rest

	unsynced, inSync []save

	inbox    inboxState
	unhanded bool          // history may go on past the mark
	behind   bool          // the last batch was full, so the next does not wait for spacing
	expected bool          // the application has had a batch, and will probably ask for the next
	patient  bool          // see AwaitTakes
	hurried  bool          // the waiting Take is a Poll
	readAt   time.Duration // when to try history again
	most     int
	shown    Receipt
	batch    Batch
	rivals   rivals
}

// New returns a keeper that leaves spacing between syncs, unless a send or a full batch is waiting.
func New(store Store, host Host, entropy io.Reader, spacing time.Duration) *Keeper {
	return &Keeper{store: store, host: host, entropy: entropy, spacing: spacing, unhanded: true}
}

// Syncing reports whether a sync is under way, which does not cover what is written now.
func (k *Keeper) Syncing() bool { return k.busy }

// SyncDue reports whether one is under way, or the next Flush would begin one for relayed messages.
func (k *Keeper) SyncDue(now time.Duration) bool {
	return k.busy || k.dirty && now >= k.nextSync || k.inbox == waiting && k.behind && k.unhanded
}

// Awaited reports whether the sync under way holds up a send, or a full batch with more behind it.
func (k *Keeper) Awaited() bool {
	return k.busy && (len(k.inSync)+len(k.unsynced) > 0 || k.inbox == syncing && k.behind)
}

// SetSpacing changes the spacing, from the next sync on.
func (k *Keeper) SetSpacing(spacing time.Duration) { k.spacing = spacing }

// AwaitTakes has a sync wait up to takePatience for an application that has just had a batch. Where the CPU is short, its
// next Take may be late, and would then need a second sync.
func (k *Keeper) AwaitTakes(patient bool) { k.patient = patient }

// HurrySOS has a live SOS synced, and so handed over, whatever the spacing, as long as traffic is light.
func (k *Keeper) HurrySOS() { k.prompt = true }

func (k *Keeper) reviewArrivals(now time.Duration) {
	const calmGap, burst = 20 * time.Millisecond, 3
	k.calmAt = min(max(k.calmAt, now)+time.Duration(k.arrivals)*calmGap, now+time.Second)
	if k.prompt && k.sosCame && k.calmAt <= now+burst*calmGap {
		k.nextSync = now
	}
	k.arrivals, k.sosCame = 0, false
}

// Hasten lets a sync that is due within some time begin now.
func (k *Keeper) Hasten(now, within time.Duration) {
	if k.nextSync <= now+within {
		k.nextSync = now
	}
}

// Append writes a message, to be synced with the next group.
func (k *Keeper) Append(m *message.Message) error {
	err := k.appended(k.store.Append(m))
	if err == nil {
		k.arrivals, k.sosCame = k.arrivals+1, k.sosCame || m.Kind() == message.SOS
	}
	return err
}

// AppendLate is Append for a message that came by catch-up.
func (k *Keeper) AppendLate(m *message.Message) error { return k.appended(k.store.AppendLate(m)) }

func (k *Keeper) appended(err error) error {
	if err == nil {
		k.Written()
	}
	return err
}

// Written asks for a sync, after the store has written something that may be new history.
func (k *Keeper) Written() { k.dirty, k.unhanded = true, true }

// SetPassed is the store's, and is synced with the next group.
func (k *Keeper) SetPassed(keys []message.Key) {
	k.dirty = k.store.SetPassed(keys) || k.dirty
}

// SyncsToCover is how many syncs must end well before all that has been appended so far is durable.
func (k *Keeper) SyncsToCover() (syncs int) {
	if k.busy {
		syncs++
	}
	if k.dirty {
		syncs++
	}
	return syncs
}

// Await answers ticket with m, which the store holds, after the next sync.
func (k *Keeper) Await(ticket uint64, m *message.Message) {
	k.unsynced = append(k.unsynced, save{ticket, m})
}

// Take asks for one batch of at most most messages, as soon as there is any. It returns what the
// application has missed, which the batch repeats.
func (k *Keeper) Take(shown Receipt, most int) (Gap, error) {
	if k.inbox != idle {
		return Gap{}, ErrInboxBusy
	}
	mark := k.rivals.markFor(shown, k.store.Mark())
	if !mark.knows(shown) {
		return Gap{}, ErrUnknownReceipt
	}
	gap := Gap{To: mark.Cursor}
	switch shown {
	case Receipt{}:
	case mark.Receipt:
		gap.From = mark.Cursor
	case mark.Shown:
		gap.From = mark.ShownCursor
	}
	k.inbox, k.shown, k.most, k.batch.Skipped = waiting, shown, min(max(most, 1), MaxBatch), gap
	k.hurried = false
	k.unhanded = k.unhanded || k.missedSome()
	return gap, nil
}

// Hurry has the waiting Take wait only for the disk. It fails with ErrNothingNew if it then has nothing to report,
// and with ErrUnreadable if it cannot tell.
func (k *Keeper) Hurry() { k.hurried, k.unhanded, k.readAt = true, true, 0 }

// missedSome reports whether the waiting application has lost a batch, and should hear so even on a
// quiet mesh. One that shows no receipt always seems to have, so hears only when it will not wait.
func (k *Keeper) missedSome() bool {
	return (k.shown != Receipt{} || k.hurried) && k.batch.Skipped.From != k.batch.Skipped.To
}

// CancelTake withdraws a Take, and reports whether it could. If not, Handed is about to answer it.
func (k *Keeper) CancelTake() bool {
	if k.inbox != waiting {
		return false
	}
	k.inbox = idle
	return true
}

// Resume follows ErrUnknownReceipt. It records every id that the application has, and answers with
// an empty batch whose receipt opens the inbox again. An application whose receipt was refused is owed
// all that it lacks: what the disk counts as handed over may have gone to another, or in a lost batch.
func (k *Keeper) Resume(refused Receipt, have []message.ID) error {
	return k.ResumeBy(refused, func(afresh bool) error { return k.store.Exclude(have, afresh) })
}

// ResumeBy is Resume with a stand-in for the store's Exclude, during which the keeper may be called.
func (k *Keeper) ResumeBy(refused Receipt, exclude func(afresh bool) error) error {
	if k.inbox != idle {
		return ErrInboxBusy
	}
	k.inbox = listing
	afresh := refused != Receipt{} || k.store.Mark().ShownCursor == refusesNone
	err := exclude(afresh)
	if k.inbox = idle; err != nil {
		return err
	}
	mark := k.store.Mark()
	if afresh {
		mark.Cursor = 0
	}
	k.shown, k.batch, k.unhanded = Receipt{}, Batch{}, true
	return k.mark(mark.Cursor)
}

// mark writes the mark of the next hand-over.
func (k *Keeper) mark(to Cursor) error {
	if _, err := io.ReadFull(k.entropy, k.batch.Receipt[:]); err != nil {
		return err
	}
	last, next := k.store.Mark(), Mark{Receipt: k.batch.Receipt, Cursor: to, Shown: k.shown, ShownCursor: k.batch.Skipped.From}
	err := k.store.SetMark(next)
	if err == nil {
		k.rivals.note(last, next)
		k.inbox = marked
	}
	return err
}

// claim writes the mark for the waiting Take, if there is anything to hand over.
// A batch that is short says that there is no more, so none is made from a read that was cut short.
func (k *Keeper) claim(now time.Duration) {
	var end Cursor
	err := k.store.Try(func() { k.batch.Messages, end = k.store.Unhanded(k.most, k.batch.Messages[:0]) })
	if err == nil {
		err = k.store.Try(func() { k.batch.GivenUp, k.batch.MaybeGivenUp = k.store.Missed(end), k.store.Excused(end) })
	}
	if errors.Is(err, ErrUnfinished) {
		k.readAt, k.behind = now+time.Millisecond, true
		return
	} else if err != nil {
		if k.readAt = now + ReadPause; k.hurried {
			k.hand(err)
		}
		return
	}
	if k.unhanded = len(k.batch.Messages) == k.most; len(k.batch.Messages) == 0 && k.batch.GivenUp == 0 && !k.missedSome() {
		if k.hurried {
			k.hand(ErrNothingNew)
		}
		return
	}
	// The store may have found damage, and forgotten its receipts, since Take looked.
	err = ErrUnknownReceipt
	if k.rivals.markFor(k.shown, k.store.Mark()).knows(k.shown) {
		err = k.mark(end)
	}
	if err != nil {
		k.hand(err)
	}
}

func (k *Keeper) hand(err error) {
	k.inbox = idle
	if err != nil {
		k.unhanded = true
		k.host.Handed(Batch{}, err)
	} else {
		k.expected = true
		xp.Handed += len(k.batch.Messages)
		k.host.Handed(k.batch, nil)
	}
	clear(k.batch.Messages)
}

// Flush starts a sync if one is due, and returns when to call it again.
func (k *Keeper) Flush(now time.Duration) time.Duration {
	k.reviewArrivals(now)
	next := k.flush(now)
	if k.inbox == waiting && now < k.readAt {
		return min(next, k.readAt)
	}
	return next
}

func (k *Keeper) flush(now time.Duration) time.Duration {
	if k.busy {
		return Never
	}
	if k.rest.follow(now, k.spacing) {
		k.nextSync = max(k.nextSync, k.rest.until)
	}
	wanted := k.inbox == waiting && k.unhanded && now >= k.readAt
	if urgent := len(k.unsynced) > 0 || k.inbox == marked; !urgent {
		if !k.dirty && !wanted {
			return Never
		}
		if now < k.nextSync && (!wanted || !k.behind) {
			return k.nextSync
		}
		if until := k.nextSync + takePatience; k.patient && k.expected && k.inbox == idle && now < until && mark.On("await-takes") {
			return until
		}
	}
	// A hand-over takes the disk twice as long, so a send that breaks a rest goes without it.
	breaksRest := len(k.unsynced) > 0 && now < k.rest.until
	if wanted && (!breaksRest || k.behind) {
		k.claim(now)
	}
	if !k.dirty && len(k.unsynced) == 0 && k.inbox != marked {
		return Never
	}
	if !breaksRest {
		k.nextSync = now + k.spacing
		k.rest.time(now)
	}
	if k.inbox == marked {
		k.inbox, k.behind = syncing, k.unhanded
	}
	k.dirty, k.busy, k.expected = false, true, false
	k.unsynced, k.inSync = k.inSync, k.unsynced
	k.host.StartSync()
	return Never
}

// Synced answers whatever waited for the sync. It passes each newly saved message to saved first.
func (k *Keeper) Synced(err error, saved func(*message.Message)) {
	k.busy = false
	if err != nil { // the store has forgotten the writes made during the sync too
		k.inSync, k.unsynced = append(k.inSync, k.unsynced...), nil
		k.dirty = false
	}
	for _, s := range k.inSync {
		// What outlasts a failure was saved by an earlier sync, and this is a retry.
		if err == nil || !errors.Is(err, ErrNeverSynced) && k.store.Holds(s.m.Key) {
			saved(s.m)
			k.host.Saved(s.ticket, s.m, nil)
		} else {
			k.host.Saved(s.ticket, nil, err)
		}
	}
	k.inSync = nil
	if k.inbox == syncing || k.inbox == marked && err != nil {
		k.hand(err)
	}
}
