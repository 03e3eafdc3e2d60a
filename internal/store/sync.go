package store

import (
	"errors"
	"slices"

	"floodlight.example/floodlight/internal/mesh/inbox"
	"floodlight.example/floodlight/internal/mesh/message"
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

// syncer makes the writer's records durable, or rolls them back.
type syncer struct {
	*worker
	handover *handover
	replayer *replayer
	mender   *mender
	adopter  *adopter
	finder   *finder
	lifter   *lifter
	packer   *packer
	shedder  *shedder
	parker   *parker

	emptied      []format.Record // the last group's, for the next
	undone       bool            // a failed sync may have written the next numbers; see startAgain
	deleted      bool            // a file of the last sync
	rollBacks    int
	keepsCutRoom bool // so a cut of the reserve that frees nothing shows no rival

	hiding               *hiding // nil unless the folder is a real one
	lookingAtPath        *task[bool]
	foundHidden, copyDue bool
}

// BeginSync closes the open group. The function that it returns writes and syncs the group, and may run
// beside other calls. Pass its result to EndSync before the next BeginSync.
func (s *syncer) BeginSync() func() error {
	sync := s.beginSync()
	if s.hiding != nil && (s.copyDue || s.ownBytes > s.synced.ownBytes) {
		sync, s.copyDue = s.hiding.after(sync), false
	}
	return sync
}

func (s *syncer) beginSync() func() error {
	if s.undone && s.next > s.synced.next || s.logIsDead() {
		s.startAgain()
	}
	g := &group{foundFiles: &s.found, records: s.pending, spoilt: s.spoilt, reserve: s.reserve, after: s.homeWritten}
	g.refuge, g.clears = s.refuge, s.parker.mayClearRefuge()
	s.group, s.pending, s.emptied, s.restless = g, s.emptied, nil, false
	s.ledger.Begin()
	s.passedInSync, s.passedSince = s.passedSince, nil
	if len(g.records) == 0 && s.state == s.synced.state && s.failures == 0 && s.packer.packsSaid == s.head.Packed {
		g.moment = s.synced
		return func() error { _ = g.refuge.Drain(); g.clearRefuge(); return nil } // the next round tries again
	}
	s.state.Written, g.cuts = s.state.Written+sealBytes, len(s.head.Cuts)
	g.moment = moment{s.state, s.next, s.ownBytes, s.replyBytes}
	if g.packed = s.head.Packed; s.headDue || s.cutsUnsaid || s.named != s.start() || g.packed && !s.packer.packsSaid {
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
	if g.sheds = insists && s.shedder.maySpare(); insists && !g.sheds {
		g.pinned = s.pinnedFiles()
	}
	return g.sync
}

// logIsDead reports whether the open segment's log has failed from its first write on, so that closing it is no way out.
func (s *syncer) logIsDead() bool {
	log := s.appending[0]
	return s.failures >= deadSyncs && !s.syncsFull && s.open().LogBytes == 0 && log != nil && (log.stale || s.deleted)
}

// unsynced says what has been written since the last good sync.
func (s *syncer) unsynced() (ownSOS, marks, others bool) {
	for _, m := range s.tailFrom(s.synced.next) {
		own := m.Flags&format.Mine != 0
		ownSOS, others = ownSOS || own && m.Message.Kind() == message.SOS, others || !own
	}
	return ownSOS, s.state.Mark != s.synced.state.Mark || s.state.List != s.synced.state.List, others
}

func (s *syncer) endSync(err error) {
	g := s.group
	s.parker.endParking(g)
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
	s.mayBegin, s.cutsUnsaid = s.mayBegin || g.packed != s.packer.packsSaid, s.cutsUnsaid && g.cuts != len(s.head.Cuts)
	s.named, s.packer.packsSaid, s.blanks.tries = s.start(), g.packed, 0
	s.mayBegin = s.mayBegin || s.headDue // for which chores have waited
	if s.headDue {
		defer s.mender.retryRenewing()
	}
	open := s.open()
	s.synced, s.failures, s.passedInSync, s.headDue = g.moment, 0, nil, false
	open.To, open.Written = g.next, g.state.Written
	s.handover.settleOwed(false)
	for _, r := range g.records {
		if open.owed, s.unsyncedBytes = open.owed+owedFor(r), s.unsyncedBytes-roomFor(r); r.InHistory() {
			open.Counts[r.Flags.Copies()]++
		}
	}
	if clear(g.records); cap(g.records) <= inbox.MaxBatch {
		s.emptied = g.records[:0]
	}
	s.commitAppenders(g)
	for len(s.tail) > 0 && s.tail[0].Number < g.next && s.tailBytes > s.keptTail() {
		s.forgetTail(s.tail[0].After())
	}
	s.adopter.releaseStrays()
}

func (s *syncer) commitAppenders(g *group) {
	open := s.open()
	for _, a := range s.appending {
		if a != nil && a.commit() {
			p := open.part(a.name.Shelf)
			if p == nil {
				p = open.add(segment.File{Name: a.name})
			}
			if g.parked { // the file that is open for reading lacks that
				letGo(&s.disk, &p.file)
			}
			if p.Bytes = a.bytes - int64(len(a.loose)); p.Shelf == format.Log {
				open.LogBytes = p.Bytes
			}
		}
	}
}

// choresMakeRoom reports whether those that wait for the head would free inodes, or let more logs go.
func (s *syncer) choresMakeRoom() bool { return s.blanks.short() || s.lifts }

// offerAnotherTry makes a Shortage of a setback, if room may yet be found, or new files made.
func (s *syncer) offerAnotherTry(g *group, full *setback) {
	if errors.Is(full, vfs.ErrDeleted) {
		full.error, s.closeDue = errors.Join(Shortage{}, full.error), true
		return
	}
	g.sheds = g.sheds || s.unpin(g.shared) && s.shedder.maySpare()
	g.sheds = g.sheds || g.ownSOS && errors.Is(full, errNoInode) && s.packer.retryFreeing()
	if s.lifter.liftFor = 0; g.ownSOS && g.mayUseReserve && !errors.Is(full, errNoInode) {
		s.lifter.liftFor = s.unsyncedBytes
	}
	g.sheds = g.sheds || s.lifter.liftable() != nil
	// The owner's writes are worth another try once others' have been refused, or some file has gone.
	// So is an SOS that came during the sync, which has had none yet.
	if ownSOS, marks, _ := s.unsynced(); g.sheds || ownSOS && !g.ownSOS || (ownSOS || marks) && !g.mayUseReserve {
		full.error = errors.Join(Shortage{}, full.error)
	}
}

func (s *syncer) rollBack(cause error) {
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
	s.handover.settleOwed(true)
	s.uncorrected, s.replayer.correctedAt = s.uncorrected || s.state.Written < s.replayer.correctedAt, 0
	s.mender.forgetAudits()
	s.adopter.rewindStrays()
	s.rollBacks++
	s.replayer.ledgerChanged()
	s.restless = false // until the next round of upkeep
	// A sector at the end of the log may be dead.
	s.closeDue = s.closeDue || s.failures >= deadSyncs && !vfs.IsFull(cause)
}

func (s *syncer) syncNow() error {
	err := s.BeginSync()()
	s.endSync(err)
	return err
}

// closeSpoilt lets go of those that have been cut back, or that keep failing while other files work.
// Any of the open segment are an earlier start's, and empty.
func (s *syncer) closeSpoilt(othersWork bool) {
	const mostTries = 3
	s.spoilt = slices.DeleteFunc(s.spoilt, func(a *appender) bool {
		if othersWork {
			a.tries++
		}
		if a.stale && a.tries < mostTries {
			return false
		}
		if letGo(&s.disk, &a.file); a.name.Segment == s.open().Segment {
			s.litter = append(s.litter, litter{name: a.name.String()})
		}
		return true
	})
}

// startAgain comes before the numbers of a failed sync are used again. A copy of the folder may have what that
// wrote, so what follows is another history, with files and cursors of its own.
func (s *syncer) startAgain() {
	s.closeSegment()
	for _, p := range s.open().parts { // a segment that has no more than a loose seal begins again
		s.remove(s.open(), p)
	}
	for _, a := range s.appending {
		if a != nil && a.file != nil {
			a.bytes, a.stale = 0, true
		}
	}
	s.closeAppending()
	line := s.head.Line
	if s.start() != s.named { // it has had no good sync
		line = line[:len(line)-1]
	}
	s.head.Line = append(slices.Clip(line), format.Start{ID: format.NewID(), Segment: s.open().Segment, From: inbox.Cursor(s.synced.next)})
	s.finder.starts[s.start()] = true
	var files []segment.File
	for _, g := range s.segments {
		files = append(files, g.files()...)
	}
	for _, r := range s.runs {
		files = append(files, r.File)
	}
	s.pruneLine(files, format.MostStarts)
	s.line.Store(new(s.head.Line))
	s.undone = false
}

// keptTail is larger where the CPU is short. Neighbours are then seconds behind, and a read from the disk costs as much as a check.
func (s *syncer) keptTail() int64 {
	if s.shortOfCPU {
		return 8 * keptTailBytes
	}
	return keptTailBytes
}
