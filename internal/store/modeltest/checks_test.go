package modeltest

import (
	"bytes"
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"floodlight.example/floodlight/internal/mesh/inbox"
	"floodlight.example/floodlight/internal/mesh/keyset"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/store"
)

// look runs some of the test's own reads, and reports whether they were whole.
func (l *life) look(reads func()) (whole bool) {
	return l.store.Try(func() { l.disk.watch(reads) }) == nil
}

func (l *life) mayBeLost(e entry) bool {
	return e.exposed && (e.m == nil || e.replaced || !l.had(e.m.Key) || l.strays[e.m.Key] && l.unseenTo > e.next)
}

// follow takes in the latest arrivals: the one that was just appended, if any, and those that the store has taken back.
func (l *life) follow(appended *message.Message) {
	for {
		var m *message.Message
		next, _ := l.store.Arrivals(max(l.end(), l.durable), func(first *message.Message) bool { m = first; return false })
		if m == nil {
			break
		}
		if appended != nil && m.Key == appended.Key {
			appended = nil
		} else {
			l.checkReturn(m)
		}
		l.arrive(entry{m: m, at: next - 1, next: next})
		l.recent = append(l.recent, m.Key)
	}
	if appended == nil {
		return
	}
	if l.counts["twin"]++; l.latest(appended.ID) == nil && l.mostUnseen() == 0 {
		l.fail("%s was taken, and is not in history", name(appended))
	}
	if _, had := l.known[appended.Key]; !had && !l.strays[appended.Key] {
		l.recent = append(l.recent, appended.Key)
	}
}

func (l *life) checkReturn(m *message.Message) {
	if _, known := l.known[m.Key]; !known && !l.strays[m.Key] {
		l.fail("%s is in history, and was never written", name(m))
	}
	l.counts["message taken back"]++
	l.noteRestart()
}

func (l *life) arrive(e entry) {
	if !bytes.Equal(e.m.Raw, l.byKey[e.m.Key].Raw) {
		l.fail("%s is altered", name(e.m))
	}
	if l.arrived[e.m.ID] {
		if first := l.latest(e.m.ID); first != nil {
			first.exposed = first.exposed || first.restarted // checkHistory sees that it had been given up
			if first.replaced, e.again = true, l.store.Outlook().Forgotten.Has(first.m.Key); !first.exposed && !e.again {
				l.fail("%s is in history at %d and at %d", name(e.m), first.at, e.at)
			}
		}
	}
	if l.limit == 0 && !l.roomyFrom.IsZero() && time.Now().After(l.roomyFrom) {
		e.roomy = l.shortages
	}
	for _, at := range l.places[e.m.ID] { // a batch has counted it as given up there, which only another history's model knows
		if i := l.after(at); at < l.app.at && i < len(l.history) && l.history[i].m == nil && l.history[i].at == at {
			l.app.told[e.m.ID] = true
		}
	}
	l.trace(e.m, "arrives at %d", e.at)
	l.places[e.m.ID] = append(l.places[e.m.ID], e.at)
	l.history, l.arrived[e.m.ID] = append(l.history, e), true
}

// checkStart compares the end of history with what was synced, and learns what else has survived.
func (l *life) checkStart() {
	l.noteRestart()
	from, end := l.durable, l.store.End()
	if at := l.after(from - min(from, 1)); l.shaken || l.unseenTo > 0 || at < len(l.history) && l.history[at].exposed {
		from = 0
	}
	var found []store.Entry
	var last int
	for began := time.Now(); !l.look(func() {
		found, _ = l.store.History(from, math.MaxInt)
		l.durable = l.agreed(found, min(l.durable, end))
		found, _ = l.store.History(l.durable, math.MaxInt)
		last = l.store.GivenUp(l.durable, end)
	}); l.store.Maintain() {
		if time.Sleep(time.Second); l.disk.off() {
			return
		} else if time.Since(began) > patience {
			l.fail("history stays unreadable after a start")
		}
	}
	for _, e := range l.history[l.after(l.durable):] {
		if !e.exposed || e.spared && !l.keysHarmed {
			l.fail("history was synced up to %d, and has lost the entry at %d", l.end(), e.at)
		}
	}
	l.cutBack(l.durable)
	unseen := func(count int, to inbox.Cursor) {
		if count > len(l.strays) && !l.shaken {
			l.fail("%d messages that were never written are given up", count)
		}
		for at := max(l.durable, 1); count > 0 && at < to; at++ {
			l.history, l.unseenTo = append(l.history, entry{at: at, next: at + 1, exposed: true}), to
		}
	}
	for _, e := range found {
		unseen(e.GivenUp, e.At)
		l.checkReturn(e.Message)
		l.arrive(entry{m: e.Message, at: e.At, next: e.Next, exposed: l.shaken})
		l.known[e.Message.Key], l.durable, last = !l.shaken, e.Next, last-e.GivenUp
	}
	unseen(last, end)
	l.note("history ends at %d, and the mark is at %d", end, l.store.Mark().Cursor)
	if l.shaken {
		l.exposedTo = end
	}
	l.durable, l.shaken = end, false
	l.giveCursors()
	l.follow(nil)
}

// agreed is the cursor, no later than end, up to which some entries are the model's.
func (l *life) agreed(found []store.Entry, end inbox.Cursor) inbox.Cursor {
	rest := l.history
	for i, e := range found {
		for len(rest) > 0 && rest[0].next <= e.At {
			rest = rest[1:]
		}
		if len(rest) > 0 && rest[0].m != nil && rest[0].m.Key != e.Message.Key && len(l.mixture) > 0 && i == 0 {
			return 0 // it is another history, whose given-up beginning may have differed too
		}
		if len(rest) == 0 || rest[0].m != nil && rest[0].m.Key != e.Message.Key || rest[0].at > e.At {
			return min(e.At, end)
		}
		if rest[0].m == nil { // its file is back
			l.checkReturn(e.Message)
			l.identify(&rest[0], e.Message)
		}
	}
	return end
}

// giveCursors notes the cursors that readers may have from now on.
func (l *life) giveCursors() {
	l.noteRestart()
	for i := l.after(l.durable) - 1; i >= 0 && l.history[i].check == 0; i-- {
		e := &l.history[i]
		if e.check, _ = l.store.Starts().Before(e.next); e.m != nil {
			l.cursors = append(l.cursors, *e)
		}
	}
}

// checkAll compares all that can be read with the model, and reports whether that was everything.
func (l *life) checkAll() bool {
	var entries, backwards []store.Entry
	var keys []message.Key
	var givenUp int
	if !l.look(func() {
		entries, _ = l.store.History(0, math.MaxInt)
		backwards, _ = l.store.HistoryBefore(l.durable, 100)
		givenUp = l.store.GivenUp(0, l.durable)
		keys = l.store.KeysBelow(message.EndKey, 1<<30, nil)
		for _, key := range keys { // the store does not try a page again while a read of it hangs
			l.store.Holds(key)
		}
	}) {
		l.follow(nil)
		return false
	}
	l.counts["whole check"]++
	slices.Reverse(keys)
	slices.Reverse(backwards)
	if !slices.EqualFunc(backwards, entries[max(len(entries)-100, 0):], func(a, b store.Entry) bool { return a.At == b.At }) {
		l.fail("history is not the same backwards")
	}
	held := map[inbox.Cursor]store.Entry{}
	for _, e := range entries {
		held[e.Next] = e
	}
	l.disk.watch(l.noteRegained)
	l.noteFirstCopies(held)
	l.disk.watch(func() {
		l.checkHistory(maps.Clone(held), givenUp)
		l.checkCursors(held)
		l.checkKeys(keys)
	})
	return true
}

// noteFirstCopies allows for a message that was lost and came again, if a further loss has taken the second
// arrival and the first reads well after all. History still has it once.
func (l *life) noteFirstCopies(held map[inbox.Cursor]store.Entry) {
	for i, e := range l.history {
		if e.replaced && e.exposed && held[e.next].Message != nil {
			if later := l.latest(e.m.ID); later.exposed && held[later.next].Message == nil {
				l.history[i].replaced, later.m = false, nil
			}
		}
	}
}

func (l *life) checkHistory(held map[inbox.Cursor]store.Entry, givenUp int) {
	var gap, all bounds
	var at inbox.Cursor
	orders, spent, _ := l.store.Orders(0)
	orders = append(orders, spent...)
	forgotten := l.store.Outlook().Forgotten
	for _, e := range l.history[:l.after(l.durable)] {
		gap.most, all.most, at = gap.most+l.vacant(at, e.at), all.most+l.vacant(at, e.at), e.next
		got, is := held[e.next]
		if e.m == nil || !is {
			gap.add(!l.mayBeLost(e))
			all.add(!l.mayBeLost(e))
			l.checkAbsent(e)
			continue
		}
		if e.spared {
			l.counts["message spared by damage"]++
		}
		switch delete(held, e.next); {
		case !bytes.Equal(got.Message.Raw, e.m.Raw):
			l.fail("history has %s at %d, where %s was", name(got.Message), e.at, name(e.m))
		case e.replaced:
			l.fail("history shows %s at %d, and again later", name(e.m), e.at)
		case !gap.allow(got.GivenUp):
			l.fail("the entry at %d has given_up %d, want %v", e.at, got.GivenUp, gap)
		case e.exposed && (!l.quiet || forgotten.Has(e.m.Key)): // a restore can bring back a file whose keys are forgotten
		case !l.store.Holds(e.m.Key):
			l.fail("history shows %s at %d, which is not held", name(e.m), e.at)
		case sortOf(e.m.Body()) == order && !l.crowded && !slices.Contains(orders, e.m.Key):
			l.fail("the order %s at %d is not listed", name(e.m), e.at)
		}
		gap = bounds{}
	}
	if all.most += l.vacant(at, l.durable); len(held) > 0 {
		l.fail("history has an entry before %d that never arrived there", slices.Min(slices.Collect(maps.Keys(held))))
	} else if !all.allow(givenUp) {
		l.fail("history has given up %d in all, want %v", givenUp, all)
	} else if stats := l.store.Stats(); stats.Damaged > 0 && !l.harmed {
		l.fail("a sound folder counts damage: %+v", stats)
	}
}

// checkAbsent takes an arrival that history does not show.
func (l *life) checkAbsent(e entry) {
	switch {
	case e.m == nil || e.replaced || e.exposed && !l.quiet:
	case e.exposed && l.store.Holds(e.m.Key) && l.isBackAsTwin(e):
	case l.store.Holds(e.m.Key):
		l.fail("%s at %d is said to be held, and is not in history", name(e.m), e.at)
	case !l.everShort && (!e.exposed || e.spared):
		l.fail("%s at %d is gone from a folder that has always had room", name(e.m), e.at)
	case e.roomy > 0 && e.roomy == l.shortages && !e.exposed:
		l.fail("%s at %d is gone, though the disk has had room since before it came", name(e.m), e.at)
	case e.spared && !l.keysHarmed && !l.had(e.m.Key) && !l.store.Outlook().Forgotten.Has(e.m.Key):
		l.fail("%s at %d is lost, though the damage had missed it", name(e.m), e.at)
	case l.mayBeLost(e):
	case l.isOwn(e.m):
		l.fail("the own message %s at %d is given up", name(e.m), e.at)
	case sortOf(e.m.Body()) == order && !l.crowded && !e.uncopied:
		l.fail("the order %s at %d is given up", name(e.m), e.at)
	}
}

// isBackAsTwin reports whether a message that was lost has come again after another with its id.
func (l *life) isBackAsTwin(e entry) bool {
	return slices.ContainsFunc(l.store.After(e.next, math.MaxInt, true).Entries, func(later store.Entry) bool {
		return later.Twin && later.Message.Key == e.m.Key
	})
}

func (l *life) checkCursors(held map[inbox.Cursor]store.Entry) {
	accepts := func(e entry) bool {
		check, _ := l.store.Starts().Before(e.next)
		return check == e.check
	}
	for _, e := range l.history[:l.after(l.durable)] {
		if !e.exposed && !e.restarted && !accepts(e) {
			l.fail("the good cursor %d is refused", e.next)
		}
	}
	for _, e := range l.cursors {
		if got, is := held[e.next]; !accepts(e) {
			l.counts["cursor refused"]++
		} else if e.next > l.durable || is && got.Message.Key != e.m.Key {
			l.fail("the cursor %d of another history is accepted", e.next)
		}
	}
}

func (l *life) checkKeys(keys []message.Key) {
	forgotten, listed := l.store.Outlook().Forgotten, map[message.Key]bool{}
	unsynced := slices.Concat(l.inSync, l.recent)
	for i, key := range keys {
		if _, known := l.known[key]; !known && !l.strays[key] && !l.missed[key] && !slices.Contains(unsynced, key) {
			l.fail("the set has the key %x, which it was never given", key)
		} else if i > 0 && keys[i-1].Compare(key) >= 0 {
			l.fail("the set lists the key %x twice, or out of order", key)
		}
		listed[key] = true
	}
	var lacking []message.Key
	for key, owed := range l.known {
		if owed && !listed[key] {
			lacking = append(lacking, key)
		}
	}
	l.counts["key forgotten"] += len(lacking)
	lacking = append(lacking, slices.DeleteFunc(unsynced, func(key message.Key) bool { return listed[key] })...)
	if lacking = slices.DeleteFunc(lacking, forgotten.Has); len(lacking) > 0 {
		l.fail("the set lacks %d keys, such as that of %s", len(lacking), name(l.byKey[slices.MinFunc(lacking, message.Key.Compare)]))
	}
	if l.quiet || !l.harmed { // after harm, it may take a while to put them right
		l.checkSums(slices.DeleteFunc(keys, forgotten.Has), keyset.Without{Set: keyset.Without{Set: l.store, Span: forgotten[0]}, Span: forgotten[1]})
	}
}

// checkSums takes the set as a search sees it, which is without what the store says it has forgotten.
func (l *life) checkSums(keys []message.Key, set keyset.Ordered) {
	if got, want := set.Below(message.EndKey), keyset.Summarise(keys); got != want {
		l.fail("the set sums to %v, and its keys to %v", got, want)
	}
	for range min(len(keys), 8) {
		rank := l.random.IntN(len(keys))
		key := keys[rank]
		if set.Below(key) != keyset.Summarise(keys[:rank]) || l.store.KeyAt(l.store.Below(key).Count) != key ||
			!l.missed[key] && !l.had(key) {
			l.fail("the key of rank %d is summed, ranked or looked up wrongly", rank)
		}
	}
}

// checkSaved is for a node that has had time and room to take back what it can.
func (l *life) checkSaved() {
	for _, m := range l.saved {
		got, e := l.store.Find(m.ID), l.latest(m.ID)
		if got == nil || !bytes.Equal(got.Raw, m.Raw) || l.store.Get(m.Key) == nil || e == nil {
			l.fail("the saved message %s is lost (found: %v, in the set: %v, held: %v)", name(m), got != nil, l.store.Has(m.Key), l.store.Holds(m.Key))
		} else if !l.passed[m.Key] && !l.store.AwaitsWord(m.Key) {
			l.fail("the saved message %s is taken to have reached a neighbour", name(m))
		}
	}
}

// checkUnpacked goes by ids, since either history may have had a twin first.
func (l *life) checkUnpacked() {
	for _, m := range l.unpacked {
		if l.everShort {
			return
		} else if l.counts["message kept by an unpacking"]++; l.store.Find(m.ID) == nil {
			l.fail("%s was in a sound file after an unpacking, and is lost", name(m))
		}
	}
}

// ownBytes is about what the node may never give up.
func (l *life) ownBytes() (total int64) {
	own := map[message.ID]bool{}
	for _, e := range l.history {
		if e.m != nil && (l.isOwn(e.m) || sortOf(e.m.Body()) == reply && own[judge{}.About(e.m.Body())]) {
			own[e.m.ID] = l.isOwn(e.m)
			total += int64(len(e.m.Raw)) + recordHeadBytes
		}
	}
	return total
}

func (l *life) size() int64 { return l.disk.bytesOf("") - l.disk.bytesOf("aside.") }

func (l *life) checkLimit() {
	const lately = 5 * time.Second
	if !l.withinLimit || l.limit == 0 {
		return
	}
	var peak int64
	l.disk.set(func() { peak, l.disk.Peak = l.disk.Peak, 0 })
	if peak <= l.limit {
		return
	}
	if peak -= l.disk.bytesOf("aside."); l.pinned {
		peak = l.size()
	}
	if l.wasLarger { // to forget, it must rewrite files of keys that were made for a higher limit
		peak -= l.disk.bytesOf("keys.")
	}
	// A disk that fails keeps the store from giving files up, and an SOS or a mark comes before the limit.
	if l.withinLimit = peak <= l.limit; !l.withinLimit && (time.Since(l.disk.failedAt) > lately || time.Since(l.insistedAt) > lately) {
		l.fail("the folder takes %d, over its limit of %d, with %d of its own", peak, l.limit, l.ownBytes())
	}
}

// checkRefusal takes an own SOS that a disk which works has not saved.
func (l *life) checkRefusal(err error) {
	const slack = 24 << 10 // for the small files, an open segment and its copies
	kept := max(l.ownBytes(), l.disk.bytesOf("own.")+l.disk.bytesOf("mine.")) + l.disk.bytesOf("keys.")
	stays := kept + l.disk.bytesOf("aside.")
	if l.pinned {
		stays = l.disk.Used()
	}
	const marksReserve = 256 << 10
	full := (l.disk.Greedy || stays+slack > l.disk.Capacity) && l.disk.bytesOf("mine.")-3*l.ownBytes() <= marksReserve
	// A folder that a restore has left with no blank file, or that has turned them all into files which must stay, can make none.
	noInodes := l.disk.Inodes != 0 && (l.pinned || l.disk.Inodes < l.disk.stayingFiles()+4)
	forced := full || noInodes || l.limit > 0 && kept+slack > l.limit/8*7
	if l.counts["SOS refused"]++; !forced || !errors.Is(err, inbox.ErrDiskFull) {
		l.fail("an SOS is refused, though only %d of %d bytes must stay, on a disk of %d: %v", stays, l.disk.Used(), l.disk.Capacity, err)
	}
}

// checkRecovered gives the node a sound disk, time, and a neighbour with every message. It then owes everything.
func (l *life) checkRecovered() {
	l.disk.set(func() { l.disk.spell, l.disk.endsIn, l.disk.unwritable = spell{}, 0, "" })
	if l.makeRoom(); l.disk.off() {
		return
	}
	if l.run(7 * time.Second); l.harmed || l.filled {
		l.run(150 * time.Second)
	}
	l.await("the reading of history", l.checkAll)
	l.quiet, l.filled = true, false
	l.await("the reading of history", l.checkAll)
	l.disk.watch(l.checkSaved)
	l.disk.watch(l.checkUnpacked)
	if l.limit > 0 && l.ownBytes() < l.limit/2 {
		if l.size() > l.limit {
			l.fail("the folder stays at %d, over its limit of %d", l.size(), l.limit)
		}
		l.disk.set(func() { l.withinLimit, l.disk.Peak = true, 0 })
	}
	if l.noteCrowding(); !l.crowded {
		if err := l.send(l.compose(l.own, message.SOS, l.clock(), leastBody, plain)); err != nil {
			l.fail("a node that has recovered refuses an SOS: %v", err)
		}
		l.checkCatchUp()
		l.checkBlocks()
	}
	l.quiet = false
}

func (l *life) checkCatchUp() {
	const limitPerID = 4 * 56 // a resume with more ids may be refused
	for _, e := range l.app.unsure {
		if latest := l.latest(e.m.ID); latest != nil && latest.at == e.at {
			l.disk.watch(func() { l.tell(e) })
		}
	}
	for _, m := range l.sent {
		if l.offer(m, true) {
			l.await("a catch-up", func() bool { l.noteCrowding(); return l.crowded || !l.offer(m, true) })
		}
	}
	if l.noteCrowding(); l.crowded {
		return
	}
	l.awaitBatch()
	for began := time.Now(); ; l.run(time.Second) {
		if l.drain(); errors.Is(l.app.err, inbox.ErrNothingNew) {
			break
		} else if l.limit > 0 && int64(len(l.app.ids)) > l.limit/limitPerID && errors.Is(l.app.err, inbox.ErrDiskFull) {
			return
		} else if time.Since(began) > patience {
			l.fail("the inbox stays shut: %v", l.app.err)
		}
	}
	var silent []*message.Message
	outlook, seen := l.store.Outlook(), map[message.ID]bool{}
	for _, m := range l.sent {
		if _, has := l.app.has[m.ID]; !has && !l.app.told[m.ID] && !outlook.MayRepeat(m) && !seen[m.ID] {
			silent = append(silent, m)
		}
		seen[m.ID] = true
	}
	if l.counts["catch-up"]++; len(silent) > l.mostUnseen() {
		l.fail("%d messages, such as %s, were neither handed over nor reported", len(silent), name(silent[0]))
	}
}
