package store

import (
	"errors"
	"slices"
	"time"

	"floodlight.example/floodlight/internal/mesh/inbox"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/retention"
	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/segment"
	"floodlight.example/floodlight/internal/store/vfs"
)

const (
	// keptTailBytes of synced messages stay in memory, since those are the ones being relayed.
	keptTailBytes = 192 << 10
	// mostOpenEntries bounds the memory that the open segment's part of the ledger takes.
	mostOpenEntries = 32 << 10
	// After deadSyncs have failed in a row, the next goes to new files.
	deadSyncs = 3
	// sealedKeyBytes is what a message takes in the ledger, with its sender's time.
	sealedKeyBytes = 26
)

// writer gathers groups: the records that one sync makes durable together. They get their places in
// files only when that begins.
type writer struct {
	pending       []format.Record
	emptied       []format.Record  // the last group's, for the next
	unsyncedBytes int64            // that those and the group under way take, with all their copies
	tail          []segment.Stored // the latest messages, with all that are not synced
	tailBytes     int64
	ages          retention.Ages

	synced    moment
	group     *group       // under way
	appending [2]*appender // the open segment's log, and its own messages
	spoilt    []*appender  // of closed segments, and with what a failed sync has left
	undone    bool         // such a sync may have written the next numbers; see startAgain
	failures  int          // of syncs, in a row
	restless  bool         // the store has written something of its own accord since the last began
	closeFrom uint64       // it is due once the segment ends at this number or later, unless that is zero
	deleted   bool         // a file of the last sync
	closeDue  bool         // for the open segment, whatever its size
}

// moment is how far the store had been written at some time.
type moment struct {
	state                format.State
	next                 uint64
	ownBytes, replyBytes int64
}

// owedFor is what a record adds to the files that seal its segment.
func owedFor(r format.Record) (bytes int64) {
	switch r.Kind {
	case format.Changes:
		return r.Bytes()
	case format.Message:
		for shelf := range format.Spare {
			if r.Flags.Copies().Has(shelf) {
				bytes += r.Bytes()
			}
		}
		if r.Flags&format.Standing != 0 {
			bytes += r.Bytes()
		}
		return bytes + sealedKeyBytes
	}
	return 0
}

func roomFor(r format.Record) int64 {
	if r.Flags.Copies().Has(format.Own) {
		return 2*r.Bytes() + owedFor(r)
	}
	return r.Bytes() + owedFor(r)
}

func (s *Store) log(r format.Record) {
	s.pending, s.unsyncedBytes = append(s.pending, r), s.unsyncedBytes+roomFor(r)
	s.state.Written += r.Bytes()
	s.state.Listed += segment.Listed(r)
}

// WantsSync reports whether a sync is due that no write has asked for: the store has written something
// itself, or a sync failed before this round of upkeep, and only another can tell whether the disk has recovered.
func (s *Store) WantsSync() bool { return s.restless }

// Pressed reports whether messages are being refused that the next sync will help to make room for.
func (s *Store) Pressed() bool { return s.refused && s.failures == 0 && s.next > s.synced.next }

// BeginSync closes the open group. The function that it returns writes and syncs the group, and may run
// beside other calls. Pass its result to EndSync before the next BeginSync.
func (s *Store) BeginSync() func() error {
	sync := s.beginSync()
	if s.hiding != nil && (s.copyDue || s.ownBytes > s.synced.ownBytes) {
		sync, s.copyDue = s.hiding.after(sync), false
	}
	return sync
}

func (s *Store) beginSync() func() error {
	if s.undone && s.next > s.synced.next || s.logIsDead() {
		s.startAgain()
	}
	g := &group{foundFiles: &s.found, records: s.pending, spoilt: s.spoilt, reserve: s.reserve, after: s.homeWritten}
	g.refuge, g.clears = s.refuge, s.mayClearRefuge()
	s.group, s.pending, s.emptied, s.restless = g, s.emptied, nil, false
	s.ledger.Begin()
	s.passedInSync, s.passedSince = s.passedSince, nil
	if len(g.records) == 0 && s.state == s.synced.state && s.failures == 0 && s.packsSaid == s.head.Packed {
		g.moment = s.synced
		return func() error { _ = g.refuge.Drain(); g.clearRefuge(); return nil } // the next round tries again
	}
	s.state.Written, g.cuts = s.state.Written+sealBytes, len(s.head.Cuts)
	g.moment = moment{s.state, s.next, s.ownBytes, s.replyBytes}
	if g.packed = s.head.Packed; s.headDue || s.cutsUnsaid || s.named != s.start() || g.packed && !s.packsSaid {
		g.head = new(s.head)
	}
	for i, shelf := range [...]format.Shelf{format.Log, format.Own} {
		if s.appending[i] == nil {
			s.appending[i] = &appender{name: format.Name{Shelf: shelf, Start: s.start(), Segment: s.open().Segment}}
		}
	}
	ownSOS, marks, others := s.unsynced()
	g.log, g.own, g.marks, g.ownSOS = s.appending[0], s.appending[1], marks, ownSOS
	g.begins = ownSOS || s.canWait()
	if g.mayUseReserve = (ownSOS || g.marks) && !others; ownSOS { // so that what is saved can be handed over
		g.keptReserve = s.wantedReserve() / 4
	} else {
		g.asks = s.roomToAskFor()
	}
	insists := g.mayUseReserve && (ownSOS || !s.headDue)
	if g.sheds = insists && s.maySpare(); insists && !g.sheds {
		g.pinned = s.pinnedFiles()
	}
	return g.sync
}

// logIsDead reports whether the open segment's log has failed from its first write on, so that closing it is no way out.
func (s *Store) logIsDead() bool {
	log := s.appending[0]
	return s.failures >= deadSyncs && !s.syncsFull && s.open().LogBytes == 0 && log != nil && (log.stale || s.deleted)
}

// unsynced says what has been written since the last good sync.
func (s *Store) unsynced() (ownSOS, marks, others bool) {
	for _, m := range s.tailFrom(s.synced.next) {
		own := m.Flags&format.Mine != 0
		ownSOS, others = ownSOS || own && m.Message.Kind() == message.SOS, others || !own
	}
	return ownSOS, s.state.Mark != s.synced.state.Mark || s.state.List != s.synced.state.List, others
}

// EndSync takes the result of the sync. After an error, every write since the last good sync is forgotten.
func (s *Store) EndSync(err error) {
	granted := s.group.granted
	if s.endSync(err); granted {
		s.quota = 0
	}
	if s.pinched || granted {
		s.reviewLimit()
	}
	s.Tidy()
	s.regainRoom()
}

func (s *Store) endSync(err error) {
	g := s.group
	s.endParking(g)
	s.deleted = errors.Is(err, vfs.ErrDeleted)
	if s.group, s.syncsFull = nil, errors.Is(diskError(err), inbox.ErrDiskFull); g.usedReserve {
		if s.reserve = g.reserve; g.grabbed || g.parked && !s.keepsCutRoom {
			s.corneredTo = s.seconds + crowdedRounds
		}
		s.ranOut(nil)
	}
	if full, is := errors.AsType[*setback](err); is {
		s.offerAnotherTry(g, full)
	}
	if g.head == nil { // so it is on the disk
		s.closeSpoilt(err == nil)
		if err != nil && s.headDue && s.choresMakeRoom() {
			s.headDue, s.mayBegin = false, true
		}
	}
	if err != nil {
		s.undone = s.undone || g.head == nil && !g.undrained && g.next > s.synced.next
		if s.rollBack(err); vfs.IsFull(err) {
			s.starved = s.starved || g.sheds && !isTooLarge(err)
			s.ranOut(err)
		}
		return
	}
	s.ledger.Commit()
	s.mayBegin, s.cutsUnsaid = s.mayBegin || g.packed != s.packsSaid, s.cutsUnsaid && g.cuts != len(s.head.Cuts)
	s.named, s.packsSaid, s.blanks.tries = s.start(), g.packed, 0
	s.mayBegin = s.mayBegin || s.headDue // for which chores have waited
	if s.headDue {
		defer s.retryRenewing()
	}
	open := s.open()
	s.synced, s.failures, s.passedInSync, s.headDue = g.moment, 0, nil, false
	open.To, open.Written = g.next, g.state.Written
	s.settleOwed(false)
	for _, r := range g.records {
		if open.owed, s.unsyncedBytes = open.owed+owedFor(r), s.unsyncedBytes-roomFor(r); r.InHistory() {
			open.Counts[r.Flags.Copies()]++
		}
	}
	if clear(g.records); cap(g.records) <= inbox.MaxBatch {
		s.emptied = g.records[:0]
	}
	s.commitAppenders(g)
	for len(s.tail) > 0 && s.tail[0].Number < g.next && s.tailBytes > keptTailBytes {
		s.forgetTail(s.tail[0].After())
	}
	s.releaseStrays()
}

func (s *Store) commitAppenders(g *group) {
	open := s.open()
	for _, a := range s.appending {
		if a != nil && a.commit() {
			p := open.part(a.name.Shelf)
			if p == nil {
				p = open.add(segment.File{Name: a.name})
			}
			if g.parked { // the file that is open for reading lacks that
				letGo(s, &p.file)
			}
			if p.Bytes = a.bytes - int64(len(a.loose)); p.Shelf == format.Log {
				open.LogBytes = p.Bytes
			}
		}
	}
}

// choresMakeRoom reports whether those that wait for the head would free inodes, or let more logs go.
func (s *Store) choresMakeRoom() bool { return s.blanks.short() || s.lifts }

// offerAnotherTry makes a Shortage of a setback, if room may yet be found, or new files made.
func (s *Store) offerAnotherTry(g *group, full *setback) {
	if errors.Is(full, vfs.ErrDeleted) {
		full.error, s.closeDue = errors.Join(Shortage{}, full.error), true
		return
	}
	g.sheds = g.sheds || s.unpin(g.shared) && s.maySpare()
	g.sheds = g.sheds || g.ownSOS && errors.Is(full, errNoInode) && s.retryFreeing()
	if s.liftFor = 0; g.ownSOS && g.mayUseReserve && !errors.Is(full, errNoInode) {
		s.liftFor = s.unsyncedBytes
	}
	g.sheds = g.sheds || s.liftable() != nil
	// The owner's writes are worth another try once others' have been refused, or some file has gone.
	// So is an SOS that came during the sync, which has had none yet.
	if ownSOS, marks, _ := s.unsynced(); g.sheds || ownSOS && !g.ownSOS || (ownSOS || marks) && !g.mayUseReserve {
		full.error = errors.Join(Shortage{}, full.error)
	}
}

func (s *Store) rollBack(cause error) {
	if s.failures++; s.failures == 1 { // a disk that stays bad fails ten times a second
		s.logger.Error("a sync failed, so the writes since the last one are dropped", "cause", cause)
	}
	s.tail, s.tailBytes = s.tail[:len(s.tail)-len(s.tailFrom(s.synced.next))], 0
	for _, m := range s.tail {
		s.tailBytes += m.Bytes()
	}
	deleted := s.state // whose files stay deleted
	s.state, s.next, s.ownBytes, s.replyBytes = s.synced.state, s.synced.next, s.synced.ownBytes, s.synced.replyBytes
	s.state.Spent, s.state.Since, s.state.Pinched = deleted.Spent, deleted.Since, deleted.Pinched
	s.pending, s.unsyncedBytes = nil, 0
	s.orders = slices.DeleteFunc(s.orders, func(h heldOrder) bool { return uint64(h.At) >= s.next })
	s.ledger.RollBack()
	s.settleOwed(true)
	s.uncorrected, s.correctedAt = s.uncorrected || s.state.Written < s.correctedAt, 0
	s.forgetAudits()
	s.rewindStrays()
	s.rollBacks++
	s.ledgerChanged()
	s.restless = false // until the next round of upkeep
	// A sector at the end of the log may be dead.
	s.closeDue = s.closeDue || s.failures >= deadSyncs && !vfs.IsFull(cause)
}

func (s *Store) syncNow() error {
	err := s.BeginSync()()
	s.endSync(err)
	return err
}

// tailFrom returns the messages in memory from a number on.
func (s *Store) tailFrom(number uint64) []segment.Stored {
	return s.tail[len(s.tail)-int(min(s.next-min(number, s.next), uint64(len(s.tail)))):]
}

func (s *Store) closeIfDue() {
	// The first segments are small, so that a quiet node's calls get their second copies soon. They grow
	// fast, since sealing one costs as much as relaying fifty messages.
	most := min(s.steady.SegmentBytes(), max(4*s.closedBytes, 32<<10))
	most = min(most, max(int64(s.limit)/16, 32<<10)) // on a disk that has shrunk, one segment and its seal must not take all the room
	if s.blanks.short() {                            // each segment needs new files
		most = int64(s.steady) / 8
	}
	if s.cornered() && !s.closeDue {
		return
	}
	if s.closeDue || s.open().From < s.closeFrom && s.closeFrom <= s.open().To || max(s.open().LogBytes, s.open().owed/2) >= most || s.ledger.Committed() >= mostOpenEntries {
		s.closeSegment()
	}
}

// closeSegment ends the open segment with what is synced.
func (s *Store) closeSegment() {
	g := s.open()
	if s.group != nil {
		return
	}
	if s.closeDue = false; g.LogBytes == 0 {
		return
	}
	s.closeAppending()
	g.owed += 512 // for the notes in its file of keys, and the head of its senders
	made := &run{layer: s.ledger.Cut(), notes: format.Notes{State: s.synced.state}}
	made.Segment, made.Extra = g.Segment, g.Segment+1
	made.notes.Listed = s.synced.state.Listed - s.allNotes().State.Listed
	s.replaceRuns(len(s.runs), len(s.runs), made)
	s.segments = append(s.segments, &stock{Summary: format.Summary{Segment: g.Segment + 1, From: g.To, To: g.To}})
	s.reshaped()
	s.reviewLimit()
	s.foreseeShedding()
	made.notes.State.Spent = s.state.Spent
}

func (s *Store) closeAppending() {
	s.corneredTo = 0
	for i, a := range s.appending {
		if s.appending[i] = nil; a != nil && (a.stale || a.ahead) {
			a.stale = true // so that it is cut back
			s.spoilt, a.spoiltAt = append(s.spoilt, a), time.Now()
		} else if a != nil {
			letGo(s, &a.file)
		}
	}
}

// closeSpoilt lets go of those that have been cut back, or that keep failing while other files work.
// Any of the open segment are an earlier start's, and empty.
func (s *Store) closeSpoilt(othersWork bool) {
	const mostTries = 3
	s.spoilt = slices.DeleteFunc(s.spoilt, func(a *appender) bool {
		if othersWork {
			a.tries++
		}
		if a.stale && a.tries < mostTries {
			return false
		}
		if letGo(s, &a.file); a.name.Segment == s.open().Segment {
			s.litter = append(s.litter, litter{name: a.name.String()})
		}
		return true
	})
}
