package modeltest

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"floodlight.example/floodlight/internal/mesh/inbox"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/retention"
	"floodlight.example/floodlight/internal/store"
	"floodlight.example/floodlight/internal/store/vfs/memfs"
)

// application is careful, and has a disk of its own that never fails.
type application struct {
	receipt   inbox.Receipt
	at        inbox.Cursor // that the receipt stands for
	ids       []message.ID // that it has, in order
	has       map[message.ID]got
	told      map[message.ID]bool // that it has missed these
	unsure    []entry             // that it may have been told of
	returning []message.Key       // to their old places, after a full disk
	listed    int                 // of ids, in its last resume
	// vague is how many of those the store had no key for. It cannot tell them from others that it has forgotten.
	vague int

	waiting, resuming bool
	err               error
}

type got struct {
	key   message.Key
	place int // in ids
}

func (a *application) keep(m *message.Message) {
	if _, has := a.has[m.ID]; !has {
		a.has[m.ID], a.ids = got{m.Key, len(a.ids)}, append(a.ids, m.ID)
	}
}

// listedUnderAForgottenKey reports whether the application got a twin in another history. This one has had only its
// id from a resume, took that for the twin's first try, and has since forgotten that.
func (l *life) listedUnderAForgottenKey(twin entry, first got) bool {
	return twin.again && first.place < l.app.listed && !slices.ContainsFunc(l.history, func(e entry) bool {
		return e.at < twin.at && e.m != nil && e.m.Key == twin.m.Key
	})
}

// take asks for a batch, and does not wait for it.
func (l *life) take(most int) {
	if l.app.waiting {
		return
	}
	l.settleReturns()
	if _, l.app.err = l.keeper.Take(l.app.receipt, most); errors.Is(l.app.err, inbox.ErrUnknownReceipt) {
		if l.counts["receipt refused"]++; !l.disturbed {
			l.fail("the receipt is refused, with no damage and no restore")
		}
		l.excuse(receiptRefused)
		l.resume()
		return
	}
	l.app.waiting, l.app.resuming = true, false
	l.keeper.Hurry()
	l.insistedAt = time.Now()
	l.react()
}

func (l *life) awaitBatch() bool {
	return l.await("a hand-over", func() bool { return !l.app.waiting })
}

// drain takes batches until there is none, or some failure.
func (l *life) drain() {
	for range 1000 {
		if l.take(pick(l, 20, inbox.MaxBatch)); !l.awaitBatch() || l.app.err != nil {
			return
		}
	}
	l.fail("the inbox never runs dry")
}

func (l *life) resume() {
	if !l.awaitBatch() {
		return
	}
	var parts []store.Part
	for some := range slices.Chunk(l.app.ids, pick(l, 200, 1<<20)) {
		parts = append(parts, func() ([]message.ID, error) { return some, nil })
	}
	began := time.Now()
	l.insistedAt = began
	beside := func(work func()) error {
		if work(); l.oneIn(4) && !l.quiet {
			l.offer(l.others(0), false)
		}
		if l.run(l.upTo(2 * time.Millisecond)); l.disk.off() {
			return memfs.ErrPowerCut
		} else if time.Since(began) > patience {
			l.fail("a resume hangs")
		}
		return nil
	}
	l.app.err = l.withRoom(func() error {
		return l.keeper.ResumeBy(inbox.Receipt{1}, func(afresh bool) error { return l.store.ExcludeParts(parts, afresh, beside) })
	})
	l.note("resume with %d ids: %v", len(l.app.ids), l.app.err)
	l.app.waiting, l.app.resuming = l.app.err == nil, true
	l.awaitBatch()
}

// Handed implements inbox.Host.
func (l *life) Handed(batch inbox.Batch, err error) {
	a, to := &l.app, l.store.Mark().Cursor
	if a.waiting, a.err = false, err; err != nil || l.disk.off() {
		return
	}
	l.note("batch of %d up to %d, skipped %v, given up %d", len(batch.Messages), to, batch.Skipped, batch.GivenUp)
	switch {
	case a.resuming:
		l.counts["resume"]++
		a.listed, a.vague, to = len(a.ids), 0, 0
		clear(a.told)
		a.unsure = nil
		l.disk.watch(l.countVague)
	case !l.quiet && l.oneIn(12):
		l.note("which is lost on its way")
		l.counts["batch lost"]++
		return
	default:
		l.disk.watch(func() {
			l.noteRegained()
			l.checkSkipped(batch.Skipped)
			l.checkBatch(batch, to)
		})
	}
	a.receipt, a.at = batch.Receipt, to
}

func (l *life) countVague() {
	forgets := l.store.Outlook().Forgotten != retention.Forgotten{}
	if forgets || slices.ContainsFunc(l.history, func(e entry) bool { return e.exposed }) {
		for _, id := range l.app.ids {
			if !l.had(l.app.has[id].key) {
				l.app.vague++
			}
		}
	}
}

func (l *life) checkSkipped(gap inbox.Gap) {
	if gap.From != l.app.at || gap.To < gap.From {
		l.fail("the application was at %d, and is told that it skipped %v", l.app.at, gap)
	}
	for _, e := range l.history[l.after(gap.From):l.after(gap.To)] {
		if e.m != nil {
			l.counts["message skipped"]++
			if l.app.told[e.m.ID] = true; l.store.Holds(e.m.Key) && !e.replaced {
				l.app.keep(e.m)
			}
		}
	}
}

// tell takes an arrival that a batch has passed over. Unless the store remembers it, it is owed when it comes again.
func (l *life) tell(e entry) {
	id, key := e.m.ID, e.m.Key
	l.app.told[id] = l.app.told[id] || l.store.Outlook().Forgotten.Has(key) || l.had(key) && !e.replaced
}

// checkOwed takes those first messages of a batch which the application was told had gone, and which have been
// fetched again to places before the mark. It returns the rest.
func (l *life) checkOwed(batch inbox.Batch) []*message.Message {
	for i, m := range batch.Messages {
		e := l.latest(m.ID)
		if e == nil || e.next > batch.Skipped.To || !l.app.told[m.ID] || !l.regained[m.Key] || !bytes.Equal(m.Raw, e.m.Raw) {
			return batch.Messages[i:]
		} else if _, has := l.app.has[m.ID]; has {
			l.fail("%s is handed over twice, now that it is back", name(m))
		}
		l.app.keep(m)
		l.counts["message handed over once back"]++
	}
	return nil
}

// checkBatch accounts for each arrival that the mark has passed.
func (l *life) checkBatch(batch inbox.Batch, to inbox.Cursor) {
	a, left, forgotten := &l.app, l.checkOwed(batch), l.store.Outlook().Forgotten
	givenUp, at := bounds{}, batch.Skipped.To
	for _, e := range l.history[l.after(batch.Skipped.To):] {
		if e.at >= to {
			break
		}
		if givenUp.most, at = givenUp.most+l.vacant(at, e.at), e.next; e.m == nil {
			givenUp.add(false)
			if len(left) == 0 || !l.regained[left[0].Key] || l.latest(left[0].ID) != nil {
				continue
			} else if _, has := a.has[left[0].ID]; has {
				l.fail("%s is handed over twice", name(left[0]))
			}
			a.keep(left[0]) // it was fetched again to an unseen place, and has been given up again since
			left = left[1:]
			continue
		}
		first, has := a.has[e.m.ID]
		switch {
		case len(left) > 0 && left[0].Key == e.m.Key && (!e.replaced || l.latest(e.m.ID).at >= to):
			// Nothing can tell a twin whose first key is forgotten from a new message.
			if has && !l.excuseIf(first.key != e.m.Key && forgotten.Has(first.key), twinOfAForgottenKey) &&
				!l.excuseIf(l.listedUnderAForgottenKey(e, first), twinOfAListedKey) {
				l.fail("%s is handed over twice, now at %d", name(e.m), e.at)
			} else if !bytes.Equal(left[0].Raw, e.m.Raw) {
				l.fail("%s is handed over altered", name(e.m))
			}
			a.keep(e.m)
			left = left[1:]
			l.counts["message handed over"]++
		case has && first.place < a.listed && !e.exposed && !e.replaced && !e.again && !forgotten.Has(e.m.Key) && !forgotten.Has(first.key):
		case has, l.mayBeLost(e), a.told[e.m.ID]:
			givenUp.add(false)
			if l.store.Try(func() { l.tell(e) }) != nil { // the store does not try a page again while a read of it hangs
				a.unsure = append(a.unsure, e)
			}
		case !e.replaced && !slices.Contains(a.returning, e.m.Key) && l.store.Holds(e.m.Key) && (!e.exposed || l.store.Get(e.m.Key) != nil) && !forgotten.Has(e.m.Key):
			l.fail("%s at %d is held, and is not handed over", name(e.m), e.at)
		default:
			givenUp.add(true)
			a.told[e.m.ID] = true
		}
	}
	if givenUp.most += l.vacant(at, to); len(left) > 0 {
		l.fail("%s is handed over out of its place", name(left[0]))
	}
	excused := min(max(givenUp.least-batch.GivenUp, 0), a.vague)
	l.excuseIf(excused > 0, tooFewGivenUp)
	if a.vague -= excused; !givenUp.allow(batch.GivenUp + excused) {
		l.fail("the batch has given_up %d, want %v", batch.GivenUp, givenUp)
	} else if givenUp.least == givenUp.most && batch.GivenUp > 0 {
		l.counts["given_up known exactly"]++
	}
}
