package store

import (
	"errors"
	"math"
	"slices"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/ledger"
	"floodlight.example/floodlight/internal/store/segment"
)

const (
	// deadTries is how often an audit reads a sector before it writes that off, so that a flaky one is spared.
	deadTries = 24
	// scrubBytes a second is about as fast as the log grows at peak, and costs an idle node almost nothing.
	scrubBytes = 64 << 10
)

// mender finds damage, and makes copies again from each other.
type mender struct {
	*worker
	handover *handover
	replayer *replayer

	scrubbed                   format.Name // the file that the scrub has got to
	scrubbedTo                 uint64
	scrubbedRun, scrubbedPages int
	writesOffTo                int    // the round
	ownSound                   *stock // whose file of own messages has just been read
}

// reviewReads counts a round of each spell of failed reads, or ends it.
func (s *mender) reviewReads() {
	s.restLateReads()
	for _, g := range s.segments {
		dead := s.someDead && slices.ContainsFunc(g.parts, func(p *part) bool { return len(p.dead) > 0 })
		if g.suspected = g.suspected || dead && s.round-g.auditedIn >= calmRounds; g.unreadIn == nil {
			continue
		}
		var err error
		if slices.Contains(g.parts, g.unreadIn) {
			err = s.apart(func() { s.stream(g, g.unreadIn, g.unreadFrom, g.To, func(format.Record) bool { return false }) })
		}
		switch {
		case err == nil || errors.Is(err, errAuditing):
			g.endSpell()
		case (g.unreadRounds >= deadRounds || s.round < s.writesOffTo) && !s.hangs(g.unreadIn):
			g.unreadRounds, g.suspected = deadRounds, true
		case g.unreadRounds < slowRounds || s.diskAnswers():
			if g.unreadRounds++; g.unreadRounds == 1 {
				s.logger.Warn("part of history cannot be read, and will be tried again", "file", g.unreadIn.String(), "cause", err)
			}
		}
	}
}

// scrub checks the next stretch of the files, so that damage is found while neighbours still have copies.
func (s *mender) scrub() {
	s.scrubRuns()
	left := int64(scrubBytes)
	for _, g := range s.between(s.scrubbed.Segment, s.open().Segment+1) {
		at := slices.IndexFunc(g.parts, func(p *part) bool { return p.Name == s.scrubbed })
		for _, p := range g.parts[max(at, 0):] {
			if p.Name != s.scrubbed {
				s.scrubbed, s.scrubbedTo = p.Name, g.From
			}
			if left -= segment.SectorBytes; left < 0 {
				return
			} else if p.Shelf == format.Sent || g.unreadIn != nil {
				continue
			}
			_ = s.apart(func() { // a spell or an audit has begun, and the next pass comes back
				s.stream(g, p, s.scrubbedTo, g.To+1, func(r format.Record) bool {
					s.scrubbedTo, left = r.After(), left-r.Bytes()
					return left >= 0
				})
			})
			if left < 0 {
				return
			}
		}
	}
	s.scrubbed = format.Name{}
}

// scrubRuns does the same for the ledger.
func (s *mender) scrubRuns() {
	const pages = scrubBytes / segment.SectorBytes
	if s.scrubbedRun >= len(s.runs) {
		s.scrubbedRun = 0
		return
	}
	layer, is := s.runs[s.scrubbedRun].layer.(*ledger.Run)
	if is {
		if err := layer.Check(s.scrubbedPages, s.scrubbedPages+pages); !errors.Is(err, errStalled) {
			s.noteBadRun(err)
		}
	}
	if s.scrubbedPages += pages; !is || s.scrubbedPages >= layer.Pages() {
		s.scrubbedRun, s.scrubbedPages = s.scrubbedRun+1, 0
	}
}

// copiesChecked reports whether a segment can do without a file, which can mend the copies while it is there.
// If not, it has them read. It waits only briefly for a disk that does not give them.
func (s *mender) copiesChecked(g *stock, going *part) bool {
	if going.Shelf != format.Log && !g.shelves.Has(format.Order) {
		return true
	}
	if g.checkedBy == 0 && g.shelves&(format.Copies|1<<format.Order) != 0 && s.busy[checking] < mostAtOnce {
		reader, job, whole := s.readerOf(g, false), segment.Sealing{Summary: g.Summary, Files: g.files()}, false
		if going.Shelf != format.Log { // only orders must outlast it
			job.Files = slices.DeleteFunc(job.Files, func(f segment.File) bool { return f.Shelf != format.Order })
		}
		var short segment.File
		g.checkedBy = s.round + 2
		s.aside(checking, func() error { short, whole = reader.CheckCopies(job); return nil }, func(error) {
			if !whole && reader.Err == nil {
				g.suspected = true
			} else if whole || !s.renew(g, short) {
				g.checkedBy = -1
			}
		})
	}
	return s.round >= g.checkedBy
}

// renew has a copy of others' messages that cannot be read written again, and reports whether it has begun. The log
// cannot stay for the minute that tells a dead sector from a passing failure.
func (s *mender) renew(g *stock, old segment.File) bool {
	from := slices.DeleteFunc(g.files(), func(f segment.File) bool {
		return f.Shelf > format.Log || f.Shelf != format.Log && g.shelves.Has(format.Log) && old.Shelf != format.Order
	})
	fits := s.takenBytes()+old.Bytes <= s.choresCeiling()
	if old.Shelf == format.Own || old.Shelf == format.Spare || len(from) == 0 {
		return false
	}
	name := format.Name{Shelf: old.Shelf, Start: s.named, Segment: old.Segment, Extra: old.Extra}
	if !fits && !s.lowered || s.starved || s.headDue || g.auditing || s.busy[auditing] >= mostAtOnce || s.isLitter(name) {
		s.awaitRoomToRenew(g, old)
		return false
	}
	reader, job := s.readerOf(g, false), segment.Sealing{Start: s.named, Summary: g.Summary, Files: from}
	var made segment.File
	var failed, unsynced error
	g.auditing, s.carrying = true, s.carrying+old.Bytes
	s.aside(auditing, func() error {
		if made, failed = reader.Renew(job, old.Name); failed == nil {
			unsynced = reader.Folder.Sync()
		}
		return nil // the log goes all the same
	}, func(error) {
		g.auditing, g.checkedBy, s.carrying = false, -1, s.carrying-old.Bytes
		switch {
		case unsynced != nil && made.Name != old.Name:
			s.litter = append(s.litter, litter{name: made.String(), bytes: made.Bytes})
		case failed == nil:
			s.replaceCopy(g, made)
			g.mendBy = 0
		case !errors.Is(failed, ErrDamaged):
			s.awaitRoomToRenew(g, old)
		}
	})
	return true
}

// awaitRoomToRenew has other files go first for a while, but only once.
func (s *mender) awaitRoomToRenew(g *stock, old segment.File) {
	if g.unrenewed != old {
		g.unrenewed, g.mendBy = old, s.round+briefRounds
	}
}

// retryMending follows the deletion of some files.
func (s *mender) retryMending() {
	for _, g := range s.unmended() {
		g.suspected = g.suspected || g.unrenewed.Bytes == 0
	}
	s.retryRenewing()
}

func (s *mender) retryRenewing() {
	for _, g := range s.unmended() {
		if g.unrenewed.Bytes > 0 {
			s.renew(g, g.unrenewed)
		}
	}
}

// replaceCopy takes a file that has been made again.
func (s *mender) replaceCopy(g *stock, made segment.File) {
	old := g.part(made.Shelf)
	if made.Shelf == format.Order {
		old = g.order(made.Extra)
	}
	if old == nil { // it was given up meanwhile
		s.litter = append(s.litter, litter{name: made.String(), bytes: made.Bytes})
		return
	}
	if s.remove(g, old); old.Name != made.Name {
		s.litter = append(s.litter, litter{name: old.String(), bytes: old.size()})
	}
	g.add(made).copies = s.copiesOfOrder(made)
}

// backsOwn reports whether a file is a second copy of a segment's own messages.
func (g *stock) backsOwn(p *part) bool {
	return g.shelves.Has(format.Own) && (p.Shelf == format.Log || p.Shelf == format.Spare)
}

// ownChecked reports whether a segment's file of own messages can do without a second copy. If not, it has that read.
func (s *mender) ownChecked(g *stock) bool {
	if s.ownSound == g || g.guardedTo == math.MaxInt || s.busy[checking] >= mostAtOnce {
		return s.ownSound == g
	}
	own, reader, to, whole := g.part(format.Own), s.readerOf(g, false), g.To, true
	job := segment.Sealing{Summary: g.Summary, Files: []segment.File{own.File}}
	all := g.files()
	g.guardedFrom, g.guardedTo = s.round+2, math.MaxInt
	s.aside(checking, func() error {
		if _, sound := reader.CheckCopies(job); !sound {
			for m, in := range reader.Messages(all, to) {
				whole = whole && (in.Has(format.Own) || !m.Flags.Copies().Has(format.Own))
			}
		}
		return reader.Err
	}, func(err error) {
		if g.guardedFrom, g.guardedTo = 0, s.round+1; err == nil && whole {
			s.ownSound, g.guardedTo = g, 0
		}
		g.suspected = g.suspected || err == nil && !whole
	})
	return false
}

func (s *mender) beginAudits() {
	for _, r := range s.runs {
		for _, g := range s.between(r.Segment, r.Extra) {
			if g.suspected && !g.auditing && r.layer != nil && (!r.busy || r.file == nil) && s.free(auditing) {
				s.audit(g, r)
			}
		}
	}
}

// audit compares a segment's files with the ledger.
func (s *mender) audit(g *stock, r *run) {
	reader := s.readerOf(g, g.unreadRounds >= deadRounds)
	job, layer := segment.Sealing{Start: s.namer(), Summary: g.Summary, Files: g.files()}, r.layer
	var found segment.Findings
	g.auditing, r.users = true, r.users+1
	s.aside(auditing, func() (err error) {
		reader.Revive()
		found, err = reader.Audit(job, layer)
		return err
	}, func(err error) {
		g.auditing, g.auditedIn, r.users = false, s.round, r.users-1
		if reader.Err != nil && g.unreadIn == nil && s.diskAnswers() {
			g.unreadRounds++
		}
		if err == nil && s.writeOff(g, found.Lost) {
			s.endAudit(g, reader, found)
		}
	})
}

// writeOff takes lost messages out of the set, so that they are fetched again, and excludes those that the
// application has. It reports false if the ledger cannot be read.
func (s *mender) writeOff(g *stock, lost []message.Key) bool {
	return s.takeOut(lost, g.Summary, s.locate)
}

// takeOut is writeOff for those of some messages that find places among some numbers.
func (s *mender) takeOut(lost []message.Key, among format.Summary, find func(message.Key) (uint64, segment.KeyValue)) bool {
	var entries []ledger.Entry
	var numbers []uint64
	if s.apart(func() {
		unhanded, known := s.handover.firstUnhanded()
		if !known {
			unhanded, s.cutShort = 0, nil
			s.handover.shutInbox()
		}
		for _, key := range lost {
			number, value := find(key)
			if !among.Has(number) {
				continue
			}
			entries, numbers = append(entries, ledger.Remove(ledger.Keys, key)), append(numbers, number)
			if s.ledger.Has(ledger.Waiting, key) {
				entries = append(entries, ledger.Remove(ledger.Waiting, key))
			} else if value.Mine() && !s.ledger.Has(ledger.ListedTags, lostAfterPassing(key)) {
				entries = append(entries, ledger.Add(ledger.ListedTags, lostAfterPassing(key), segment.Derived))
			}
			if _, twin := value.Twin(); twin { // a replay can no longer see that
				entries = append(entries, ledger.Entry{Section: ledger.Lost, Key: ledger.Word(number), Value: segment.TwinLost, Present: true})
				continue
			}
			entries = append(entries, ledger.Remove(ledger.IDs, ledger.Word(key.Tag)), ledger.Add(ledger.Lost, ledger.Word(number), uint64(value.Copies())))
			listed := s.ledger.Has(ledger.ListedNumbers, s.onList(number))
			if listed {
				entries = append(entries, ledger.Remove(ledger.ListedNumbers, s.onList(number)))
			}
			if (listed || number < unhanded) && !s.ledger.Has(ledger.ListedTags, s.onList(key.Tag)) {
				entries = append(entries, ledger.Add(ledger.ListedTags, s.onList(key.Tag), 0))
			}
		}
	}) != nil {
		s.resting[auditing] = true
		return false
	}
	if len(numbers) > 0 {
		s.change(entries...)
		s.orders = slices.DeleteFunc(s.orders, func(h heldOrder) bool { return slices.Contains(numbers, uint64(h.At)) })
		s.forgetTail(among.To)
		s.replayer.ledgerChanged()
		s.handover.guardGaps(slices.Min(numbers), slices.Max(numbers)+1)
		s.restless = true
	}
	return true
}

func (s *mender) endAudit(g *stock, reader *segment.Reader, found segment.Findings) {
	if g.unreadRounds >= deadRounds {
		s.writesOffTo = s.round + calmRounds
	}
	if !found.NoRoom {
		g.mendBy = 0
	} else if g.checkedBy > 0 { // its log is next to go
		g.mendBy = s.round + briefRounds
	}
	g.suspected, g.checkedBy = false, min(-g.checkedBy, 0)
	g.endSpell()
	for _, p := range g.parts {
		p.holes, p.hint = map[int64]bool{}, hint{}
		s.noteDead(p, reader)
		letGo(&s.disk, &p.file) // a missing file may have been put back
		for _, hole := range reader.Holes {
			if hole.In != p.Name {
				continue
			}
			// A file of own messages may end in a write that a crash has torn.
			damage := p.Shelf != format.Own || found.Lacking.Has(format.Own)
			damage = damage && !s.wasGivenUp(g, p) // an earlier backup may have had only its beginning
			damage = damage && (p.Shelf != format.Log || g.To > s.state.Spent || !s.wasCut(g, hole.Offset))
			// Another copy of the folder may have written on, with a longer seal in place of the last.
			damage = damage && (p.torn == 0 || len(found.Lost) > 0 || hole.Offset < p.Bytes-sealBytes)
			if p.holes[hole.Offset] = true; damage && !s.ledger.Has(ledger.Holes, hole.Key()) {
				s.logger.Error("a file is damaged, and any messages that only it had will be fetched again", "file", p.String(), "offset", hole.Offset)
				s.change(ledger.Add(ledger.Holes, hole.Key(), 0))
				s.restless = true
			}
		}
	}
	// A missing file has no hole to show. But it may be in a pack that shows no member, and that counts for itself.
	if own := g.part(format.Own); own != nil && own.Bytes == 0 && g.MeantFor(format.Own) > 0 && len(found.Lost) > 0 && !s.lacksAPack() {
		if hole := (segment.Hole{In: own.Name}).Key(); !s.ledger.Has(ledger.Holes, hole) {
			s.logger.Error("a file of the node's own messages is missing, and they will be fetched again", "file", own.String())
			s.change(ledger.Add(ledger.Holes, hole, 0))
		}
	}
	for _, p := range g.parts {
		if p.Shelf == format.Piece && len(p.holes) > 0 { // it was among the next to go
			s.discard(g, p)
		}
	}
	for _, m := range found.Orders {
		if !slices.ContainsFunc(s.orders, func(h heldOrder) bool { return uint64(h.At) == m.Number }) { // a start could not read it
			s.noteOrder(m)
		}
	}
	for _, made := range found.Mended {
		s.replaceCopy(g, made)
	}
	for number, shown := range found.Sound {
		if shown && g.lostSome() && s.ledger.Has(ledger.Lost, ledger.Word(number)) { // it reads well after all
			s.revisit(g)
			break
		}
	}
}

// forgetAudits follows a failed sync, which may have taken their results.
func (s *mender) forgetAudits() {
	for _, g := range s.segments {
		for _, p := range g.parts {
			p.holes, p.hint = nil, hint{}
		}
	}
}
